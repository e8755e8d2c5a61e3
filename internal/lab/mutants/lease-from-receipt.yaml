about: A lease counts from the answer, not from the request.
sim: No lease outlives its session
edits:
  - file: internal/host/agent/core/lease.go
    old: |
      c.holder.Granted(now, asked)
    new: |
      c.holder.Granted(now, now)
