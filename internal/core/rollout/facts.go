package rollout

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A window keeps its newest facts. While changes lie above the floor, it also keeps an old root of those facts and the ops since,
// from which a reader can build the whole window. journal/decisions/windows.md has the measurements.

// recent is what a window has while any change lies above its floor.
// Frozen ledgers share its slices, so they only gain at their ends and lose at their starts.
type recent struct {
	// base is the facts at a version that is not above the floor. ops are all changes since, and newest is the version of the last.
	base   policy.Facts
	ops    []byte
	newest id.Version
	// next takes the place of base once the floor reaches it. So a window keeps three roots however long it is, and no op is applied twice.
	next checkpoint
	// ended are the presences that the changes above the floor have ended, oldest first.
	ended []endedPresence
	turns Turns
}

type checkpoint struct {
	facts   policy.Facts
	version id.Version
	ops     int // how many bytes of them it has taken in
}

// presence is a VM's being on its hosts, and in some groups there. The index counts it from the change that starts it until the floor passes its end.
type presence struct {
	vm policy.VM
	// onlyGroups says that the VM is on those hosts before and after.
	onlyGroups bool
}

type endedPresence struct {
	version id.Version
	presence
	// ranged says that its address was in one of the tenant's ranges, and so returns to no pool.
	ranged bool
}

// presences returns what an op ends and starts, given the form of a VM that it replaces. Either may be of no VM.
func presences(op *policy.Op, was *policy.VM) (ends, starts presence) {
	if op.Kind != policy.PutVM {
		return presence{vm: *was}, presence{}
	}
	ends, starts = presence{vm: *was}, presence{vm: op.VM}
	if was.ID != 0 && was.Host == op.VM.Host && was.Second == op.VM.Second {
		ends.vm.Groups, starts.vm.Groups = without(was.Groups, op.VM.Groups), without(op.VM.Groups, was.Groups)
		ends.onlyGroups, starts.onlyGroups = true, true
	}
	return ends, starts
}

func without(groups, others []id.Group) (rest []id.Group) {
	for _, g := range groups {
		if !slices.Contains(others, g) {
			rest = append(rest, g)
		}
	}
	return rest
}

func (p *presence) empty() bool { return p.vm.ID == 0 || p.onlyGroups && len(p.vm.Groups) == 0 }

// keepRoot returns the newest facts, which later edits then leave alone.
func (w *window) keepRoot() policy.Facts {
	w.gen = cow.Next()
	return w.facts
}

// beginChange comes before the edits of a version that is above the floor.
func (w *window) beginChange(v id.Version) {
	if w.recent == nil {
		root := w.keepRoot()
		w.recent = &recent{base: root, next: checkpoint{facts: root}}
	}
	w.recent.newest = v
}

// replaced returns the form of a VM that an op would end. Its ID is zero if there is none.
func (w *window) replaced(op *policy.Op) policy.VM {
	if op.Kind != policy.PutVM && op.Kind != policy.DeleteVM {
		return policy.VM{}
	}
	return w.facts.VM(op.VM.Addr)
}

// apply makes one edit of the change that has begun. It leaves recent.ops, and the count of what the edit starts, to the caller.
func (w *window) apply(op *policy.Op, ends *presence) {
	r := w.recent
	if w.setFact(op) {
		r.turns.note(r.newest, op)
	}
	if !ends.empty() {
		r.ended = append(r.ended, endedPresence{r.newest, *ends, !ends.onlyGroups && w.facts.MeetsRange(ends.vm.Addr.Network(32))})
	}
}

// setFact edits the newest facts, and the index of their rules.
func (w *window) setFact(op *policy.Op) (changed bool) {
	if !w.facts.Apply(w.gen, op) {
		return false
	}
	if op.Rule.Peer != 0 && (op.Kind == policy.AddRule || op.Kind == policy.RemoveRule) {
		naming, delta := admitting(op.Rule.Peer), int32(1)
		if op.Rule.Direction == policy.Egress {
			naming = sendingTo(op.Rule.Peer)
		}
		if op.Kind == policy.RemoveRule {
			delta = -1
		}
		w.index.count(naming, uint32(op.Group), delta)
	}
	return true
}

// setFloor returns the presences that leave the window.
func (w *window) setFloor(floor id.Version) (left []endedPresence) {
	r := w.recent
	if w.floor = floor; r == nil {
		return nil
	}
	if floor >= r.newest {
		w.recent = nil
		return r.ended
	}
	if floor >= r.next.version {
		r.base, r.ops = r.next.facts, r.ops[r.next.ops:]
		r.next = checkpoint{w.keepRoot(), r.newest, len(r.ops)}
	}
	r.turns.forget(floor)
	n := 0
	for ; n < len(r.ended) && r.ended[n].version <= floor; n++ {
	}
	left, r.ended = r.ended[:n], r.ended[n:]
	return left
}

// bound reports whether the address is bound at some version of the window.
func (w *window) bound(a policy.Addr) bool {
	return w.recent != nil && w.recent.turns.OfVM(a) > 0 || w.facts.Bound(a)
}

// appendTo adds the facts at the floor and then each later change, as policy.LoadTable reads them. It is the same on every replica.
func (w *window) appendTo(b []byte) []byte {
	facts, later := w.facts, []byte(nil)
	if r := w.recent; r != nil {
		facts, later = r.base, policy.After(r.ops, w.floor)
		g, d := cow.Next(), new(policy.Decoder)
		for d.Reset(r.ops[:len(r.ops)-len(later)]); d.Next(); {
			facts.Apply(g, &d.Op)
		}
	}
	return append(facts.Append(slices.Grow(b, facts.Size()+len(later))), later...)
}

func (w *window) buildTable() *policy.Table { return must(policy.LoadTable(w.appendTo(nil), w.floor)) }

// Facts returns a tenant's at the newest version. They are valid until the next command.
func (l *Ledger) Facts(t id.Tenant) policy.Facts { return l.window(t).facts }

// Table returns a tenant's whole window, which the caller must not modify.
// The first call after each change builds it, at a cost that grows with the tenant, so no command may ask for it.
func (l *Ledger) Table(t id.Tenant) *policy.Table {
	w := l.window(t)
	w.built.Do(func() { w.built.table = w.buildTable() })
	return w.built.table
}

// Image is that of Table. Unlike Table, it leaves no table in memory.
func (l *Ledger) Image(t id.Tenant) policy.Image { return l.window(t).buildTable().Image() }

// ClearsPoolAddress returns an address in a network that one of the tenant's VMs had from a pool, and that hosts have yet to clear, or else zero.
// A range must wait for that: the address would never return to its pool if a VM of the range took it first.
func (l *Ledger) ClearsPoolAddress(t id.Tenant, network policy.Prefix) policy.Addr {
	if r := l.window(t).recent; r != nil {
		for i := range r.ended {
			if e := &r.ended[i]; !e.onlyGroups && !e.ranged && network.Contains(e.vm.Addr) {
				return e.vm.Addr
			}
		}
	}
	return 0
}
