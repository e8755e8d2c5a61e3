about: A free address of a range is taken for the outside.
tests:
  - package: internal/lab/sim
    run: TestOwnRangesKeepThePromises
    says: "seed "
edits:
  - file: internal/core/policy/set.go
    old: |
      if f.From.VM == 0 && t.InRange(f.From.Addr) || f.To.VM == 0 && f.Asked == nil && t.InRange(f.To.Addr) {
    new: |
      if false {
  - file: internal/core/flow/flow.go
    old: |
      if p.Policy.Table(r.Tenant).InRange(p.Peer.Addr) {
    new: |
      if false {
