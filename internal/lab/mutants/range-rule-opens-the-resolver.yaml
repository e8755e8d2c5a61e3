about: A rule for a range lets VMs ask the resolver whose address lies in it.
tests:
  - package: internal/lab/sim
    run: TestOwnRangesKeepThePromises
    says: "seed "
edits:
  - file: internal/core/policy/verdict.go
    old: |
      s := sweep{Table: t, floor: max(t.floor, first), proto: f.Proto, port: f.Port, masqueraded: f.Masqueraded || shadowed, limit: limit}
    new: |
      s := sweep{Table: t, floor: max(t.floor, first), proto: f.Proto, port: f.Port, masqueraded: f.Masqueraded, limit: limit}
