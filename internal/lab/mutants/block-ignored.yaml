about: A host passes what a block denies.
tests:
  - package: internal/lab/sim
    run: TestABlockOutlastsAnOutage
    says: One firewall
edits:
  - file: internal/core/policy/block.go
    old: |
      return s.blocks != nil && (
    new: |
      return false && (
