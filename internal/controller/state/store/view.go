package store

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Fleet holds the operator's records: machines, pools, images and tokens.
type Fleet struct {
	StoredHosts        cow.Map[id.Host, *HostEntry]
	StoredDisks        cow.Sorted[id.Disk, *model.Disk]
	StoredImages       cow.Sorted[string, *model.Image] // by fold.Text(Name)
	RemovedImages      [][32]byte                       // the latest, and replaced whole
	StoredRepository   model.Repository
	StoredCertificate  *model.APICertificate
	StoredLimits       vm.Limits           // those that the operator has set
	StoredControllers  []*model.Controller // by Node, and replaced whole
	ControllersChanged id.Version
	Addresses          Addresses
	Network            model.Network
	StoredTokens       cow.Map[model.TokenID, *model.Token]
	Retired            cow.Map[id.Tenant, []SecretMark] // only appended to

	Loading bool // see UpdateHost

	// The rest is indexes.
	HostNames       cow.Sorted[string, id.Host]
	OpenHosts       OpenHosts
	StoredZones     cow.Sorted[string, int] // how many hosts each has
	StoredSlowHosts cow.Map[id.Host, struct{}]
	hostsInPools    cow.Map[id.Host, bool]
	Staged          cow.Sorted[id.Disk, *model.Disk]
	copies          cow.Map[id.Disk, id.Disk] // the staged disk that is filled from each
	left            cow.Set[leftDisk]
	awaitedNotes    cow.Set[awaitedNote]
	SnapshotReaders cow.Map[id.Snapshot, int] // how many disks are still to be made of each
	TokenHashes     cow.Map[[32]byte, *model.Token]
	tokensOf        cow.Map[id.Tenant, cow.Sorted[model.TokenID, *model.Token]]
	Expiring        cow.Map[model.TokenID, *model.Token]
	descents        cow.Set[descent]
	TokensToReview  cow.Sorted[model.TokenID, *model.Token] // those that are suspended, or whose maker is unknown
	suspendedTokens int
}

// View reads everything that the cluster has agreed on. It has no method that writes.
type View struct {
	Fleet
	tenancy
	// StoredLedger has what joins the two: each tenant's window, and the sessions of the hosts that must acknowledge it.
	StoredLedger *rollout.Ledger

	StoredClock   model.Clock
	Issued        model.Counters
	StoredResults fingerprint.Sum
	Loaded        id.Version // of the snapshot that it came from, if any
	// answered is the index of receipts. Frozen copies share it with the applier, and so see later keys too.
	answered *receipt.KeyIndex `cow:"live"`
}

// Ledger returns the windows, sessions and floors. Callers only read it.
func (s *View) Ledger() *rollout.Ledger { return s.StoredLedger }

// tenancy holds the tenants and their records.
type tenancy struct {
	StoredTenants cow.Map[id.Tenant, *TenantEntry]
	Floating      cow.Map[policy.Addr, *model.Floating]
	Followers     cow.Map[id.Tenant, []id.Version]    // see Enforced; only appended to and cut from the front
	Awaited       cow.Map[id.Tenant, []model.Awaited] // in order; only appended to, or replaced
	Operations    operations
	Snapshots     diskSnapshots

	// The rest is indexes.
	TenantNames cow.Sorted[string, id.Tenant]
	// vmOwners and groupOwners have the tenant of each id. holders has the VM for each own or floating address and its tenant.
	vmOwners, groupOwners, holders cow.Tree
	vmCount, groupCount            int

	ImageUses      cow.Map[string, int]
	Seconded       cow.Set[TenantVM] // the VMs whose Second is not zero
	Spreads        SpreadGroups
	PowerSweeps    cow.Sorted[id.Tenant, *model.PowerSweep]
	ExpiringGroups cow.Set[ExpiringGroup]
	blocksBySet    cow.Set[blockInSet]
	GroupAgenda    Agenda[ExpiringGroup]
	// BlockAgenda has the blocks that end at a time, and DatedBlocks has those that end at a date, by that date.
	BlockAgenda, DatedBlocks Agenda[*model.Block]
	OwingBlocks              cow.Set[owingBlock]
	RuleCount                int
	troubles                 troubles
}
