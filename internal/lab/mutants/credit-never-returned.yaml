about: Hosts' acknowledgements return no credit to the scheduler.
sim: Progress once healed
edits:
  - file: internal/controller/scheduler/credit.go
    old: |
      c.owe(d.account, -d.deliveries)
    new: |
      c.owe(d.account, 0)
