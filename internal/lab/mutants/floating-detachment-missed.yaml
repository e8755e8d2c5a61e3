about: A snapshot ends no flow of a detachment that lies below its floor.
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/AMissedDetachmentEndsItsFlows
    says: wrongly allowed
edits:
  - file: internal/core/policy/detach.go
    old: |
      attached[w.Floating] > followed[a.Tenant];
    new: |
      attached[w.Floating] > id.Forever-1;
