about: VMs recover by themselves though many hosts are lost.
tests:
  - package: internal/controller/state
    run: TestManyLostHostsStopRecoveriesAndTheWaitThenBeginsAgain
    says: with three lost
edits:
  - file: internal/controller/state/store/recovery.go
    old: |
      case s.missedHosts > 2 && 20*s.missedHosts > s.HostCount():
    new: |
      case s.missedHosts > s.HostCount():
