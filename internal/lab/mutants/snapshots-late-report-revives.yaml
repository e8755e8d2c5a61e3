about: The late report of a capture counts as that of the sweep of a snapshot which has failed or been deleted since.
tests:
  - package: internal/controller/state
    run: TestTheLateReportOfACaptureIsNotTakenForItsSweep
    says: forgotten before its sweep
edits:
  - file: internal/controller/state/store/snapshot_work.go
    old: |
      r.Status.SnapshotJob != found.Job()
    new: |
      r.Status.Task != vm.TakeSnapshot && found.State == model.SnapshotCreating
