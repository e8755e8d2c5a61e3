# A restart and a later flush reset connections from 0.3.0

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](../nat/next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** An idle connection from before the upgrade was reset after a restart and then `nft flush ruleset`.

**Cause.** Its port is outside the range, so only a set steers it. Each event emptied one table's set, and nothing filled it again.

**Fix.** Whenever the rules are written, each table's set is filled from the other's, in the background.

**Test.** `TestAListedStreamOutlivesEitherTable`.

**Cost.** Both sets are read at each start and repair.

**Left.** A flush while the agent is away loses both, until the VM next sends.
