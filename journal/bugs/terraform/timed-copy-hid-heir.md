# A block was not handed to a resource that had it only for a time

Found by a tester of the latest fixes, with the case `tf-timed-copy-hides-heir`.

**How it showed.** An apply moved a permanent block to a resource that had a timed copy, and failed halfway. Traffic passed once the copy ended.

**Cause.** The plan counted a block as gained only if the resource had no copy of it.

**Fix.** A block that is to last longer counts too.

**Test.** `TestABlockPassesToAResourceThatHadItOnlyForATime`.
