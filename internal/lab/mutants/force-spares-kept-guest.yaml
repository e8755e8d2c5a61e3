about: A guest on a kept disk is only ever asked to shut down.
tests:
  - package: internal/lab/sim/disks
    run: TestMishapsBreakNoPromises
    says: "Every operation ends"
edits:
  - file: internal/core/reconcile/vms.go
    old: |
      return spec != nil && spec.Force || disk != nil && disk.Force
    new: |
      return spec != nil && disk != nil && false
