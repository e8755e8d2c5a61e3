about: A guest may leave before its peers know its second host.
tests:
  - package: internal/lab/sim
    run: TestLiveMovesKeepThePromises
    says: "seed "
edits:
  - file: internal/controller/state/transfer_live.go
    old: |
      case step == TransferBinding && w.Enforced(v.Tenant, v.Second.Since) && w.hosts.Get(v.Transfer.To).reachesStore():
    new: |
      case step == TransferBinding:
