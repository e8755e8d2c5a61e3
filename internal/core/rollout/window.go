package rollout

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// WindowCap is how many edits a tenant may have unconfirmed before its grants are refused.
// It is over ten times what the busiest tenant makes at peak while a dead host is waited out.
const WindowCap = 200_000

// usualChangeSize is enough bytes for most encoded changes.
const usualChangeSize = 64

// window is one tenant's facts from its floor on, and its unconfirmed changes.
// Freeze publishes it as it is, and Ledger.edit makes a copy for the next write.
type window struct {
	windowState
	// built is made by the first reader who needs it. Few do.
	built builtTable `cow:"live"`
}

type builtTable struct {
	sync.Once
	table *policy.Table
}

type windowState struct {
	tenant id.Tenant
	// draft says that it has yet to be published, and gen is then its right to write to facts.
	draft bool
	gen   cow.Generation

	floor  id.Version
	facts  policy.Facts // at the newest version
	recent *recent
	index  index `cow:"live"`
	naming Naming

	// pending is in the order of versions. Those that the floor has reached come first.
	pending []pending
	// published is how many of pending a frozen ledger may be reading.
	published int
	edits     int // the sum of pending's Edits
	// unconfirmed has the versions of pending. Frozen ledgers share it, so it is only appended to, or replaced.
	unconfirmed []id.Version

	// members are the slots of the hosts that have a VM of the tenant at any version of the window.
	// Frozen ledgers share them too.
	members       []slot
	membersShared bool
	// before is the latest of the members' entries in Host.before.
	before id.Version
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

func newWindow(t id.Tenant) *window {
	return &window{windowState: windowState{tenant: t, draft: true, gen: cow.Next()}}
}

// reached is how many of the pending changes the floor has reached.
func (w *window) reached() int {
	n, _ := slices.BinarySearchFunc(w.pending, w.floor+1, byVersion)
	return n
}

func byVersion(p pending, v id.Version) int { return cmp.Compare(p.Version, v) }

func (w *window) find(v id.Version) *pending {
	if i, ok := slices.BinarySearchFunc(w.pending, v, byVersion); ok {
		return &w.pending[i]
	}
	return nil
}

// hold counts one more, or one fewer, presence of a VM on the host.
func (l *Ledger) hold(w *window, h *Host, delta int32) {
	if !w.index.count(holders, uint32(h.slot), delta) {
		return
	}
	l.setTenant(h, w.tenant, delta > 0)
	if delta < 0 {
		last := len(w.members) - 1
		w.ownMembers()
		w.members[slices.Index(w.members, h.slot)] = w.members[last]
		w.members = w.members[:last]
		return
	}
	w.members = append(w.members, h.slot)
	if i, isTenant := slices.BinarySearch(h.tenants, w.tenant); isTenant {
		h.before[i], w.before = l.version-1, l.version-1
	}
}

// Change makes a tenant's edits at the present version. Every host that they name must exist, and the ops of ranges come last.
func (l Writer) Change(t id.Tenant, ops []policy.Op) {
	if len(ops) == 0 {
		return
	}
	w := l.edit(t)
	if w == nil {
		w = l.addWindow(newWindow(t))
		l.noteRename(w) // A host may have names from an earlier window.
	}
	effect := w.facts.Effect(ops)
	l.scoper.begin(len(l.slots), len(w.members)*3/4)
	w.beginChange(l.version)
	for i := range ops {
		op := &ops[i]
		replaced := w.replaced(op)
		l.concern(w, op, &replaced)
		ends, starts := presences(op, &replaced)
		w.apply(op, &ends)
		l.count(w, &starts, +1)
		if op.Kind == policy.Renamed {
			l.noteRename(w)
		}
	}
	w.recent.ops = policy.AppendChange(slices.Grow(w.recent.ops, usualChangeSize), l.version, ops...)
	w.addPending(pending{Version: l.version, DateMS: l.dateMS, Effect: effect, Edits: policy.Edits(ops), scope: l.scoper.end()})
	w.edits += policy.Edits(ops)
	l.rolling[t] = struct{}{}
	// With no revocation in the way, the floor moves with a grant. That ends no binding.
	l.raise(w, 0)
	l.wake(w, &w.pending[len(w.pending)-1])
	common, local := l.split(w, ops)
	l.events.Edits = append(l.events.Edits, Edit{Tenant: t, Ops: common, Local: local, Version: l.version, Floor: w.floor})
}

// open makes this version a grant with no edits, for what lets a tenant's packets pass and is not among its facts.
func (l *Ledger) open(t id.Tenant) {
	w := l.edit(t)
	w.addPending(pending{Version: l.version, DateMS: l.dateMS, Effect: policy.Effect{Grants: true}, scope: &scope{all: true}})
	l.rolling[t] = struct{}{}
	l.raise(w, 0)
	l.wake(w, &w.pending[len(w.pending)-1])
	l.announceFloor(w, false)
}

// raise moves the floor over grants, and over revocations up to cleared.
// It returns the pools' addresses that this frees.
func (l *Ledger) raise(w *window, cleared id.Version) (freed []policy.Addr) {
	floor := w.floor
	for i := w.reached(); i < len(w.pending) && !l.held; i++ {
		if p := &w.pending[i]; p.Effect.Revokes && p.Version > cleared {
			break
		}
		w.ownPending(i)
		w.pending[i].FloorAt, floor = l.version, w.pending[i].Version
	}
	left := w.setFloor(floor)
	for i := range left {
		l.count(w, &left[i].presence, -1)
		if a := left[i].vm.Addr; !left[i].onlyGroups && !left[i].ranged && !w.bound(a) {
			freed = append(freed, a)
		}
	}
	slices.Sort(freed)
	return slices.Compact(freed)
}

// advance applies one tenant's part of a Command.
func (l *Ledger) advance(a Advance, out *Outcome) {
	if len(l.window(a.Tenant).pending) == 0 || l.held {
		return
	}
	w := l.edit(a.Tenant)
	before := w.floor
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
		w.pending = nil
		delete(l.rolling, a.Tenant)
	}
	if a.Tenant == id.Fleet {
		l.openNAT(w.floor)
		if w.floor >= l.panel.ID && l.previous.ID != 0 {
			l.previous, l.events.PanelRetired = Panel{}, true
		}
		return
	}
	gone := len(w.pending) == 0 && w.facts.Empty()
	if gone {
		l.windows.Remove(a.Tenant)
	}
	if gone || w.floor > before {
		l.announceFloor(w, gone)
	}
}

func (l *Ledger) announceFloor(w *window, gone bool) {
	e := Edit{Tenant: w.tenant, Version: l.version, Floor: w.floor, Gone: gone}
	if len(l.crossings) > 0 {
		e.Ops, e.Local = l.split(w, nil)
	}
	l.events.Edits = append(l.events.Edits, e)
}

// Floor is the version at or below which every revocation of the tenant has cleared.
func (l *Ledger) Floor(t id.Tenant) id.Version { return l.window(t).floor }

// Grants reports whether the edits would start any fact.
func (l *Ledger) Grants(t id.Tenant, ops []policy.Op) bool { return l.Facts(t).Effect(ops).Grants }

// Full reports whether the tenant's window is at its cap, so that its grants must wait.
func (l *Ledger) Full(t id.Tenant) bool { return l.Edits(t) >= WindowCap }

// Edits is how many of the tenant's edits are unconfirmed.
func (l *Ledger) Edits(t id.Tenant) int { return l.window(t).edits }

// HasWindow reports whether the tenant has a fact at some version of its window, or an unconfirmed change.
func (l *Ledger) HasWindow(t id.Tenant) bool { return l.window(t) != &noWindow }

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
	if _, rolling := l.rolling[t]; !rolling { // which is a smaller map than that of all windows
		return nil
	}
	return l.window(t).unconfirmed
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
func (l *Ledger) Members(t id.Tenant) []int32 { return l.window(t).members }
