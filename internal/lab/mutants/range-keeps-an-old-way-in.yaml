about: The outside reaches a VM in a range by the way that led to an earlier VM of a pool.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/ARangeOverAPoolTakesNothingFromItsHolders
    says: "wrongly allowed"
edits:
  - file: internal/host/filter/kernel/program/arrive.go
    old: |
      p.If(all(eq(&p.floating, 0), not(p.wasMasqueraded())), func() { p.ReturnIf(p.inRange(own), packet.Unbound) })
    new: |
      _ = own
