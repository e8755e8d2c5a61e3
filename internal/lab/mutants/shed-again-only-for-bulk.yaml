about: A tenant that is shed already is shed again only for a bulky change.
tests:
  - package: internal/lab/sim
    run: TestASmallChangeOfAShedTenantGetsNoHostFenced
    says: a host was fenced
edits:
  - file: internal/host/agent/core/shed.go
    old: |
      again := c.isShed(l.tenant)
    new: |
      again := false
