about: One VM can take all of its tenant's ports to a server.
tests:
  - package: internal/host/filter/kernel
    run: TestABusyVMLeavesItsTenantsOtherPortsToAServer
    says: were refused
edits:
  - file: internal/host/filter/kernel/program/ports.go
    old: |
      mul(free, nat.SiblingFactor)
    new: |
      free
