# One Ctrl-C orphaned VMs and addresses

[Bug 63](../../bug-numbers.md). Found by a model tester of the connectors.

**How it showed.** After an interrupt, VMs and addresses existed in no state, or a tainted group failed every apply with `name_taken`. After a failed apply on a dead host, `stopped` ended up opposite to the configuration.

**Cause.** A create learnt its id only with its first wait, which the interrupt cancelled. A group waited for hosts, and so could be tainted. The API did not show whether an unreachable VM had been told to stop.

**Fix.** A create commits first, and an interrupt leaves it 5 s to hear the answer. With no answer, the state holds its idempotency key, and the delete of that tainted resource repeats the request to learn what to delete.
An empty group alters no verdict, so its create waits for no host. A VM shows `stopped`.

**Tests.** `TestWhatAnInterruptedApplyMadeIsInTheState`, `TestRulesThatAnInterruptedUpdateMovedAreFound`, `TestEnforcementStopsShortOfWhatHostsLack`.

**Cost.** A second request for each create. If an unanswered create had not been committed, its repeat makes the object for a moment.
An unanswered group with `create_before_destroy` still meets its own name, and the error says to import it. Terraform gives a replacement's create nothing of the resource that it replaces,
so it lacks the key, and to adopt a group by its name would take another workspace's ([bug 62](terraform-took-what-was-not-its-own.md)).
