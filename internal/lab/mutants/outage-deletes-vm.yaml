about: A ttl that ends in an outage deletes its VM.
tests:
  - package: internal/lab/sim/disks
    run: TestTTLsKeepTheirPromises
    says: only if its owner could extend it
edits:
  - file: internal/controller/state/apply/clock.go
    old: |
      k.Stopped != 0 || w.EndsOutage(at)
    new: |
      k.Stopped != 0
