about: A replica renews a lease from its own copy of the state.
sim: No lease outlives its session
edits:
  - file: internal/controller/replica/read.go
    old: |
      func (l *Link) awaitRead() {
    new: |
      func (l *Link) awaitRead() {
      if l.record != nil {
        l.covered = l.asked
        l.urgency.Store(atOnce)
        l.schedule()
        return
      }
