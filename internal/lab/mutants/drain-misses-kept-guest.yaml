about: A host does not say that a guest runs on a kept disk.
tests:
  - package: internal/lab/sim/disks
    run: TestMishapsBreakNoPromises
    says: "A success is true"
edits:
  - file: internal/core/reconcile/disks.go
    old: |
      status.Signs |= vm.Occupied
    new: |
      status.Signs = 0
