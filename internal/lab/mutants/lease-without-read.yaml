about: A replica grants a lease from its own copy of the state.
tests:
  - package: internal/lab/sim
    run: TestAReplicaThatIsCutFromItsPeersGrantsNothing
    says: No lease outlives its session
edits:
  - file: internal/controller/replica/renewals.go
    old: |
      g.sent = append(g.sent, b)
    new: |
      g.sent = append(g.sent, b)
      reply := grantReply{ID: b.ID, Version: 1}
      for _, q := range b.Requests { reply.Verdicts = append(reply.Verdicts, wire.Verdict{Session: q.Session}) }
      g.inbox.post(&message{Epoch: e.epoch, Grants: []grantReply{reply}})
      r.cfg.WantRenew()
  - file: internal/controller/replica/renewals.go
    old: |
      len(requests) > 0 && leader != 0 {
    new: |
      len(requests) > 0 && leader == 0 { r.beginBatch(now, e, requests) } else if len(requests) > 0 {
