about: A move's source deletes its disk before the copy is noted.
tests:
  - package: internal/controller/state
    run: TestARestoreNamesTheLatestDiskThatIsLeft
    says: the middle disk is spared
edits:
  - file: internal/controller/state/store/disk_notes.go
    old: |-
      return left.State == vm.DiskDeleting && !left.Discarded
    new: |-
      return false && !left.Discarded
