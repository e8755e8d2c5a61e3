about: A request that the leader does not note is granted all the same.
tests:
  - package: internal/lab/sim
    run: TestADeafHostThatHearsOneAnswer
    says: No lease outlives its session
edits:
  - file: internal/controller/replica/answers.go
    old: |
      live.ID == q.Renews()
    new: |
      live.ID == q.Session
