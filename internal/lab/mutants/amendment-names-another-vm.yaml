about: A command names another VM than the one that it has changed.
tests:
  - package: internal/lab/sim/disks
    run: TestDisksKeepTheirPromises
    says: An amendment leaves a host with its whole assignment
edits:
  - file: internal/controller/state/apply/reports.go
    old: |
      w.amend(h, model.Amended{Host: h.ID, VM: v})
    new: |
      w.amend(h, model.Amended{Host: h.ID, VM: v + 1})
