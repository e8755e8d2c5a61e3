about: A relay's answer counts for every host of its bundle.
sim: No lease without what was confirmed
edits:
  - file: internal/controller/replica/receive.go
    old: |
      l.note(host, slot, a, awaited)
    new: |
      l.note(host, slot, a, awaited)
      for _, other := range l.rounds.links {
        if from.relay == host && other.host != nil && other.rack == k.rack {
          l.tidings.awaited.Add(other.host.ID, min(a.Head, other.sent), l.edition.joined)
        }
      }
