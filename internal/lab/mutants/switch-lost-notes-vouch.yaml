about: A host that has lost its notes counts as heard in a census.
tests:
  - package: internal/controller/state
    run: TestNoLeftDiskBootsBecauseAHostHasLostItsNotes
    says: the old disk boots
edits:
  - file: internal/controller/state/model/host_store.go
    old: |
      status.NotesLost && s.Census != 0
    new: |
      false
