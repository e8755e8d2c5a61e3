about: Only the first packet of a flow is judged.
sim: One firewall
cluster: One firewall
edits:
  - file: internal/host/filter/userspace/judge.go
    old: |
      key flowKey, s state) refusal {
    new: |
      key flowKey, s state) refusal {
      if s.expires != 0 { return refusal{} }
