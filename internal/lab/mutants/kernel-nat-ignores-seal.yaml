about: An operator's rule can send a VM's packet as its host.
tests:
  - package: internal/host/filter/kernel
    run: TestNoRuleOfTheOperatorsGivesAVMItsHostsAddress
    says: as the host
edits:
  - file: internal/host/filter/kernel/program/uplinks.go
    old: |
      g.ReturnIf(g.hasBrokenSeal(), bpf.Drop)
    new: |
      g.ReturnIf(g.hasBrokenSeal(), nextFilter)
