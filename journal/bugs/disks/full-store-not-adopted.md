# A store of 0.3.1 with no free block could not be adopted

Seen once by a model tester of upgrades.

**How it showed.** After the upgrade the host started no guest, since it had no room for its manifests.

**Cause.** The spare copies of images, which the adoption deletes, were deleted last.

**Fix.** They go first. That costs nothing. A full store of 0.3.0 has no spares, and is adopted once the operator has made the room that `status` asks for.

**Test.** `TestAStoreOf031WithNoFreeBlockIsAdopted`.
