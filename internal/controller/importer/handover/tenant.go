package handover

import (
	"time"

	"github.com/fxamacker/cbor/v2"
)

// The tenants and what they own.
type (
	Tenant struct {
		ID               TenantID     `cbor:"1,keyasint"`
		Name             string       `cbor:"2,keyasint"`
		Created          Time         `cbor:"3,keyasint"`
		Quotas           Quotas       `cbor:"4,keyasint"`
		DefaultGroup     GroupID      `cbor:"5,keyasint"`
		GroupsVersion    Version      `cbor:"80,keyasint"`
		PolicyVersion    Version      `cbor:"6,keyasint"`
		Quarantines      []Quarantine `cbor:"7,keyasint"`
		Lifted           Version      `cbor:"60,keyasint"`
		ForgottenFailure Version      `cbor:"61,keyasint"`
		PowerSweep       *PowerSweep  `cbor:"442,keyasint"`
	}

	Quotas struct {
		VMs             int  `cbor:"1,keyasint"`
		CPUs            int  `cbor:"2,keyasint"`
		MemoryMiB       int  `cbor:"3,keyasint"`
		Groups          int  `cbor:"4,keyasint"`
		Rules           int  `cbor:"5,keyasint"`
		RulesPerGroup   int  `cbor:"6,keyasint"`
		GroupsPerVM     int  `cbor:"7,keyasint"`
		MembersPerGroup int  `cbor:"8,keyasint"`
		Floating        *int `cbor:"9,keyasint"`
		TextMiB         *int `cbor:"10,keyasint"`
		DiskMiB         *int `cbor:"70,keyasint"`
		Snapshots       *int `cbor:"420,keyasint"`
		SnapshotMiB     *int `cbor:"421,keyasint"`
		Blocks          *int `cbor:"460,keyasint"`
	}

	Quarantine struct {
		ByOperator bool   `cbor:"1,keyasint"`
		Since      Time   `cbor:"2,keyasint"`
		Reason     string `cbor:"3,keyasint"`
		ByRestore  bool   `cbor:"4,keyasint"`
		Suspends   bool   `cbor:"5,keyasint"`
	}

	PowerSweep struct {
		Left    []VMID    `cbor:"1,keyasint"`
		Force   bool      `cbor:"2,keyasint"`
		Deletes bool      `cbor:"4,keyasint"`
		Askers  []Version `cbor:"3,keyasint"`
	}

	DiskSnapshot struct {
		ID      SnapshotID    `cbor:"1,keyasint"`
		Tenant  TenantID      `cbor:"2,keyasint"`
		Name    string        `cbor:"3,keyasint"`
		State   SnapshotState `cbor:"4,keyasint"`
		Created Time          `cbor:"5,keyasint"`
		VM      VMID          `cbor:"6,keyasint"`
		VMName  string        `cbor:"7,keyasint"`
		Groups  []GroupID     `cbor:"8,keyasint"`
		Disk    DiskID        `cbor:"9,keyasint"`
		SizeMiB int           `cbor:"10,keyasint"`
		Series  SnapshotID    `cbor:"11,keyasint"`
		Parent  SnapshotID    `cbor:"12,keyasint"`
		Epoch   Epoch         `cbor:"13,keyasint"`
		Version Version       `cbor:"14,keyasint"`
		Stored  Stored        `cbor:"15,keyasint"`
		Host    HostID        `cbor:"16,keyasint"`
		Problem string        `cbor:"17,keyasint"`
		Signs   Signs         `cbor:"41,keyasint"`
		Suspect bool          `cbor:"18,keyasint"`
		Writing bool          `cbor:"19,keyasint"`
		Damaged Version       `cbor:"20,keyasint"`
	}

	Stored struct {
		Sum           [32]byte `cbor:"1,keyasint"`
		Bytes         int64    `cbor:"2,keyasint"`
		SentBytes     int64    `cbor:"3,keyasint"`
		ParentDamaged bool     `cbor:"4,keyasint"`
		ParentUnread  bool     `cbor:"5,keyasint"`
	}

	Token struct {
		ID           TokenID   `cbor:"1,keyasint"`
		Name         string    `cbor:"2,keyasint"`
		Role         Role      `cbor:"3,keyasint"`
		Tenant       TenantID  `cbor:"4,keyasint"`
		Hash         [32]byte  `cbor:"5,keyasint"`
		Created      Time      `cbor:"6,keyasint"`
		Expires      Time      `cbor:"7,keyasint"`
		Uses         int       `cbor:"8,keyasint"`
		Parent       TokenID   `cbor:"9,keyasint"`
		Scope        Scope     `cbor:"10,keyasint"`
		Independent  bool      `cbor:"11,keyasint"`
		Suspended    bool      `cbor:"12,keyasint"`
		MakerUnknown bool      `cbor:"13,keyasint"`
		Made         Version   `cbor:"510,keyasint"`
		Sessions     []Session `cbor:"480,keyasint"`
		SessionsMade []Version `cbor:"580,keyasint"`
	}

	Scope struct {
		ReadOnly bool      `cbor:"1,keyasint"`
		Groups   []GroupID `cbor:"2,keyasint"`
	}

	Session struct {
		_       struct{} `cbor:",toarray"`
		Link    [32]byte
		Hash    [32]byte
		Expires Time
	}

	Floating struct {
		Addr     Addr     `cbor:"1,keyasint"`
		Tenant   TenantID `cbor:"2,keyasint"`
		Taken    Time     `cbor:"3,keyasint"`
		Attached Version  `cbor:"256,keyasint"`
		Detached Version  `cbor:"257,keyasint"`
		Doubted  bool     `cbor:"580,keyasint"`
		Returns  VMID     `cbor:"581,keyasint"`
	}

	Block struct {
		Flows       Flows         `cbor:"1,keyasint"`
		ByOperator  bool          `cbor:"2,keyasint"`
		Set         RuleSetID     `cbor:"3,keyasint"`
		Tenant      TenantID      `cbor:"4,keyasint"`
		Description string        `cbor:"5,keyasint"`
		Since       Time          `cbor:"6,keyasint"`
		Added       Version       `cbor:"7,keyasint"`
		Expires     Time          `cbor:"8,keyasint"`
		TimedAt     Time          `cbor:"9,keyasint"`
		Timed       Version       `cbor:"10,keyasint"`
		Grace       time.Duration `cbor:"11,keyasint"`
		Owed        OwedLife      `cbor:"12,keyasint"`
		Extends     FormerTerms   `cbor:"13,keyasint"`
	}

	OwedLife struct {
		Life  time.Duration `cbor:"1,keyasint"`
		Asked Version       `cbor:"2,keyasint"`
	}

	FormerTerms struct {
		First   Version       `cbor:"1,keyasint"`
		Last    Version       `cbor:"3,keyasint"`
		Longest time.Duration `cbor:"2,keyasint"`
		End     Time          `cbor:"4,keyasint"`
	}

	Group struct {
		ID               GroupID           `cbor:"1,keyasint"`
		Tenant           TenantID          `cbor:"2,keyasint"`
		Name             string            `cbor:"3,keyasint"`
		Description      string            `cbor:"4,keyasint"`
		Created          Time              `cbor:"5,keyasint"`
		Version          Version           `cbor:"6,keyasint"`
		Rules            []Rule            `cbor:"7,keyasint"`
		RuleDescriptions []RuleDescription `cbor:"1000,keyasint"`
		Sets             []RuleSetID       `cbor:"1001,keyasint"`
		Holders          []Holders         `cbor:"1002,keyasint"`
		Deadlines        []Deadline        `cbor:"1003,keyasint"`
		Dated            Version           `cbor:"1004,keyasint"`
	}

	RuleDescription struct {
		Rule Rule
		Text string
	}

	Deadline struct {
		Rule    Rule    `cbor:"1,keyasint"`
		Set     Holders `cbor:"2,keyasint"`
		Expires Time    `cbor:"3,keyasint"`
	}

	VM struct {
		ID           VMID              `cbor:"1,keyasint"`
		Tenant       TenantID          `cbor:"2,keyasint"`
		Name         string            `cbor:"3,keyasint"`
		Created      Time              `cbor:"4,keyasint"`
		Version      Version           `cbor:"5,keyasint"`
		Addr         Addr              `cbor:"6,keyasint"`
		Host         HostID            `cbor:"7,keyasint"`
		Groups       []GroupID         `cbor:"8,keyasint"`
		Size         Size              `cbor:"9,keyasint"`
		Labels       map[string]string `cbor:"10,keyasint"`
		Image        string            `cbor:"11,keyasint"`
		SSHKeys      []string          `cbor:"12,keyasint"`
		UserData     string            `cbor:"13,keyasint"`
		Stopped      bool              `cbor:"14,keyasint"`
		Suspended    bool              `cbor:"440,keyasint"`
		Boot         uint32            `cbor:"15,keyasint"`
		Force        bool              `cbor:"61,keyasint"`
		Resumes      bool              `cbor:"62,keyasint"`
		LastOff      bool              `cbor:"540,keyasint"`
		Held         Size              `cbor:"63,keyasint"`
		Placed       Version           `cbor:"16,keyasint"`
		Pinned       bool              `cbor:"17,keyasint"`
		HasRun       bool              `cbor:"18,keyasint"`
		Zone         string            `cbor:"840,keyasint"`
		Spread       Spread            `cbor:"841,keyasint"`
		Reported     Phase             `cbor:"19,keyasint"`
		Reason       string            `cbor:"20,keyasint"`
		Signs        Signs             `cbor:"545,keyasint"`
		Floating     Addr              `cbor:"21,keyasint"`
		Quarantines  []Quarantine      `cbor:"22,keyasint"`
		Disk         DiskID            `cbor:"74,keyasint"`
		NextDisk     DiskID            `cbor:"75,keyasint"`
		Transfer     Transfer          `cbor:"77,keyasint"`
		Second       SecondHost        `cbor:"90,keyasint"`
		FormerDisks  []DiskID          `cbor:"78,keyasint"`
		Snapshot     SnapshotID        `cbor:"420,keyasint"`
		DiskMiB      int               `cbor:"76,keyasint"`
		Serial       uint64            `cbor:"70,keyasint"`
		Restored     bool              `cbor:"72,keyasint"`
		Unclaimed    bool              `cbor:"71,keyasint"`
		DiskRestored bool              `cbor:"500,keyasint"`
		LastCrash    uint32            `cbor:"501,keyasint"`
		Limits       Limits            `cbor:"520,keyasint"`
		Rescue       *Rescue           `cbor:"410,keyasint"`
		Console      *ConsoleSession   `cbor:"411,keyasint"`
		Heard        Sent              `cbor:"73,keyasint"`
		Asked        Asked             `cbor:"60,keyasint"`
	}

	Spread struct {
		Group     string `cbor:"1,keyasint"`
		OverZones bool   `cbor:"2,keyasint"`
	}

	Transfer struct {
		Step     TransferStep `cbor:"1,keyasint"`
		To       HostID       `cbor:"2,keyasint"`
		Force    bool         `cbor:"3,keyasint"`
		Pin      bool         `cbor:"4,keyasint"`
		Live     bool         `cbor:"5,keyasint"`
		Boot     uint32       `cbor:"6,keyasint"`
		Recalled string       `cbor:"7,keyasint"`
		Started  bool         `cbor:"8,keyasint"`
	}

	SecondHost struct {
		Host   HostID  `cbor:"1,keyasint"`
		Since  Version `cbor:"2,keyasint"`
		Former bool    `cbor:"3,keyasint"`
	}

	Rescue struct {
		ID           RescueID `cbor:"1,keyasint"`
		Image        string   `cbor:"2,keyasint"`
		SSHKeys      []string `cbor:"3,keyasint"`
		UserData     string   `cbor:"4,keyasint"`
		AttachAtBoot bool     `cbor:"5,keyasint"`
		SizeMiB      int      `cbor:"6,keyasint"`
		BaseMiB      int      `cbor:"7,keyasint"`
		Shared       ImageKey `cbor:"8,keyasint"`
		Refusal      string   `cbor:"9,keyasint"`
	}

	ConsoleSession struct {
		Opened Version      `cbor:"1,keyasint"`
		Relay  ConsoleRelay `cbor:"2,keyasint"`
	}

	ConsoleRelay struct {
		Controller string `cbor:"1,keyasint"`
		Run        uint64 `cbor:"2,keyasint"`
		Attempt    uint64 `cbor:"3,keyasint"`
	}

	Asked struct {
		First   Version
		Last    Version
		Between cbor.ByteString
	}
)
