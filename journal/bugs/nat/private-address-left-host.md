# A VM's packets left with its private address

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

[Bug 18](../../bug-numbers.md). Found by model testers who checked a record of a load, and who tried public reports.

**How it showed.** A VM that admitted UDP on the port that it sent from was given a floating address, or had its egress revoked and granted again. From then on its datagrams left untranslated, for ever.
So did a flow that began while the rules were flushed and the agent was away.

**Cause.** The host turned an answer to its own address into a packet for the VM's, which the filter took for a call from outside. The VM's packets were then replies, which are never translated.
In the second case the host tracked the flow as untranslated, and kept it so.

**Fix.** [What comes to the host's address can only answer](next-owner-inherited-nat.md), and the rules that change the address keep no state.

**Tests.** `TestAnAnswerToTheHostsAddressOpensNothing` and `TestAFlowIsMasqueradedAgainAfterALapse`. The mutant `kernel-answer-opens-flow`.

**Cost.** None of its own. A flow that 0.3.0 had already spoilt stays so until it is idle for 3 minutes, or its VM reboots: its record looks like any other from outside.
