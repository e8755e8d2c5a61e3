about: A witness that cannot know when it last vouched says that it never did, and sends no reading of its clock to doubt that by.
tests:
  - package: internal/lab/sim
    run: TestAVouchOutlastsItsWitnesses/reboot
    says: No lease outlives its session
edits:
  - file: internal/host/agent/core/core.go
    old: |
      memo{Vouched: now.UnixNano()}
    new: |
      memo{}
  - file: internal/core/lease/leader.go
    old: |
      if v.Token != 0 {
    new: |
      if false {
