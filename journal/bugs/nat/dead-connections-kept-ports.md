# Dead connections kept their ports for five days

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](next-owner-inherited-nat.md), never released. Found by a model tester of the packet path.

**How it showed.** After 8,300 connections that only one end had closed, or thousands of unanswered retries from ports that it had used before, a tenant's new connections to that server were refused as `flow_limit`.

**Cause.** A mapping counted as a connection until both ends had sent a FIN. A SYN on its ports forgot the FINs, and not that the peer had once answered.

**Fix.** A SYN after a FIN or a reset makes the mapping unanswered again. A tenant that is short of ports may reuse that of its own half-closed connection, once that is idle for 3 minutes.

**Test.** `TestADeadConnectionGivesUpItsPort`.

**Cost.** Such a half-closed connection can be lost, if its tenant has used up its ports to that server, or its VM opens more flows than it has records. Under 0.3.0 each was lost after 2 minutes at most.
