about: A deleted VM's address is free before the deletion has cleared.
sim: Clean reuse
cluster: Clean reuse
edits:
  - file: internal/core/rollout/ledger.go
    old: |
      type Ledger struct {
    new: |
      type Ledger struct {
      early []policy.Addr
  - file: internal/core/rollout/window.go
    old: |
      w.apply(op, &ends)
    new: |
      w.apply(op, &ends)
      if op.Kind == policy.DeleteVM { l.early = append(l.early, op.VM.Addr) }
  - file: internal/core/rollout/window.go
    old: |
      out.Freed = append(out.Freed, l.raise(w, a.Cleared)...)
    new: |
      l.raise(w, a.Cleared)
  - file: internal/core/rollout/command.go
    old: |
      var out Outcome
    new: |
      out := Outcome{Freed: l.early}
      l.early = nil
