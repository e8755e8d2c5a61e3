about: A restarted witness keeps its key, and vouches before it has heard of any fence.
sim: No lease outlives its session
edits:
  - file: internal/host/agent/lease.go
    old: |
      if c.informed {
    new: |
      if true {
  - file: internal/host/agent/core.go
    old: |
      type memo struct {
    new: |
      type memo struct {
      Key wire.Key `cbor:"99,keyasint"`
  - file: internal/host/agent/core.go
    old: |
      m.Epoch == s.Epoch {
    new: |
      m.Epoch == s.Epoch {
      c.key = m.Key
  - file: internal/host/agent/update.go
    old: |
      c.key = s.Key
    new: |
      c.key, m.Key = s.Key, s.Key
