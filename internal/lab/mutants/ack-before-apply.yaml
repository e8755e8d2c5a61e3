about: An agent acknowledges an update before the filter holds it.
sim: No lease without what was confirmed
edits:
  - file: internal/host/agent/core/update.go
    old: |
      if u.Called {
    new: |
      if u.From <= c.head && !u.Omitted {
        c.Env.Send(replica, c.link.Seal(nil, &wire.Ack{Token: c.token, Head: u.To}))
      }
      if u.Called {
