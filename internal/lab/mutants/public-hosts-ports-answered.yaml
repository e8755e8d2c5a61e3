about: A VM may answer any port of a NAT address.
tests:
  - package: internal/host/filter/userspace
    run: TestConformance
    says: "wrongly allowed"
edits:
  - file: internal/core/policy/public.go
    old: |
      caller <= LastSharedPort || FirstPrivatePort <= caller
    new: |
      caller <= LastSharedPort || LastSharedPort < caller
