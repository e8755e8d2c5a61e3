about: A lease counts from the answer, not from the request.
sim: No lease outlives its session
edits:
  - file: internal/host/agent/lease.go
    old: |
      if err := c.Filter.Extend(r.until);
    new: |
      r, _ = c.arm(now)
      if err := c.Filter.Extend(r.until);
