package rollout

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/flat"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// WindowCap is how many edits a tenant may have unconfirmed before its grants are refused.
// It is over ten times what the busiest tenant makes at peak while a dead host is waited out.
const WindowCap = 200_000

// window is one tenant's facts from its floor on, and its unconfirmed changes.
type window struct {
	tenant id.Tenant
	table  *policy.Table
	// pending is in the order of versions. Those that the floor has reached come first.
	pending []pending
	// published is how many of pending a frozen ledger or a snapshot may be reading.
	published int
	edits     int // the sum of pending's Edits
	// A snapshot may be reading table, unless snapshots is as high as the ledger's.
	snapshots uint64
	naming    Naming

	// Frozen ledgers share these two, so they are only appended to, or replaced.
	unconfirmed []id.Version // the versions of pending
	facts       []byte       // what table.Encode once wrote, and the edits since
	encoded     int          // the length of the first part
	stale       bool         // it has changed since it was last published

	// members are the slots of the hosts that have a VM of the tenant at any version of the window.
	// Frozen ledgers share them too.
	members       []slot
	membersShared bool
	// before is the latest of the members' entries in Host.before.
	before id.Version
	holds  flat.Map[uint32, hold] // by slot
	groups flat.Map[id.Group, *group]
}

type hold struct {
	index int32 // in members
	forms int32 // forms of VMs in the window that are on this host
}

// pending is a change that is not yet confirmed.
type pending struct {
	Version id.Version    `cbor:"1,keyasint"`
	Effect  policy.Effect `cbor:"2,keyasint"`
	Edits   int           `cbor:"3,keyasint,omitempty"`
	// FloorAt is the version of the command that moved the floor past this one, or zero.
	// A grant is confirmed once the tenant's hosts have acknowledged it.
	FloorAt id.Version `cbor:"4,keyasint,omitempty"`
	// DateMS is the Unix time of its command, or zero. It is only shown, and no wait rests on it.
	DateMS int64 `cbor:"360,keyasint,omitempty"`
	scope  *scope
}

func newWindow(t id.Tenant, table *policy.Table) *window {
	return &window{tenant: t, table: table}
}

// reached is how many of the pending changes the floor has reached.
func (w *window) reached() int {
	n, _ := slices.BinarySearchFunc(w.pending, w.table.Floor()+1, byVersion)
	return n
}

func byVersion(p pending, v id.Version) int { return cmp.Compare(p.Version, v) }

func (w *frozenWindow) find(v id.Version) *pending {
	if i, ok := slices.BinarySearchFunc(w.pending, v, byVersion); ok {
		return &w.pending[i]
	}
	return nil
}

// hold counts one more, or one fewer, form of a VM on the host.
func (l *Ledger) hold(w *window, h *Host, delta int) {
	l.republishWindow(w)
	held := w.holds.At(uint32(h.slot))
	was := held.forms
	held.forms += int32(delta)
	switch {
	case was == 0:
		held.index = int32(len(w.members))
		w.members = append(w.members, h.slot)
		l.setTenant(h, w.tenant, true)
	case held.forms == 0:
		last := w.members[len(w.members)-1]
		w.ownMembers()
		w.members[held.index] = last
		w.holds.Find(uint32(last)).index = held.index
		w.members = w.members[:len(w.members)-1]
		w.holds.Remove(uint32(h.slot))
		l.setTenant(h, w.tenant, false)
	}
}

// Change makes a tenant's edits at the present version. Every host that they name must exist.
func (l Writer) Change(t id.Tenant, ops []policy.Op) {
	if len(ops) == 0 {
		return
	}
	w := l.windows.Get(t)
	if w == nil {
		w = newWindow(t, policy.NewTable())
		w.snapshots, *l.windows.At(t) = l.snapshots, w
		l.noteRename(w) // A host may have names from an earlier window.
	}
	l.own(w)
	effect := w.table.Effect(ops)
	l.scoper.begin(len(l.slots), len(w.members)*3/4)
	for i := range ops {
		op := &ops[i]
		l.concern(w, op)
		w.table.Apply(l.version, op)
		if op.Kind == policy.Renamed {
			l.noteRename(w)
		}
		if op.Kind == policy.PutVM {
			l.countForm(w, &op.VM, +1)
			for host := range op.VM.Hosts {
				if h := l.hosts[host]; w.holds.Get(uint32(h.slot)).forms == 1 {
					i, _ := slices.BinarySearch(h.tenants, t)
					h.before[i], w.before = l.version-1, l.version-1
				}
			}
		}
	}
	w.addPending(pending{Version: l.version, DateMS: l.dateMS, Effect: effect, Edits: policy.Edits(ops), scope: l.scoper.end()})
	w.edits += policy.Edits(ops)
	w.appendFacts(l.version, ops)
	l.rolling[t] = w
	// With no revocation in the way, the floor moves with a grant. That ends no binding.
	l.raise(w, 0)
	l.wake(w, &w.pending[len(w.pending)-1])
	common, local := l.split(w, ops)
	l.events.Edits = append(l.events.Edits, Edit{Tenant: t, Ops: common, Local: local, Version: l.version, Floor: w.table.Floor()})
}

// open makes this version a grant with no edits, for what lets a tenant's packets pass and is not among its facts.
func (l *Ledger) open(w *window) {
	l.own(w)
	w.addPending(pending{Version: l.version, DateMS: l.dateMS, Effect: policy.Effect{Grants: true}, scope: &scope{all: true}})
	l.rolling[w.tenant] = w
	l.raise(w, 0)
	l.wake(w, &w.pending[len(w.pending)-1])
	l.announceFloor(w, false)
}

// raise moves the floor over grants, and over revocations up to cleared.
// It returns the addresses that this frees.
func (l *Ledger) raise(w *window, cleared id.Version) (freed []policy.Addr) {
	floor := w.table.Floor()
	for i := w.reached(); i < len(w.pending) && !l.held; i++ {
		if p := &w.pending[i]; p.Effect.Revokes && p.Version > cleared {
			break
		}
		w.ownPending(i)
		w.pending[i].FloorAt, floor = l.version, w.pending[i].Version
	}
	w.table.Advance(floor, func(vm *policy.VM) {
		l.countForm(w, vm, -1)
		freed = append(freed, vm.Addr)
	})
	freed = slices.DeleteFunc(freed, w.table.Bound)
	slices.Sort(freed)
	return slices.Compact(freed)
}

// advance applies one tenant's part of a Command.
func (l *Ledger) advance(a Advance, out *Outcome) {
	w := l.rolling[a.Tenant]
	if w == nil || l.held {
		return
	}
	l.own(w)
	before := w.table.Floor()
	out.Freed = append(out.Freed, l.raise(w, a.Cleared)...)
	for i := range w.pending[:w.reached()] {
		if p := &w.pending[i]; p.FloorAt == l.version && p.Effect.Grants {
			l.wake(w, p)
			if p.scope.all {
				break
			}
		}
	}
	w.ownPending(0)
	w.pending = slices.DeleteFunc(w.pending, func(p pending) bool {
		done := p.FloorAt != 0 && (!p.Effect.Grants || p.FloorAt <= a.Opened)
		if done {
			w.edits -= p.Edits
			out.Enforced = append(out.Enforced, Mark{a.Tenant, p.Version})
		}
		return done
	})
	if len(w.pending) < len(w.unconfirmed) {
		w.listUnconfirmed()
	}
	if len(w.pending) == 0 {
		delete(l.rolling, a.Tenant)
	}
	if a.Tenant == id.Fleet {
		l.openNAT(w.table.Floor())
		if w.table.Floor() >= l.panel.ID && l.previous.ID != 0 {
			l.previous, l.events.PanelRetired = Panel{}, true
		}
		return
	}
	gone := len(w.pending) == 0 && w.table.Empty()
	if gone {
		l.windows.Remove(a.Tenant)
	}
	if gone || w.table.Floor() > before {
		l.announceFloor(w, gone)
	}
}

func (l *Ledger) announceFloor(w *window, gone bool) {
	e := Edit{Tenant: w.tenant, Version: l.version, Floor: w.table.Floor(), Gone: gone}
	if len(l.crossings) > 0 {
		e.Ops, e.Local = l.split(w, nil)
	}
	l.events.Edits = append(l.events.Edits, e)
}

var noFacts = policy.NewTable()

// Table returns a tenant's window, which the caller must not modify. A frozen ledger first builds it, at a cost that grows with the tenant.
func (l *Ledger) Table(t id.Tenant) *policy.Table {
	if l.frozen {
		return l.published.window(t).table()
	}
	if w := l.windows.Get(t); w != nil {
		return w.table
	}
	return noFacts
}

// Image is that of a frozen ledger's Table. Unlike Table, it leaves no table in memory.
func (l *Ledger) Image(t id.Tenant) policy.Image {
	w := l.published.window(t)
	return must(policy.LoadTable(w.facts, w.floor)).Image()
}

// Floor is the version at or below which every revocation of the tenant has cleared.
func (l *Ledger) Floor(t id.Tenant) id.Version {
	if l.frozen {
		return l.published.window(t).floor
	}
	return l.Table(t).Floor()
}

// Grants reports whether the edits would start any fact.
func (l *Ledger) Grants(t id.Tenant, ops []policy.Op) bool { return l.Table(t).Effect(ops).Grants }

// Full reports whether the tenant's window is at its cap, so that its grants must wait.
func (l *Ledger) Full(t id.Tenant) bool { return l.Edits(t) >= WindowCap }

// Edits is how many of the tenant's edits are unconfirmed.
func (l *Ledger) Edits(t id.Tenant) int {
	if l.frozen {
		return l.published.window(t).edits
	}
	if w := l.windows.Get(t); w != nil {
		return w.edits
	}
	return 0
}

// Enforced reports whether a version has been applied and, if it changed the tenant, has passed its barriers.
// A revocation can do so before a grant that came ahead of it. What a client is told is state.State.Enforced.
func (l *Ledger) Enforced(t id.Tenant, v id.Version) bool {
	_, pending := slices.BinarySearch(l.unconfirmed(t), v)
	return v <= l.version && !pending
}

// Confirms reports whether a change that a frozen ledger has yet to confirm is Enforced once any later command has had an advance.
func (l *Ledger) Confirms(a Advance, v id.Version) bool {
	switch p := l.published.window(a.Tenant).find(v); {
	case p == nil || l.held:
		return false
	case p.Effect.Grants:
		return p.FloorAt != 0 && p.FloorAt <= a.Opened
	}
	return v <= a.Cleared
}

func (l *Ledger) unconfirmed(t id.Tenant) []id.Version {
	if l.frozen {
		return cmp.Or(l.published.rolling.Get(t), &noWindow).unconfirmed
	}
	if w := l.rolling[t]; w != nil {
		return w.unconfirmed
	}
	return nil
}

// Oldest returns the tenant's oldest unconfirmed change, or id.Forever if it has none.
func (l *Ledger) Oldest(t id.Tenant) id.Version {
	if versions := l.unconfirmed(t); len(versions) > 0 {
		return versions[0]
	}
	return id.Forever
}

// Rolling yields the tenants that have unconfirmed changes, in no order.
func (l *Ledger) Rolling() iter.Seq[id.Tenant] {
	if l.frozen {
		return l.published.rolling.Keys()
	}
	return maps.Keys(l.rolling)
}

// Reach is how many hosts hold the tenant.
func (l *Ledger) Reach(t id.Tenant) int { return len(l.Members(t)) }

// Members returns the Slot of each host that holds the tenant. It is valid until the next command.
func (l *Ledger) Members(t id.Tenant) []int32 {
	if l.frozen {
		return l.published.window(t).members
	}
	if w := l.windows.Get(t); w != nil {
		return w.members
	}
	return nil
}
