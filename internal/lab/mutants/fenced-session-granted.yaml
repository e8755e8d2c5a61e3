about: A fenced session is still granted its lease.
tests:
  - package: internal/lab/sim
    run: TestAFencedSessionIsRefused
    says: is granted after its fence
edits:
  - file: internal/core/lease/book.go
    old: |
      live := h.Live(); live != nil && live.ID == r.Session && live.Token == r.Token {
    new: |
      true {
  - file: internal/core/lease/book.go
    old: |
      p.condemned == r.Session
    new: |
      false
