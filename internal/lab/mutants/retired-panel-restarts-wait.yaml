about: A wait begins again when a panel is retired.
tests:
  - package: internal/lab/sim
    run: TestAPanelThatIsRetiredWhole
    says: for a change to be confirmed
edits:
  - file: internal/core/rollout/tracker.go
    old: |
      v.OldPanels = v.knew
    new: |
      v.OldPanels = v.Heard
