about: The kernel filter takes a masqueraded caller for a member of the lists that hold its host's address.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/.*AListAdmitsNoMasqueraded
    says: wrongly allowed
edits:
  - file: internal/host/filter/kernel/program/verdict.go
    old: |
      all(eq(&peerEnd.vm, 0), eq(&p.flow.masqueraded, 0)), p.joinLists)
    new: |
      eq(&peerEnd.vm, 0), p.joinLists)
