package state

import (
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// fleet holds the operator's records: machines, pools, images and tokens.
type fleet struct {
	gen cow.Generation // see State

	hosts              cow.Map[id.Host, *host]
	disks              cow.Sorted[id.Disk, *Disk]
	images             cow.Sorted[string, *Image] // by fold.Text(Name)
	removedImages      [][32]byte                 // the latest, and replaced whole
	repository         Repository
	apiCertificate     *APICertificate
	defaultLimits      vm.Limits     // those that the operator has set
	controllers        []*Controller // by Node, and replaced whole
	controllersChanged id.Version
	addresses          addresses
	network            network
	tokens             cow.Map[TokenID, *Token]
	retired            cow.Map[id.Tenant, []secretMark] // only appended to

	loading bool // see updateHost

	// The rest is indexes.
	hostNames       cow.Sorted[string, id.Host]
	openHosts       openHosts
	zones           cow.Sorted[string, int] // how many hosts each has
	slowHosts       cow.Map[id.Host, struct{}]
	hostsInPools    cow.Map[id.Host, bool]
	staged          cow.Sorted[id.Disk, *Disk]
	copies          cow.Map[id.Disk, id.Disk] // the staged disk that is filled from each
	left            cow.Set[leftDisk]
	awaitedNotes    cow.Set[awaitedNote]
	snapshotReaders cow.Map[id.Snapshot, int] // how many disks are still to be made of each
	tokenHashes     cow.Map[[32]byte, *Token]
	tokensOf        cow.Map[id.Tenant, cow.Sorted[TokenID, *Token]]
	expiring        cow.Map[TokenID, *Token]
	descents        cow.Set[descent]
	unreviewed      cow.Sorted[TokenID, *Token] // those that are suspended, or whose maker is unknown
	suspendedTokens int
}
