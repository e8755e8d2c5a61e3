about: The later fragments of a refused answer wait in the host's queue.
tests:
  - package: internal/host/filter/kernel
    run: TestRefusedAnswersLeaveNoFragmentsInTheHostsQueue
    says: the host has
edits:
  - file: internal/host/filter/kernel/program/uplinks.go
    old: |
      g.Set(&r.Until, add(&g.now, refusalLife))
    new: |
      g.Set(&r.Until, 0)
