about: A census does not hear of the verdict by which a source has given its disk up.
tests:
  - package: internal/lab/sim/disks
    run: TestMishapsBreakNoPromises
    says: No old copy boots
edits:
  - file: internal/core/vm/note.go
    old: |
      case f.GivenUp():
    new: |
      case false:
