about: A VM that is placed anew in its recovery gets a blank disk.
tests:
  - package: internal/lab/sim/disks
    run: TestRecoveriesKeepTheirPromises
    says: No VM boots a blank disk unasked
edits:
  - file: internal/controller/state/change/draft.go
    old: |
      v.Second, v.Rescue = model.SecondHost{}, nil
    new: |
      v.Second, v.Rescue, v.Recovering = model.SecondHost{}, nil, 0
