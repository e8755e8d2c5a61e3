about: Only the first packet of a flow is judged at its responder's host.
sim: One firewall
cluster: One firewall
edits:
  - file: internal/core/flow/share.go
    old: |
      func (r *Room) judge(p *Passage, k key, naming policy.Naming) policy.Verdict {
    new: |
      func (r *Room) judge(p *Passage, k key, naming policy.Naming) policy.Verdict {
      if _, ok := r.records.others.peek(k); ok { return policy.Allow }
