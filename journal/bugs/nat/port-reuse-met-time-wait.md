# A reused port met the server's TIME_WAIT

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** From about the 7,000th short connection to one server in a minute, some needed a second SYN, or hung.

**Cause.** A closed flow's port went to a flow whose sequence number and timestamp were unrelated, and the server took its SYN for an old one.

**Fix.** A mapping keeps both numbers of the VM's FIN. Its port is reused only for a SYN that is ahead in both, which Linux accepts in TIME_WAIT. About one port in four fits, and a flow considers up to 256.

**Test.** `TestAReusedPortMeetsNoTimeWait`.

**Cost.** Eight bytes for each mapping, and a reading of the options of each FIN and first SYN.

**Rejected, on paper.** To hold closed ports for a minute would allow a tenant 136 connections a second. To rewrite the numbers would touch every segment and its options.
