about: A VM's packet leaves with a TTL that a machine's shield lets in.
tests:
  - package: internal/host/filter/kernel
    run: TestNoPacketLeavesForTheOutsideWithAHighTTL
    says: came with
edits:
  - file: internal/host/filter/kernel/program/gate.go
    old: |
      g.capTTL()
    new: |
      _ = g.capTTL
