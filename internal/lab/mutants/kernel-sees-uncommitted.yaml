about: The eBPF program reads the records of an update that is not committed.
tests:
  - package: internal/host/filter/kernel
    run: TestAnUpdateThatFailsChangesNothing
    says: cut a flow
edits:
  - file: internal/host/filter/kernel/program/policy.go
    old: |
      le(&r.Update, &p.update)
    new: |
      ne(&r.Cells, 0)
