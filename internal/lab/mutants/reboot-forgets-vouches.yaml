about: A witness that cannot know when it last vouched says that it never did.
tests:
  - package: internal/lab/sim
    run: TestAVouchOutlastsItsWitnesses/reboot
    says: No lease outlives its session
edits:
  - file: internal/host/agent/core.go
    old: |
      memo{Vouched: now.UnixNano()}
    new: |
      memo{}
