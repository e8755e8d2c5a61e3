about: Witnesses vouch for any host whose update fits no datagram, though it hears nothing.
tests:
  - package: internal/lab/sim
    run: TestADeafHostThatIsFarBehind
    says: for a change to be confirmed
edits:
  - file: internal/host/agent/lease.go
    old: |
      Behind: len(c.grants) > 0
    new: |
      Behind: true
