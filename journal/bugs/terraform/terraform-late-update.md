# An interrupted update arrived late, and undid a revocation

What was left of [bugs 61 and 63](../../bug-numbers.md). Found by a model tester of the clients.

**How it showed.** An update that added a VM to a group was held up for 2 s, and interrupted. Two more applies succeeded, the second revoking that membership. Then the first request arrived, and the port was open again.

**Cause.** Only a create remembered the key of a request that got no answer.

**Fix.** An update or a delete notes that key in the resource's private state. The next refresh, update or delete first spends it on an edit that changes nothing, so the old request has either been made, and is read, or never will be.

Another model tester then found that an operator's token spent nothing of a tenant's, whose keys are separate, and that a destroy with it lost an unanswered VM. A key now names its token's role, and the other role gets an error.
A third found that a read-only plan said "No changes" and settled nothing, so it gets that error too. And a limited token's 403 under a create's key blocked every later run: it now counts as the key's answer (`TestARefusalUnderAnUnansweredCreatesKeyIsFinal`).

**Tests.** `TestAChangeThatArrivesAfterALaterApplyDoesNothing`, `TestOnlyATokenOfTheSameRoleSettlesAnUnansweredChange`.

**Cost.** Each change is a commit and then a wait, which is one more request. An interrupt waits up to 5 s for the answer.

**Limits.** A provider that is killed notes nothing.
