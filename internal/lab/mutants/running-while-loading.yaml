about: An agent reports a VM as running while it loads the VM's tenant.
sim: No VM is reported before its tenant is loaded
edits:
  - file: internal/host/agent/core/reports.go
    old: |
      s.Phase == vm.Running &&
    new: |
      s.Phase == vm.Stopped &&
