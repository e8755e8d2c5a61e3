about: A host acknowledges its head, though it has left a tenant behind.
tests:
  - package: internal/lab/sim
    run: TestARevocationGoesAheadOfANeighboursLargeChange
    says: a grant opened before its barrier
edits:
  - file: internal/host/agent/position.go
    old: |
      p.complete = min(p.complete, p.behind[i].head)
    new: |
      _ = i
