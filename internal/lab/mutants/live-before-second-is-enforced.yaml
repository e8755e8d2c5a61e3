about: A guest may leave before its peers know its second host.
tests:
  - package: internal/lab/sim
    run: TestLiveMovesKeepThePromises
    says: "seed "
edits:
  - file: internal/controller/state/apply/transfer_live.go
    old: |
      case step == model.TransferBinding && w.Enforced(v.Tenant, v.Second.Since) && w.HostEntry(v.Transfer.To).ReachesStore() && w.Capturing(v.ID) == nil:
    new: |
      case step == model.TransferBinding && w.Capturing(v.ID) == nil:
