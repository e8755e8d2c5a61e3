about: The leader grants a session whose fence it has proposed, and has yet to apply.
tests:
  - package: internal/lab/sim
    run: TestALeaderRefusesASessionWhoseFenceItHasYetToApply
    says: is granted after its fence
edits:
  - file: internal/core/lease/book.go
    old: |
      p.condemned == r.Session
    new: |
      false
