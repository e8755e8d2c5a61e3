about: A new disk boots before hosts have noted the switch to it.
tests:
  - package: internal/controller/state
    run: TestAMovedDiskBootsOnceBothHostsHaveNotedIt
    says: before the source has its note
edits:
  - file: internal/core/reconcile/vms.go
    old: |
      disk.AwaitsCensus || disk.Unnoted {
    new: |
      disk.AwaitsCensus {
