about: A relay's answer counts for every host of its bundle.
sim: One firewall
edits:
  - file: internal/controller/replica/receive.go
    old: |
      r.tracker.Hear(now, h, a)
    new: |
      r.tracker.Hear(now, h, a)
      for other := range r.state.Ledger().Hosts() {
        if from.relay == h.ID && other.Rack == h.Rack {
          r.tracker.Hear(now, other, &wire.Ack{Token: other.Token, Head: min(a.Head, r.rounds.links[other.Slot()].sent)})
        }
      }
