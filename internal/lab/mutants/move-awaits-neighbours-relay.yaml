about: A VM keeps its former host for as long as that relays for any VM, and nothing wakes it afterwards.
tests:
  - package: internal/lab/sim/disks
    run: TestEveryDrainEnds
    says: waking every VM changes nothing
edits:
  - file: internal/controller/state/apply/transfer_second.go
    old: |
      w.LeftBy(v.Tenant, v.ID)
    new: |
      w.HostEntry(v.Second.Host).Disks()
