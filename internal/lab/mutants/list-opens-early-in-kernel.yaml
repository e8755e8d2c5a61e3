about: The kernel filter lets a list's new entry count before the floor has reached it.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/.*ASwapOfAList
    says: wrongly allowed
edits:
  - file: internal/host/filter/kernel/program/lists.go
    old: |
      p.SetIf(gt(from, &peer.from), &peer.from, from)
    new: |
      _ = from
