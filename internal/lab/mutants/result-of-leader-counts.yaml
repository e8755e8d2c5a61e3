about: A leader's results count though no other voter has repeated them.
sim: No false result is shown
edits:
  - file: internal/controller/consensus/core/checks.go
    old: |
      min(k.led, c.mostVotersMatch())
    new: |
      k.led
