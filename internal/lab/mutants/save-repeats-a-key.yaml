about: Two fields of a host share a key, so that a saved state has neither.
halts: the hosts that it loaded are not those that were saved
edits:
  - file: internal/controller/state/model/host.go
    old: FormerKeys [][32]byte `cbor:"191,
    new: FormerKeys [][32]byte `cbor:"190,
