about: A request that the leader does not note is granted all the same.
tests:
  - package: internal/lab/sim
    run: TestADeafHostThatHearsOneAnswer
    says: No lease outlives its session
edits:
  - file: internal/controller/replica/renewals.go
    old: |
      Session: q.Renews(), Asked: q.ID.At,
    new: |
      Session: q.Session, Asked: q.ID.At * min(int64(q.Renews()), 1),
