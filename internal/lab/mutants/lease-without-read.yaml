about: A replica grants a lease from its own copy of the state.
tests:
  - package: internal/lab/sim
    run: TestAReplicaThatIsCutFromItsPeersGrantsNothing
    says: No lease outlives its session
edits:
  - file: internal/controller/replica/step.go
    old: |
      ask, requests := r.renewals.next(now, r.cfg.Salt, leader)
    new: |
      ask, requests := r.renewals.next(now, r.cfg.Salt, leader)
      if ask != nil {
        r.confirm(now, renewalReply{ID: ask.ID, Version: 1})
      }
  - file: internal/controller/replica/renewals.go
    old: |
      leader == 0
    new: |
      false
