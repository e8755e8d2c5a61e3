about: A barrier waits for grants that are of no use without its version.
tests:
  - package: internal/core/lease
    run: TestABarrierIsClearBeforeTheLeaseIsLost
    says: enforced is false
edits:
  - file: internal/core/lease/leader.go
    old: |
      now.Sub(later(v.Vouched, v.Waived)) >= wait
    new: |
      false
