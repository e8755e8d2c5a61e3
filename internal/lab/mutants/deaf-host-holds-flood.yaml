about: A host that is heard but hears nothing counts as a slow one, and its tenants are held to its pace.
tests:
  - package: internal/lab/sim
    run: TestOnlyAHostThatWorksHoldsAFloodBack
    says: of the flood
edits:
  - file: internal/controller/replica/backlog.go
    old: |
      case advanced:
    new: |
      case heard.After(p.at):
