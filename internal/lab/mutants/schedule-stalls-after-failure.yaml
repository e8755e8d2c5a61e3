about: A schedule whose snapshot has failed never tries again.
tests:
  - package: internal/lab/sim/disks
    run: TestSchedulesKeepTheirPromises
    says: every scheduled VM is saved
edits:
  - file: internal/controller/state/apply/schedule.go
    old: |
      wasFailing := s.IsFailing()
    new: |
      s.Turn = w.at.Add(model.LongestSnapshotInterval)
      wasFailing := s.IsFailing()
