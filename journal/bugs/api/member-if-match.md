# A membership's routes ignored the group's etag

A relative of [bug 22](../../bug-numbers.md). Found by a model tester of the clients.

**How it showed.** A VM was added to a group under the group's stale etag, after the group had been opened to the world. The present etag got 412.

**Cause.** The path has a group and a VM, the etag was compared with the VM's version alone, and a bare version does not say whose it is.

**Fix.** A VM's etag now reads `"vm-12"`. On these routes a bare one is the group's, and the state machine checks it. A VM's own routes still take a bare one.

**Test.** `TestAMembershipHeedsTheGroupsETagOrTheVMs`.

**Cost.** A new field of an edit. Until every controller runs this release, a group's etag is refused on these routes, and one of 0.3.0 refuses a VM's new etag.
