# `explain` and the console called a change in force too soon

[Bug 16](../../bug-numbers.md). Found by a model tester that checked a record of requests and packets, and by one in a browser.

**How it showed.** `explain` said allowed and in force while the rule had not reached a paused host. The console said "no packet passes" under a quarantine that was not yet enforced.

**Cause.** `explain` asked the window, whose floor passes a grant before hosts have it. It also ignored holds, changes of pools, and a floating address's former holder. A quarantine had no stage at all.

**Fix.** A flow is not in force while one of its VMs, or every group that allows one side, has changed since the oldest grant that is still opening; nor in those three cases.
A quarantine has `pending`, until the window holds nothing that could let a packet through. The CLI and the console show it.

**Tests.** `TestExplainSaysInForceOnlyOfWhatIsConfirmed`, `TestAQuarantineIsPendingUntilItIsEnforced`.

**Cost.** The window has forgotten which rule a grant added. So while it opens, `explain` also warns of flows that rest on another rule of that group.

## A flow from a floating address that was moving

Found by a model's review. Asked about a flow from such an address to the outside, `explain` judged the new holder and said in force, while the former one could still send.
It looked for a former holder only when the address was called. Now it does in both directions. A pending detachment, deletion or loss of a group was already told.

**Test.** `TestExplainCallsNothingInForceThatAPendingDetachmentChanges`.
