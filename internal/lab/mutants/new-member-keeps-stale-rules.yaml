about: A host keeps a group's ingress rules when its last member leaves, and has them still when the next comes.
sim: One firewall
edits:
  - file: internal/core/policy/table.go
    old: |
      t.clearIngress(v, op.Group)
    new: |
      
