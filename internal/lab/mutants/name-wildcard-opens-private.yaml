about: A name beneath a wildcard opens a private address.
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/AWildcardOpensNoPrivateAddress
    says: wrongly allowed
edits:
  - file: internal/core/flow/answers.go
    old: |
      covering = covering[:1]
    new: |
      _ = covering
