about: Vouches for an older request count towards a newer one.
sim: No lease outlives its session
edits:
  - file: internal/core/witness/poll.go
    old: |
      want.Kind, want.Witness = vouch, m.Witness
    new: |
      want.Kind, want.Witness, want.Nonce = vouch, m.Witness, m.Nonce
