about: A drain does not wait for a guest that is being handed to its host.
tests:
  - package: internal/lab/sim/disks
    run: TestMishapsBreakNoPromises
    says: "A success is true"
edits:
  - file: internal/controller/state/apply/drain.go
    old: |
      for _, v := range arriving { // The cordon recalls each.
    new: |
      for _, v := range arriving[:0] {
