about: A grant leaves only once the leader has applied all that was committed.
tests:
  - package: internal/lab/sim
    run: TestNoBacklogCostsALeaseOrBreedsRequests/of_the_appliers
    says: only from the witnesses
edits:
  - file: internal/controller/consensus/memory/memory.go
    old: |
      complete(&r.proofs, effects.Confirmed)
    new: |
      complete(&r.proofs, r.shown.Reads)
