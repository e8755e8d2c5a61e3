about: The kernel's search of a long list skips by address past rules that name groups.
tests:
  - package: internal/host/filter/kernel
    run: TestLargeWindowsGiveTheTablesVerdicts
    says: the table says
edits:
  - file: internal/host/filter/kernel/store/tree.go
    old: |
      else if bounds.Groups == noSpan {
    new: |
      else {
