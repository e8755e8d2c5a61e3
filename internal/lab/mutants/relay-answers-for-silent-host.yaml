about: A relay's answer counts for every host of its bundle.
sim: No lease without what was confirmed
edits:
  - file: internal/controller/replica/receive.go
    old: |
      awaited := r.tracker.Hear(now, slot, a)
    new: |
      awaited := r.tracker.Hear(now, slot, a)
      for other, l := range r.rounds.links {
        if from.relay == host && l.rack == r.rounds.links[slot].rack {
          theirs, _ := r.tracker.Head(int32(other))
          r.tracker.Hear(now, int32(other), &wire.Ack{Token: theirs, Head: min(a.Head, l.sent)})
        }
      }
