package handover

// The writes that still wait for VMs, and the answers to idempotency keys.
type (
	Operation struct {
		Version  Version  `cbor:"1,keyasint"`
		Tenant   TenantID `cbor:"2,keyasint"`
		Recorded bool     `cbor:"3,keyasint"`
		Failure  *Failure `cbor:"4,keyasint"`
	}

	Failure struct {
		VM  VMID   `cbor:"1,keyasint"`
		Why string `cbor:"2,keyasint"`
	}

	Debt struct {
		VM         VMID     `cbor:"1,keyasint"`
		Tenant     TenantID `cbor:"2,keyasint"`
		Asks       []Ask    `cbor:"3,keyasint"`
		Deleted    Version  `cbor:"4,keyasint"`
		NearlyPaid bool     `cbor:"5,keyasint"`
		Awaits     Version  `cbor:"6,keyasint"`
	}

	Ask struct {
		_       struct{} `cbor:",toarray"`
		Version Version
		Off     bool
		Staged  DiskID
		Stay    bool
	}

	SeenRequest struct {
		_       struct{} `cbor:",toarray"`
		Version Version
		Nonce   uint64
	}

	Receipts struct {
		Older   []Receipt `cbor:"1,keyasint"`
		Recent  []Receipt `cbor:"2,keyasint"`
		Undated []Receipt `cbor:"3,keyasint"`
	}

	Receipt struct {
		Tenant  TenantID `cbor:"1,keyasint"`
		Version Version  `cbor:"2,keyasint"`
		Key     [16]byte `cbor:"3,keyasint"`
		Digest  uint64   `cbor:"4,keyasint"`
		Applied Version  `cbor:"5,keyasint"`
		Made    *Made    `cbor:"6,keyasint"`
		Refusal *Error   `cbor:"7,keyasint"`
	}

	Made struct {
		Tenant      TenantID      `cbor:"1,keyasint"`
		Token       TokenID       `cbor:"2,keyasint"`
		Host        HostID        `cbor:"3,keyasint"`
		Groups      []GroupID     `cbor:"4,keyasint"`
		VMs         []VMID        `cbor:"5,keyasint"`
		Rules       []RuleID      `cbor:"6,keyasint"`
		Affected    []TenantID    `cbor:"7,keyasint"`
		Addrs       []Addr        `cbor:"8,keyasint"`
		Handled     []VMID        `cbor:"9,keyasint"`
		Floating    []Addr        `cbor:"10,keyasint"`
		Revoked     []Revoked     `cbor:"11,keyasint"`
		Independent []Revoked     `cbor:"730,keyasint"`
		Suspended   []Revoked     `cbor:"731,keyasint"`
		Snapshot    SnapshotID    `cbor:"420,keyasint"`
		Blocks      []BlockCounts `cbor:"465,keyasint"`
		Taken       Time          `cbor:"160,keyasint"`
	}

	Revoked struct {
		_    struct{} `cbor:",toarray"`
		ID   TokenID
		Name string
	}

	BlockCounts struct {
		_          struct{} `cbor:",toarray"`
		Added      int
		Removed    int
		Outlasting int
	}

	Error struct {
		Code    Code   `cbor:"1,keyasint"`
		Edit    int    `cbor:"2,keyasint"`
		Field   string `cbor:"3,keyasint"`
		Message string `cbor:"4,keyasint"`
	}
)
