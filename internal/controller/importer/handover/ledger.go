package handover

import "time"

// The tenants' windows, and the hosts' sessions.
type (
	Ledger struct {
		Epoch         Epoch         `cbor:"2,keyasint"`
		Secret        [32]byte      `cbor:"3,keyasint"`
		Version       Version       `cbor:"4,keyasint"`
		Held          bool          `cbor:"5,keyasint"`
		Network       HostsNetwork  `cbor:"6,keyasint"`
		NetworkAt     Version       `cbor:"7,keyasint"`
		Panel         Panel         `cbor:"8,keyasint"`
		Previous      Panel         `cbor:"9,keyasint"`
		Hosts         []LedgerHost  `cbor:"10,keyasint"`
		Starts        Starts        `cbor:"13,keyasint"`
		Restorations  []Restoration `cbor:"60,keyasint"`
		OnlyUpgrading bool          `cbor:"61,keyasint"`
		Former        []Panel       `cbor:"140,keyasint"`
		Vacated       []VacatedNAT  `cbor:"380,keyasint"`
		Leaving       []LeavingNAT  `cbor:"442,keyasint"`
		ReloadAt      Version       `cbor:"900,keyasint"`
		Rotation      Rotation      `cbor:"370,keyasint"`
		Tenants       []Window      `cbor:"1000,keyasint"`
	}

	HostsNetwork struct {
		Pools       []Prefix `cbor:"1,keyasint"`
		Controllers []Addr   `cbor:"2,keyasint"`
		Secrets     Secrets  `cbor:"3,keyasint"`
		Outside     Outside  `cbor:"5,keyasint"`
		Expected    []Addr   `cbor:"6,keyasint"`
		Leaving     []Addr   `cbor:"9,keyasint"`
		Floating    []Prefix `cbor:"7,keyasint"`
		KnownNAT    Addr     `cbor:"8,keyasint"`
		MTU         uint16   `cbor:"4,keyasint"`
	}

	Secrets struct {
		Send   TunnelSecret    `cbor:"1,keyasint"`
		Others [3]TunnelSecret `cbor:"2,keyasint"`
	}

	Outside struct {
		Opened    []Prefix `cbor:"1,keyasint"`
		Closed    []Prefix `cbor:"2,keyasint"`
		Resolvers []Addr   `cbor:"3,keyasint"`
		Reported  Runs     `cbor:"4,keyasint"`
	}

	Run struct {
		_     struct{} `cbor:",toarray"`
		First Addr
		More  uint32
	}

	Panel struct {
		ID    Version `cbor:"1,keyasint"`
		Seats []Seat  `cbor:"2,keyasint"`
	}

	Seat struct {
		Host HostID   `cbor:"1,keyasint"`
		Addr Endpoint `cbor:"2,keyasint"`
		Off  bool     `cbor:"3,keyasint"`
	}

	Endpoint struct {
		Addr Addr   `cbor:"1,keyasint"`
		Port uint16 `cbor:"2,keyasint"`
	}

	LedgerHost struct {
		ID          HostID        `cbor:"1,keyasint"`
		Rack        string        `cbor:"2,keyasint"`
		Zone        string        `cbor:"840,keyasint"`
		Tunnel      Endpoint      `cbor:"3,keyasint"`
		Expected    Addr          `cbor:"730,keyasint"`
		NAT         Addr          `cbor:"380,keyasint"`
		NATRestsFor uint32        `cbor:"381,keyasint"`
		NATInDoubt  bool          `cbor:"382,keyasint"`
		NATAwaits   Version       `cbor:"440,keyasint"`
		Sessions    []HostSession `cbor:"4,keyasint"`
		Latest      SessionID     `cbor:"5,keyasint"`
		Token       FilterToken   `cbor:"6,keyasint"`
		Superseded  []FilterToken `cbor:"7,keyasint"`
		Cloned      bool          `cbor:"8,keyasint"`
		Off         bool          `cbor:"9,keyasint"`
		Socket      Endpoint      `cbor:"142,keyasint"`
		ShutDownAt  Endpoint      `cbor:"141,keyasint"`
		Awaited     bool          `cbor:"10,keyasint"`
		RoutedAt    Version       `cbor:"60,keyasint"`
		Others      OtherAddrs    `cbor:"340,keyasint"`
		Misplaced   Addr          `cbor:"370,keyasint"`
	}

	HostSession struct {
		ID       SessionID     `cbor:"1,keyasint"`
		Token    FilterToken   `cbor:"2,keyasint"`
		Lease    time.Duration `cbor:"3,keyasint"`
		Witness  Endpoint      `cbor:"4,keyasint"`
		FencedAt Version       `cbor:"5,keyasint"`
	}

	Start struct {
		_     struct{} `cbor:",toarray"`
		At    Version
		Nonce uint64
	}

	Restoration struct {
		_      struct{} `cbor:",toarray"`
		Backup Version
		At     Version
	}

	VacatedNAT struct {
		Addr Addr   `cbor:"1,keyasint"`
		Host HostID `cbor:"2,keyasint"`
	}

	LeavingNAT struct {
		_    struct{} `cbor:",toarray"`
		Addr Addr
		Host HostID
		At   Version
	}

	Rotation struct {
		Newest    SecretName   `cbor:"1,keyasint"`
		Older     SecretName   `cbor:"2,keyasint"`
		Step      RotationStep `cbor:"3,keyasint"`
		At        Version      `cbor:"4,keyasint"`
		Inherited bool         `cbor:"5,keyasint"`
		Again     bool         `cbor:"6,keyasint"`
	}

	SecretName struct {
		_     struct{} `cbor:",toarray"`
		Epoch Epoch
		Drawn Version
	}

	Window struct {
		Tenant  TenantID  `cbor:"1,keyasint"`
		Floor   Version   `cbor:"2,keyasint"`
		Facts   []Fact    `cbor:"3,keyasint"`
		Pending []Pending `cbor:"4,keyasint"`
		Naming  Naming    `cbor:"5,keyasint"`
	}

	Fact struct {
		Version  Version   `cbor:"1,keyasint"`
		Kind     OpKind    `cbor:"2,keyasint"`
		VM       VMID      `cbor:"3,keyasint"`
		Addr     Addr      `cbor:"4,keyasint"`
		Host     HostID    `cbor:"5,keyasint"`
		Second   HostID    `cbor:"6,keyasint"`
		Floating Addr      `cbor:"7,keyasint"`
		Groups   []GroupID `cbor:"8,keyasint"`
		Group    GroupID   `cbor:"9,keyasint"`
		Rule     Rule      `cbor:"10,keyasint"`
		Expires  Time      `cbor:"11,keyasint"`
	}

	Rule struct {
		Direction Direction `cbor:"1,keyasint"`
		Proto     Proto     `cbor:"2,keyasint"`
		Lo        uint16    `cbor:"3,keyasint"`
		Hi        uint16    `cbor:"4,keyasint"`
		Peer      GroupID   `cbor:"5,keyasint"`
		CIDR      Prefix    `cbor:"6,keyasint"`
	}

	Pending struct {
		Version Version `cbor:"1,keyasint"`
		Effect  Effect  `cbor:"2,keyasint"`
		Edits   int     `cbor:"3,keyasint"`
		FloorAt Version `cbor:"4,keyasint"`
		DateMS  int64   `cbor:"360,keyasint"`
	}

	Effect struct {
		Revokes bool `cbor:"1,keyasint"`
		Grants  bool `cbor:"2,keyasint"`
	}

	Naming struct {
		RenamedAt   Version `cbor:"1,keyasint"`
		GroupsSince Version `cbor:"2,keyasint"`
	}
)
