about: A fragment keeps its place after it is sent on, so large datagrams overrun the room.
tests:
  - package: internal/host/filter/kernel
    run: TestTheLargestAnswersArriveAtOnce
    says: is lost
edits:
  - file: internal/host/filter/kernel/program/fragments.go
    old: |
      p.If(lt(&q.From, next), func() { p.forget(q) })
    new: |
      p.letGo(q)
