about: A controller shows its results at once, and only then compares them with the other voters'.
sim: No false result is shown
edits:
  - file: internal/controller/consensus/core/checks.go
    old: |
      k.halt = c.outvoted();
    new: |
      k.settled.Agreed, k.halt = k.latest().At, c.outvoted();
