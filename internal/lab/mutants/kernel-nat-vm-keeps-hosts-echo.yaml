about: A VM keeps an identifier that the host has used, and gets the host's replies.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/MasqueradingPortsAreNeverTheHosts
    says: wrongly allowed
edits:
  - file: internal/host/filter/kernel/program/uplinks.go
    old: |
      lt(g.since(seen), Lag+layout.RestTicks)), used, 1)
    new: |
      lt(g.since(seen), Lag+layout.RestTicks)), used, 0)
