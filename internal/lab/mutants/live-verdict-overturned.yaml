about: A source that has given its guest up answers a recall by keeping it.
tests:
  - package: internal/lab/sim/disks
    run: TestDisksKeepTheirPromises
    says: "seed "
edits:
  - file: internal/core/reconcile/handover.go
    old: |
      undecided := order.Recall != 0 && folder.Verdict.On != order.Recall
    new: |
      undecided := order.Recall != 0 && folder.Verdict != vm.Verdict{On: order.Recall}
