about: Witnesses are spread over racks, whatever their zones.
tests:
  - package: internal/core/lease
    run: TestThePanelSpreadsOverZonesThatAreEnrolledInTurn
    says: the witnesses are in the zones
edits:
  - file: internal/core/lease/panel.go
    old: |
      if s.Zone == h.Zone {
    new: |
      if false {
