about: A host's cordon is taken for a derived field, so that neither a saved state nor its fingerprint has it.
halts: are not those that the log has confirmed
edits:
  - file: internal/controller/state/model/host.go
    old: Cordoned bool `cbor:"7,keyasint,omitempty"`
    new: Cordoned bool `cbor:"-"`
