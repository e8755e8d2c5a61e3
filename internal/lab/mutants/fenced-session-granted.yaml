about: A fenced session is still granted its lease.
tests:
  - package: internal/lab/sim
    run: TestAFencedSessionIsRefused
    says: is granted after its fence
edits:
  - file: internal/controller/replica/answers.go
    old: |
      if live := k.host.Live(); live != nil && live.ID == q.Renews() && live.Token == q.token { u.Answer.Granted = live.ID }
    new: |
      u.Answer.Granted = q.Session
