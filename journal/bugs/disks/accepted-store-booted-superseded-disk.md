# Accepting a store for one VM booted another's superseded disk

Found by a model tester as `accept-store-boots-superseded-disk`. No release had it.

**How it showed.** After a restore, two VMs of one host had later disks elsewhere. One of those was lost, so the operator accepted the store, as advised. The other VM then ran on its old disk too, and nothing said any longer that its kept disk was the later.

**Cause.** `acceptDisks` trusted every disk of the host.

**Fix.** It passes over a disk whose successor is kept. The operator imports or deletes that, as the manual says.

**Test.** `TestARestoreBootsNoDiskThatAColdMoveLeftBehind`, which had asserted the fault.
