about: A tenant recovers a VM whose host is up, which then erases the disk.
tests:
  - package: internal/lab/sim/disks
    run: TestRecoveriesKeepTheirPromises
    says: A recovery is from a dead host
edits:
  - file: internal/controller/state/change/recover_vm.go
    old: |
      case !ed.base.IsDead(v.Host):
    new: |
      case false:
