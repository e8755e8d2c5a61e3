about: A host serves its VMs in a restore's hold, though the backup lacks an address that a machine has gained.
tests:
  - package: internal/lab/sim
    run: TestNoHostServesWithoutTheBarOfAnAddressThatWasGainedAfterTheBackup
    says: serves its tenant
  - package: internal/lab/sim
    run: TestNoHostServesInTheHoldIfAnotherHasMovedSinceTheBackup
    says: serves its tenant
edits:
  - file: internal/host/agent/core/restore.go
    old: |
      return !c.keptAddresses(now, pulled) || c.memo.Bars != barsOf(pulled.Update.Profile)
    new: |
      return !c.keptAddresses(now, pulled)
