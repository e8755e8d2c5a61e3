about: A restarted voter trusts its disk, as in plain Raft.
sim: Nothing lost
tests:
  - package: internal/controller/consensus/core
    run: TestScenarios/old_disk,_leader_down
    says: seed
  - package: internal/controller/consensus/core
    run: TestScenarios/empty_disk,_leader_down
    says: seed
  - package: internal/controller/consensus/core
    run: TestScenarios/old_disk_meets
    says: seed
edits:
  - file: internal/controller/consensus/core/core.go
    old: |
      c.silentUntil = now.Add(Silence)
    new: |
      c.sure = true
  - file: internal/controller/consensus/core/election.go
    old: |
      return term > c.sureTerm && (term != c.term || c.vote == 0)
    new: |
      return true
