about: A SYN's record carries data before its VM has answered.
sim: One firewall
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/ASYNCarriesNoDataUntilItIsAnswered
    says: these arrived
edits:
  - file: internal/core/flow/tcp.go
    old: |
      r.state != opening || len(p.Payload) == 0
    new: |
      true
