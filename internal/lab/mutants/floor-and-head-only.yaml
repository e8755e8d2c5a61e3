about: A flow passes if the floor and the head allow it, whatever the versions between them say.
sim: The floor is the version in force
edits:
  - file: internal/core/policy/verdict.go
    old: |
      c != nil && c.version >= reached && reached > joined
    new: |
      c != nil && reached != id.Forever && reached > joined
  - file: internal/core/policy/verdict.go
    old: |
      if c.life.To == c.version {
    new: |
      if c.life.To == c.version && (c.version >= reached || c.life.From <= s.floor) {
