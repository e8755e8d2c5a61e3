# A restart ended a stream with no ports

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [masquerading in the gate](next-owner-inherited-nat.md), never released. Found by a model tester of that change.

**How it showed.** A peer had streamed ESP to a silent VM for over 3 minutes. After an agent's restart nothing arrived.

**Cause.** An answer kept the flow listed only in the table that steered it, which was the one that ends with the agent.

**Fix.** Both tables refresh the flow as the answer is forwarded.

**Test.** `TestAListedStreamOutlivesEitherTable`.

**Cost.** One more search of a set in each table, for each masqueraded answer.
