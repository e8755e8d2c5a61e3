package store

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// fleet holds the operator's records: machines, pools, images and tokens.
type fleet struct {
	hosts   cow.Map[id.Host, *HostEntry]
	disks   cow.Sorted[id.Disk, *model.Disk]
	images  cow.Sorted[string, *model.Image] // by fold.Text(Name)
	tokens  cow.Map[model.TokenID, *model.Token]
	retired cow.Map[id.Tenant, []SecretMark] // only appended to

	// The rest is indexes.
	hostNames       cow.Sorted[string, id.Host]
	openHosts       OpenHosts
	zones           cow.Sorted[string, int] // how many hosts each has
	slowHosts       cow.Map[id.Host, struct{}]
	missedHosts     int
	hostsInPools    cow.Map[id.Host, bool]
	staged          cow.Sorted[id.Disk, *model.Disk]
	copies          cow.Map[id.Disk, id.Disk] // the staged disk that is filled from each
	left            cow.Set[leftDisk]
	awaitedNotes    cow.Set[awaitedNote]
	snapshotReaders cow.Map[id.Snapshot, int] // how many disks are still to be made of each
	tokenHashes     cow.Map[[32]byte, *model.Token]
	ownedTokens     cow.Set[ownedToken]
	expiring        cow.Map[model.TokenID, *model.Token]
	descents        cow.Set[descent]
	unreviewed      cow.Sorted[model.TokenID, *model.Token] // those that are suspended, or whose maker is unknown
	suspendedTokens int
}

// View reads everything that the cluster has agreed on. It has no method that writes.
type View struct {
	fleet
	tenancy
	// ledger has what joins the two: each tenant's window, and the sessions of the hosts that must acknowledge it.
	ledger   *rollout.Ledger
	settings model.Settings

	results fingerprint.Sum
	loaded  id.Version // of the snapshot that it came from, if any
	// answered is the index of receipts. Frozen copies share it with the applier, and so see later keys too.
	answered *receipt.KeyIndex `cow:"live"`
}

// Ledger returns the windows, sessions and floors.
func (s *View) Ledger() *rollout.Ledger { return s.ledger }

// tenancy holds the tenants and their records.
type tenancy struct {
	tenants    cow.Map[id.Tenant, *TenantEntry]
	floating   cow.Map[policy.Addr, *model.Floating]
	followers  cow.Map[id.Tenant, []id.Version]    // see Enforced; only appended to and cut from the front
	awaited    cow.Map[id.Tenant, []model.Awaited] // in order; only appended to, or replaced
	operations operations
	snapshots  diskSnapshots
	lists      addressLists
	domains    domains
	schedules  schedules
	signIns    signIns

	// The rest is indexes.
	tenantNames cow.Sorted[string, id.Tenant]
	// vmOwners and groupOwners have the tenant of each id. holders has the VM for each pool or floating address and its tenant,
	// and ranged for each tenant and address in its ranges.
	vmOwners, groupOwners, holders, ranged cow.Tree
	rangedCount                            int
	vmCount, groupCount                    int

	imageUses      cow.Map[string, int]
	seconded       cow.Set[tenantVM] // the VMs whose Second is not zero
	spreads        SpreadGroups
	powerSweeps    cow.Sorted[id.Tenant, *model.PowerSweep]
	expiringGroups cow.Set[ExpiringGroup]
	blocksBySet    cow.Set[blockInSet]
	groupAgenda    Agenda[ExpiringGroup]
	vmAgenda       Agenda[ExpiringVM]
	vmEnds         cow.Set[vmEnd]
	// blockAgenda has the blocks that end at a time, and DatedBlocks has those that end at a date, by that date.
	blockAgenda, datedBlocks Agenda[*model.Block]
	owingBlocks              cow.Set[owingBlock]
	ruleCount                int
	troubles                 troubles
}
