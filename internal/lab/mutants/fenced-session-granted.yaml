about: A fenced session is still granted its lease.
tests:
  - package: internal/lab/sim
    run: TestAFencedSessionIsRefused
    says: is granted after its fence
edits:
  - file: internal/controller/replica/answers.go
    old: |
      if live := k.host.Live(); live != nil && live.ID == q.Renews() && live.Token == q.token && !q.doubted { l.grant(u.Answer, live.ID)
    new: |
      if !q.doubted { l.grant(u.Answer, q.Session)
