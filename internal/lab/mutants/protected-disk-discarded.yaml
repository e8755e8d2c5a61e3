about: A drain discards the disk of a protected VM.
tests:
  - package: internal/lab/sim/disks
    run: TestSchedulesKeepTheirPromises
    says: No request takes a protected
edits:
  - file: internal/controller/state/apply/drain.go
    old: |
      if v.Safeguards.Protected && w.TakesDiskAlong(v) {
    new: |
      if v.Safeguards.Protected && !w.TakesDiskAlong(v) {
