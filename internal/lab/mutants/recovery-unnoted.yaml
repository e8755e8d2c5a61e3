about: A recovered disk boots before hosts have noted it.
tests:
  - package: internal/lab/sim/disks
    run: TestRecoveriesKeepTheirPromises
    says: No old copy boots
edits:
  - file: internal/controller/state/apply/vm_disk.go
    old: |
      disk.Since, disk.Unnoted = since, w.HasOtherDisk(now)
    new: |
      disk.Since, disk.Unnoted = since, w.HasOtherDisk(now) && now.Recovering == 0
