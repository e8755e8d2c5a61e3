about: Witnesses vouch for any host whose update fits no datagram, though it hears nothing.
tests:
  - package: internal/lab/sim
    run: TestNoWitnessVouchesForADeafHost
    says: vouches for a deaf host
edits:
  - file: internal/host/agent/core/lease.go
    old: |
      Behind: len(c.grants) > 0
    new: |
      Behind: true
  - file: internal/core/lease/holder.go
    old: |
      now.Sub(h.appealed) < replyTime
    new: |
      true
