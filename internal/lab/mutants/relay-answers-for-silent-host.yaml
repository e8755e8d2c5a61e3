about: A relay's answer counts for every host of its bundle.
sim: No lease without what was confirmed
edits:
  - file: internal/controller/replica/receive.go
    old: |
      token, _ := r.tracker.Head(slot)
    new: |
      token, _ := r.tracker.Head(slot)
      for other := range r.state.Ledger().Hosts() {
        if from.relay == host && other.Rack == ledger.HostAt(slot).Rack {
          r.tracker.Hear(now, other.Slot(), &wire.Ack{Token: other.Token, Head: min(a.Head, r.rounds.links[other.Slot()].sent)})
        }
      }
