about: Many late hosts are fenced as soon as one would be.
tests:
  - package: internal/lab/sim
    run: TestManyDeadHostsHoldABarrier
    says: a host was fenced
edits:
  - file: internal/core/lease/leader.go
    old: |
      patience = timing.MassFence
    new: |
      patience = timing.Fence
