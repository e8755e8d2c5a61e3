about: A new leader grants leases before it has applied what its predecessor logged.
tests:
  - package: internal/lab/sim
    run: TestANewLeaderThatIsBehindGrantsNothing
    says: No lease outlives its session
edits:
  - file: internal/core/lease/book.go
    old: |
      if b.read.IsZero() {
    new: |
      if false {
