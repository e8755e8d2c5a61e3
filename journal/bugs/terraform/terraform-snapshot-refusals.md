# Terraform refused two plans with snapshots, for untrue reasons

Found by a model tester of the tools of 0.4.0.

**How it showed.** A VM from a snapshot of the same apply "needs an image". A VM that a snapshot named could not be renamed, since "vm now means another".

**Cause.** The dry run left an unknown source out, and so asked about a VM with no disk. The snapshot compared `vm` with the name that its VM once had.

**Fix.** A verdict on room is dropped while the source is unknown. The snapshot resolves `vm`, during the apply if the plan gives that name anew.

**Cost.** A lack of room for such a VM shows only at its create, when the old VM is stopped but still has its disk.

**Test.** `TestASourceThatIsKnownLateIsNotTakenForNone` and `TestASnapshotLetsItsVMBeRenamed`.
