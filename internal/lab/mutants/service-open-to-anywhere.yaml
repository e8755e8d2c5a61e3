about: A rule for anywhere lets a VM call the API.
tests:
  - package: internal/controller/state
    run: TestTheAPIIsOpenOnlyWhileItsRuleIsInTheWholeWindow
    says: a rule for anywhere opens it
edits:
  - file: internal/core/policy/verdict.go
    old: |
      s.toService = f.To.Addr == ServiceAddr
    new: |
      s.toService = false
