about: A grant that leaves its edits to the rack's round moves the host's head all the same.
sim: One firewall
edits:
  - file: internal/controller/replica/answers.go
    old: |
      u.From, u.Omitted = u.To, false
    new: |
      u.Omitted = false
