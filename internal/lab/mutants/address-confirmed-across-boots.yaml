about: A host takes calls at a gained address after a boot, on the word of a cluster that may have been restored since.
tests:
  - package: internal/lab/sim
    run: TestAnAddressThatAHostGainedIsShutOnceARestoreHasDeclaredItOff
    says: the address takes calls while
edits:
  - file: internal/node/reachable/reachable.go
    old: |
      cmp.Or(l.Gained[a], boot) != boot
    new: |
      cmp.Or(l.Gained[a], boot) == ""
