// Package rollout decides when a change is in force. It does no I/O and reads no clock.
//
// The Ledger is replicated: tenants' windows, hosts' sessions and the panel of
// witnesses. Every replica has a Tracker, which hears what hosts acknowledge. The
// leader's Planner turns that into Commands, which move floors and confirm changes.
// Package lease decides when a host need no longer be waited for.
package rollout

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/flat"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// Ledger is the replicated part of rollout. Its behaviour depends only on the calls made to it.
type Ledger struct {
	epoch   id.Epoch
	secret  [32]byte
	version id.Version
	// held is set from a restore or an upgrade until no host can still enforce what came before it.
	held bool
	// onlyUpgrading says that the hold is an upgrade's, and that any restore was over before it.
	onlyUpgrading bool
	// restorations is only appended to.
	restorations []restoration
	// revision is behind the current one from an import until the upgrade is finished. The state's snapshot holds it.
	revision revision.Number

	starts Starts
	// reloadAt is zero, or a version before which no host's tables are trusted.
	reloadAt id.Version

	network   policy.Network
	networkAt id.Version
	rotation  rotation
	// panel is the newest panel. Hosts may still know previous until the fleet's floor reaches panel.ID.
	panel, previous Panel
	// former are the panels from before a restore or an upgrade that may still vouch for old sessions. It is never modified in place.
	former []Panel
	// vacated and leaving are oldest first, and are never modified in place.
	vacated []vacatedNAT
	leaving []leavingNAT

	// A frozen ledger has published in place of working. So a method that readers may call must reach hosts and windows
	// through Host, Hosts, Table and the like. One that does not panics, and gives no wrong answer.
	frozen    bool
	published published
	*working
}

// working is what the ledger changes in place.
type working struct {
	hosts   map[id.Host]*Host
	windows flat.Map[id.Tenant, *window] // id.Fleet's is always there

	// Derived, and local to this replica.
	unpublished unpublished
	slots       []*Host // nil where a host was removed
	rolling     map[id.Tenant]struct{}
	dateMS      int64 // of the present command
	events      Events
	scoper      scoper
	prefetcher  prefetcher
	listed      []slot
	crossings   []crossing
	drafted     localDraft
}

// Writer is the right to change a ledger. A Ledger itself exports only what reads.
type Writer struct{ *ledger }

// ledger names the Writer's field, so that no other package can make a Writer of a Ledger.
type ledger = Ledger

// Ledger returns the ledger for reading. It shows each later change.
func (l Writer) Ledger() *Ledger { return l.ledger }

// NewLedger returns the ledger of a cluster that has applied no command.
func NewLedger() Writer {
	l := &Ledger{revision: revision.Current, working: &working{
		hosts:   map[id.Host]*Host{},
		rolling: map[id.Tenant]struct{}{},
	}}
	l.addWindow(newWindow(id.Fleet))
	return Writer{l}
}

// Begin starts the first epoch. Hosts' keys derive from the secret.
func (l Writer) Begin(epoch id.Epoch, secret [32]byte, at revision.Number) {
	l.epoch, l.secret, l.revision = epoch, secret, at
	l.deriveSecrets()
}

// Next starts a command, and returns its version.
func (l Writer) Next() id.Version {
	l.version++
	l.events.Clear()
	return l.version
}

// Date gives the present command's time of day, in Unix milliseconds.
func (l Writer) Date(ms int64) { l.dateMS = ms }

// Epoch names the present history of versions.
func (l *Ledger) Epoch() id.Epoch { return l.epoch }

// Version is that of the latest command.
func (l *Ledger) Version() id.Version { return l.version }

// Secret is what hosts' keys derive from.
func (l *Ledger) Secret() [32]byte { return l.secret }

// Held reports whether a restore or an upgrade still keeps changes from being confirmed and addresses from being handed out.
func (l *Ledger) Held() bool { return l.held }

// Events returns what the latest command did. It is valid until the next.
func (l *Ledger) Events() *Events { return &l.events }

// Network returns what all hosts are told of the network, and the version that last changed it.
func (l *Ledger) Network() (policy.Network, id.Version) { return l.network, l.networkAt }

// SetPools replaces the pools. A new pool takes its addresses away from the
// outside, so none may be handed out until this version of id.Fleet is enforced.
func (l Writer) SetPools(pools []policy.Prefix) {
	l.network.Pools = slices.Clone(pools)
	l.changeNetwork()
}

// SetOutside replaces what rules can reach beyond the pools. The ledger keeps its lists.
func (l Writer) SetOutside(outside policy.Outside) {
	l.network.Outside = outside
	l.changeNetwork()
}

// SetMTU replaces that of the network between hosts.
func (l Writer) SetMTU(mtu uint16) {
	l.network.MTU = mtu
	l.changeNetwork()
}

// changeNetwork has every host told of the network, and acknowledge it.
func (l *Ledger) changeNetwork() {
	l.networkAt = l.version
	l.fleetBarrier()
}

// SetControllers replaces the controllers' addresses, which no VM may reach.
func (l Writer) SetControllers(addrs []policy.Addr) {
	l.network.Controllers, l.networkAt = slices.Clone(addrs), l.version
	l.events.Fleet = true
}

// AwaitNetwork makes this version of id.Fleet one that is enforced only once every host has the network as it now is.
func (l Writer) AwaitNetwork() { l.fleetBarrier() }

// fleetBarrier makes this version one that every host must acknowledge.
func (l *Ledger) fleetBarrier() {
	w := l.edit(id.Fleet)
	if n := len(w.pending); n > 0 && w.pending[n-1].Version == l.version {
		return
	}
	w.addPending(pending{Version: l.version, DateMS: l.dateMS, Effect: policy.Effect{Revokes: true}, scope: &scope{all: true}})
	l.wake(w, &w.pending[len(w.pending)-1])
	l.rolling[id.Fleet] = struct{}{}
}

// Tenants lists the tenants that have facts, in order.
func (l *Ledger) Tenants() []id.Tenant {
	var tenants []id.Tenant
	if l.frozen {
		tenants = slices.AppendSeq(slices.Collect(l.published.settled.Keys()), l.Rolling())
	} else {
		tenants = slices.Collect(l.windows.Keys)
	}
	slices.Sort(tenants)
	return slices.DeleteFunc(slices.Compact(tenants), func(t id.Tenant) bool { return t == id.Fleet })
}
