about: The kernel filter charges a VM's bandwidth for packets that its rules deny.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/DeniedPacketsSpend
    says: over the limit
edits:
  - file: internal/host/filter/kernel/program/program.go
    old: |
      func() { try(p.admit()) })
    new: |
      func() { p.holdToBandwidth(); try(p.admit()) })
