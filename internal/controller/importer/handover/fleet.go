package handover

import "time"

// The operator's settings and hosts, and the disks on those.
type (
	Counters struct {
		_       struct{} `cbor:",toarray"`
		Tenants uint64
		Groups  uint64
		VMs     uint64
		Hosts   uint64
		Tokens  uint64
	}

	Pool struct {
		Prefix   Prefix    `cbor:"1,keyasint"`
		Added    Version   `cbor:"2,keyasint"`
		Issued   int       `cbor:"3,keyasint"`
		Floating bool      `cbor:"4,keyasint"`
		Released []Release `cbor:"5,keyasint"`
	}

	Prefix struct {
		Addr Addr  `cbor:"1,keyasint"`
		Bits uint8 `cbor:"2,keyasint"`
	}

	Release struct {
		Addr    Addr     `cbor:"1,keyasint"`
		Tenant  TenantID `cbor:"2,keyasint"`
		Version Version  `cbor:"3,keyasint"`
		At      Time     `cbor:"370,keyasint"`
		NAT     bool     `cbor:"510,keyasint"`
		Host    HostID   `cbor:"511,keyasint"`
		Doubted bool     `cbor:"580,keyasint"`
	}

	Image struct {
		Name    string   `cbor:"1,keyasint"`
		URL     string   `cbor:"2,keyasint"`
		SHA256  [32]byte `cbor:"3,keyasint"`
		DiskMiB int      `cbor:"4,keyasint"`
		FileMiB int      `cbor:"5,keyasint"`
	}

	Repository struct {
		Repository HostsRepository `cbor:"1,keyasint"`
		Marked     bool            `cbor:"2,keyasint"`
		Marker     HostID          `cbor:"3,keyasint"`
		Shared     bool            `cbor:"4,keyasint"`
		Missed     bool            `cbor:"5,keyasint"`
	}

	HostsRepository struct {
		Location Location `cbor:"1,keyasint"`
		Mark     uint64   `cbor:"2,keyasint"`
		Version  Version  `cbor:"3,keyasint"`
	}

	Location struct {
		Address   string `cbor:"1,keyasint"`
		Region    string `cbor:"2,keyasint"`
		AccessKey string `cbor:"3,keyasint"`
		SecretKey Secret `cbor:"4,keyasint"`
	}

	Limits struct {
		Bandwidth Bandwidth `cbor:"1,keyasint"`
		DiskIOPS  uint32    `cbor:"2,keyasint"`
		DiskMiB   uint32    `cbor:"3,keyasint"`
	}

	Controller struct {
		Node      uint64   `cbor:"1,keyasint"`
		Name      string   `cbor:"2,keyasint"`
		APIAddr   string   `cbor:"3,keyasint"`
		HostsAddr string   `cbor:"4,keyasint"`
		PeerAddr  string   `cbor:"5,keyasint"`
		Key       [32]byte `cbor:"6,keyasint"`
		Bound     []Addr   `cbor:"50,keyasint"`
		Zone      string   `cbor:"840,keyasint"`
	}

	Awaited struct {
		_       struct{} `cbor:",toarray"`
		Version Version
		Tenants []TenantID
	}

	FormerPool struct {
		_       struct{} `cbor:",toarray"`
		Prefix  Prefix
		Added   Version
		Removed Version
	}

	Network struct {
		Networks        []OutsideNetwork `cbor:"1,keyasint"`
		Resolvers       []ReportedAddr   `cbor:"2,keyasint"`
		FormerNetworks  []FormerNetwork  `cbor:"3,keyasint"`
		FormerResolvers []FormerAddr     `cbor:"4,keyasint"`
		FloatingRest    *time.Duration   `cbor:"5,keyasint"`
		Unpooled        []Release        `cbor:"6,keyasint"`
		OfVMs           []RestingRange   `cbor:"510,keyasint"`
		Restored        Time             `cbor:"511,keyasint"`
		PoolsAfter      Version          `cbor:"583,keyasint"`
		Doubts          bool             `cbor:"580,keyasint"`
		Counted         RestClock        `cbor:"582,keyasint"`
		Public          []OutsideNetwork `cbor:"440,keyasint"`
		FormerPublic    []FormerNetwork  `cbor:"441,keyasint"`
		Reported        []ReportedAddr   `cbor:"512,keyasint"`
		FormerReported  []FormerAddr     `cbor:"513,keyasint"`
		DefaultBlocks   []DefaultBlock   `cbor:"465,keyasint"`
	}

	OutsideNetwork struct {
		Prefix      Prefix  `cbor:"1,keyasint"`
		Open        bool    `cbor:"2,keyasint"`
		Since       Version `cbor:"3,keyasint"`
		Suspended   bool    `cbor:"4,keyasint"`
		ClosesPools bool    `cbor:"510,keyasint"`
	}

	ReportedAddr struct {
		Addr  Addr    `cbor:"1,keyasint"`
		Since Version `cbor:"2,keyasint"`
	}

	FormerNetwork struct {
		Item  OutsideNetwork `cbor:"1,keyasint"`
		Until Version        `cbor:"2,keyasint"`
	}

	FormerAddr struct {
		Item  ReportedAddr `cbor:"1,keyasint"`
		Until Version      `cbor:"2,keyasint"`
	}

	RestingRange struct {
		_     struct{} `cbor:",toarray"`
		First Addr
		Last  Addr
		At    Time
	}

	RestClock struct {
		At     Time          `cbor:"1,keyasint"`
		Steady SteadyReading `cbor:"2,keyasint"`
		Leap   Time          `cbor:"3,keyasint"`
	}

	SteadyReading struct {
		Clock SteadyClock `cbor:"1,keyasint"`
		MS    int64       `cbor:"2,keyasint"`
	}

	DefaultBlock struct {
		Flows       Flows  `cbor:"1,keyasint"`
		Description string `cbor:"2,keyasint"`
	}

	Flows struct {
		Direction Direction `cbor:"1,keyasint"`
		Proto     Proto     `cbor:"2,keyasint"`
		Lo        uint16    `cbor:"3,keyasint"`
		Hi        uint16    `cbor:"4,keyasint"`
		CIDR      Prefix    `cbor:"6,keyasint"`
	}

	KeyDate struct {
		_       struct{} `cbor:",toarray"`
		Version Version
		At      Time
	}

	Host struct {
		ID              HostID     `cbor:"1,keyasint"`
		Name            string     `cbor:"2,keyasint"`
		Rack            string     `cbor:"3,keyasint"`
		Zone            string     `cbor:"840,keyasint"`
		Enrolled        Time       `cbor:"4,keyasint"`
		Capacity        Size       `cbor:"5,keyasint"`
		Key             [32]byte   `cbor:"6,keyasint"`
		Cordoned        bool       `cbor:"7,keyasint"`
		Maintenance     bool       `cbor:"190,keyasint"`
		Revoked         bool       `cbor:"8,keyasint"`
		Suspended       bool       `cbor:"730,keyasint"`
		CertificateEnds Time       `cbor:"731,keyasint"`
		FormerKeys      [][32]byte `cbor:"191,keyasint"`
		Reassigned      Version    `cbor:"9,keyasint"`
		JoinsFrom       Endpoint   `cbor:"510,keyasint"`
		Exposed         []Addr     `cbor:"370,keyasint"`
		Sheltered       []Addr     `cbor:"511,keyasint"`
		Resolvers       []Addr     `cbor:"371,keyasint"`
		Unreported      bool       `cbor:"590,keyasint"`
		Faults          []string   `cbor:"380,keyasint"`
		Live            bool       `cbor:"10,keyasint"`
		Release         string     `cbor:"11,keyasint"`
		CutOff          bool       `cbor:"12,keyasint"`
		Slow            Slowness   `cbor:"841,keyasint"`
		UnboundAt       Version    `cbor:"60,keyasint"`
		DetachedAt      Version    `cbor:"580,keyasint"`
		FloatingAt      Version    `cbor:"582,keyasint"`
		Darkening       []Version  `cbor:"62,keyasint"`
		Maintenances    []Version  `cbor:"69,keyasint"`
		Drained         []VMID     `cbor:"61,keyasint"`
		Kind            Kind       `cbor:"73,keyasint"`
		Store           Store      `cbor:"74,keyasint"`
		Discards        []Discard  `cbor:"70,keyasint"`
		Kept            int        `cbor:"71,keyasint"`
		Heard           Sent       `cbor:"72,keyasint"`
	}

	Size struct {
		CPUs      int `cbor:"1,keyasint"`
		MemoryMiB int `cbor:"2,keyasint"`
	}

	Slowness struct {
		Since Time          `cbor:"1,keyasint"`
		Delay time.Duration `cbor:"2,keyasint"`
	}

	Store struct {
		ID         StoreID          `cbor:"1,keyasint"`
		Generation Generation       `cbor:"2,keyasint"`
		Adopt      Adoption         `cbor:"3,keyasint"`
		HoldsMiB   int              `cbor:"4,keyasint"`
		Problem    string           `cbor:"5,keyasint"`
		Lost       bool             `cbor:"6,keyasint"`
		OfferMiB   int              `cbor:"7,keyasint"`
		Overcommit bool             `cbor:"8,keyasint"`
		Census     Version          `cbor:"9,keyasint"`
		Repository RepositoryStatus `cbor:"420,keyasint"`
	}

	RepositoryStatus struct {
		Version  Version `cbor:"1,keyasint"`
		Problem  string  `cbor:"2,keyasint"`
		ReadOnly bool    `cbor:"3,keyasint"`
	}

	Discard struct {
		VM       VMID     `cbor:"1,keyasint"`
		Instance Instance `cbor:"2,keyasint"`
		LastBoot uint32   `cbor:"130,keyasint"`
	}

	Instance struct {
		Tenant TenantID `cbor:"1,keyasint"`
		Serial uint64   `cbor:"2,keyasint"`
	}

	Sent struct {
		Session SessionID `cbor:"1,keyasint"`
		At      int64     `cbor:"2,keyasint"`
	}

	Disk struct {
		ID            DiskID     `cbor:"1,keyasint"`
		Host          HostID     `cbor:"2,keyasint"`
		Tenant        TenantID   `cbor:"3,keyasint"`
		VM            VMID       `cbor:"4,keyasint"`
		VMName        string     `cbor:"5,keyasint"`
		State         DiskState  `cbor:"6,keyasint"`
		Created       Time       `cbor:"7,keyasint"`
		Generation    Generation `cbor:"8,keyasint"`
		SizeMiB       int        `cbor:"9,keyasint"`
		BaseMiB       int        `cbor:"10,keyasint"`
		SeenMiB       int        `cbor:"18,keyasint"`
		GrowthFault   string     `cbor:"19,keyasint"`
		Shared        ImageKey   `cbor:"17,keyasint"`
		Fault         string     `cbor:"11,keyasint"`
		Signs         Signs      `cbor:"41,keyasint"`
		Refusal       string     `cbor:"12,keyasint"`
		Inherited     bool       `cbor:"13,keyasint"`
		Discarded     bool       `cbor:"14,keyasint"`
		MayBeOccupied bool       `cbor:"43,keyasint"`
		Stray         bool       `cbor:"15,keyasint"`
		Source        *Source    `cbor:"16,keyasint"`
		Prepared      bool       `cbor:"30,keyasint"`
		Filled        bool       `cbor:"31,keyasint"`
		Handover      DiskID     `cbor:"32,keyasint"`
		Verdict       Verdict    `cbor:"33,keyasint"`
		Reclaimed     bool       `cbor:"34,keyasint"`
		Unproved      bool       `cbor:"35,keyasint"`
		Replaced      bool       `cbor:"36,keyasint"`
		Doubted       bool       `cbor:"37,keyasint"`
		AwaitsCensus  bool       `cbor:"38,keyasint"`
		Succeeds      DiskID     `cbor:"39,keyasint"`
		MissingHeir   DiskID     `cbor:"42,keyasint"`
		StraysHeir    DiskID     `cbor:"44,keyasint"`
		Force         bool       `cbor:"40,keyasint"`
		Snapshot      SnapshotID `cbor:"420,keyasint"`
	}

	Source struct {
		Disk       DiskID     `cbor:"1,keyasint"`
		Host       HostID     `cbor:"2,keyasint"`
		Upload     Upload     `cbor:"3,keyasint"`
		Frozen     bool       `cbor:"4,keyasint"`
		Addr       Endpoint   `cbor:"5,keyasint"`
		Key        [32]byte   `cbor:"6,keyasint"`
		Generation Generation `cbor:"7,keyasint"`
		Guest      Arrival    `cbor:"8,keyasint"`
	}

	Arrival struct {
		Addr Addr      `cbor:"1,keyasint"`
		Size GuestSize `cbor:"2,keyasint"`
	}

	GuestSize struct {
		CPUs     uint32
		MemoryMB uint32
	}

	Verdict struct {
		On   DiskID `cbor:"1,keyasint"`
		Left bool   `cbor:"2,keyasint"`
	}
)
