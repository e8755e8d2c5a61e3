about: An agent acknowledges an update before the filter holds it.
sim: One firewall
edits:
  - file: internal/host/agent/update.go
    old: |
      if err := c.enter(u.Reset);
    new: |
      c.Env.Send(&wire.Up{Ack: u.Seq})
      if err := c.enter(u.Reset);
