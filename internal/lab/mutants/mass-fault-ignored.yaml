about: Many late hosts are fenced as soon as one would be.
tests:
  - package: internal/lab/sim
    run: TestManySlowHostsHoldABarrier
    says: a host was fenced
edits:
  - file: internal/core/lease/patience.go
    old: |
      patient := now.Sub(l.massFault) < timing.Fence
    new: |
      patient := false
