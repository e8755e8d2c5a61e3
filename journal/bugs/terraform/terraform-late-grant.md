# An unanswered grant took effect after its destroy

The rest of [bug 61](../../bug-numbers.md). Found by a model tester of that fix.

**How it showed.** The create of a `palisade_rules` was held up on the network, interrupted and destroyed. It then arrived, and its rules were in force and in no state.

**Cause.** The resource threw away the create's idempotency key, and the write had no condition.

**Fix.** The state keeps the key. The delete spends it on an edit that changes nothing, so no attempt can take effect later, and then clears the group that has its mark, if any. Every write of rules carries the group's etag, so a late one undoes no later one.

**Test.** `TestAGrantThatArrivesAfterItsDestroyDoesNothing`.

**Cost.** Two more requests for such a delete. A write is sent again if its group changed in between.

**Rejected.** Repeating the create, as other resources do: that would grant the rules for a moment.
