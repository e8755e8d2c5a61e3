about: A tenant can lift the operator's block.
tests:
  - package: internal/controller/state
    run: TestATenantCannotLiftTheOperatorsBlock
    says: forbidden
edits:
  - file: internal/controller/state/change/blocks.go
    old: |
      return b.ByOperator == e.byOperator && (
    new: |
      return (
