about: Vouches for an older request count towards a newer one.
sim: No lease outlives its session
edits:
  - file: internal/core/lease/holder.go
    old: |
      h.vouched[seat] = later(h.vouched[seat], asked)
    new: |
      for i := range h.vouched {
        if i == seat || !h.vouched[i].IsZero() { h.vouched[i] = later(h.vouched[i], asked) }
      }
