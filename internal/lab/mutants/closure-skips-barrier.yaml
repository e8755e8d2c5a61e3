about: The closure of a network is confirmed before hosts have it.
sim: One firewall
edits:
  - file: internal/core/rollout/ledger.go
    old: |
      l.network.Outside = outside
    new: |
      l.network.Outside, l.networkAt = outside, l.version
      if len(outside.Closed) > 0 {
      	return
      }
