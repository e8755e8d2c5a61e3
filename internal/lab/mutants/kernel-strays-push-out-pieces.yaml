about: Stray fragments push out those of an allowed datagram.
tests:
  - package: internal/host/filter/kernel
    run: TestStrayPiecesPushOutNoneOfAnAllowedDatagram
    says: the answer is lost
edits:
  - file: internal/host/filter/kernel/program/fragments.go
    old: |
      p.SetIf(ne(device, 0), &q.Allowed, 1)
    new: |
      p.SetIf(ne(device, 0), &q.Allowed, 0)
