about: Peers send only to a moving VM's first host.
tests:
  - package: internal/lab/sim
    run: TestLiveMovesKeepThePromises
    says: "seed "
edits:
  - file: internal/host/filter/userspace/move.go
    old: |
      to.twin, _ = c.set.Fleet.Tunnel(second)
    new: |
      _ = second
