package rollout

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A change concerns the hosts whose verdicts, or answers for names, it can alter. Only they are woken for it, and only they hold its barrier.
// A flow between two VMs is judged at its responder's host, and one with the outside at its VM's.
//
// All here is derived, so replicas need not agree on it: any superset of those hosts is safe.

// scope is the hosts that one change concerns.
type scope struct {
	all   bool // every host that holds the tenant
	hosts []slot
}

// scoper gathers the scope of one change.
type scoper struct {
	scope
	limit int // of hosts, past which the scope is all
	// A slot or a group that bears the present mark has been added.
	mark  uint64
	marks []uint64

	prefetched int // keeps the compiler from dropping the reads ahead
}

func (s *scoper) begin(slots, limit int) {
	s.mark++
	s.scope, s.limit, s.marks = scope{hosts: s.hosts[:0]}, limit, Grown(s.marks, slot(slots))
}

func (s *scoper) end() *scope {
	if s.all {
		return &scope{all: true}
	}
	return &scope{hosts: slices.Clone(s.hosts)}
}

func (s *scoper) add(host slot) {
	if !s.all && s.marks[host] != s.mark {
		s.marks[host], s.hosts = s.mark, append(s.hosts, host)
		s.all = len(s.hosts) > s.limit
	}
}

func (s *scoper) addGroup(g *group) {
	if g == nil || g.mark == s.mark {
		return
	}
	g.mark, s.all = s.mark, s.all || len(g.hosts) > s.limit
	for i := 0; i < len(g.hosts) && !s.all; i++ {
		s.add(g.hosts[i])
	}
}

// addAdmitting adds the groups whose ingress rules admit a group. Each is three cache misses away, so the misses of several are overlapped.
func (s *scoper) addAdmitting(w *window, peer *group) {
	var room [16]*group
	for some := range slices.Chunk(peer.admittedBy, len(room)) {
		if s.all {
			return
		}
		for _, a := range some {
			s.prefetched += int(w.groups.Peek(a.group))
		}
		groups := room[:len(some)]
		for i, a := range some {
			groups[i] = w.groups.Get(a.group)
		}
		for _, g := range groups {
			if g != nil && len(g.hosts) > 0 {
				s.prefetched += int(g.mark) + int(g.hosts[0]+g.hosts[len(g.hosts)/2]+g.hosts[len(g.hosts)-1])
			}
		}
		for _, g := range groups {
			s.addGroup(g)
		}
	}
}

// Grown returns the slice, made long enough to have the slot.
func Grown[T any](s []T, slot int32) []T {
	return append(s, make([]T, max(0, int(slot)+1-len(s)))...)
}

// group is where a security group reaches. Its rules are those of the newest version.
type group struct {
	hosts   []slot  // those with a member at any version of the window, in order
	members []int32 // their forms on each of those
	egress  []policy.Rule
	// admittedBy are the groups that have ingress rules whose peer this is, in order.
	admittedBy []admitter
	mark       uint64
}

type admitter struct {
	group id.Group
	rules int32
}

// everywhere is the egress rule that makes all others redundant.
var everywhere = policy.Rule{Direction: policy.Egress, Proto: policy.AnyProto, Hi: 65535}

// editGroup keeps only the groups that have something to say.
func (w *window) editGroup(target id.Group, edit func(*group)) {
	g := w.groups.Get(target)
	if g == nil {
		g = new(group)
		*w.groups.At(target) = g
	}
	edit(g)
	if len(g.hosts)+len(g.egress)+len(g.admittedBy) == 0 {
		w.groups.Remove(target)
	}
}

// countMember reports whether that was the host's first member, or its last.
func (w *window) countMember(target id.Group, host slot, delta int32) (crossed bool) {
	w.editGroup(target, func(g *group) {
		i, known := slices.BinarySearch(g.hosts, host)
		if !known {
			g.hosts, g.members = slices.Insert(g.hosts, i, host), slices.Insert(g.members, i, 0)
		}
		g.members[i] += delta
		if g.members[i] == 0 {
			g.hosts, g.members = slices.Delete(g.hosts, i, i+1), slices.Delete(g.members, i, i+1)
			crossed = true
		}
		crossed = crossed || !known
	})
	return crossed
}

// indexRule takes in a rule that a group has gained or lost.
func (w *window) indexRule(owner id.Group, r policy.Rule, held bool) {
	if r.Direction == policy.Egress {
		w.editGroup(owner, func(g *group) { g.egress = setRule(g.egress, r, held) })
	} else if r.Peer != 0 {
		w.editGroup(r.Peer, func(g *group) {
			i, known := slices.BinarySearchFunc(g.admittedBy, owner, func(a admitter, g id.Group) int { return cmp.Compare(a.group, g) })
			switch {
			case !known:
				g.admittedBy = slices.Insert(g.admittedBy, i, admitter{owner, 1})
			case held:
				g.admittedBy[i].rules++
			case g.admittedBy[i].rules > 1:
				g.admittedBy[i].rules--
			default:
				g.admittedBy = slices.Delete(g.admittedBy, i, i+1)
			}
		})
	}
}

func setRule(sorted []policy.Rule, r policy.Rule, held bool) []policy.Rule {
	switch i, found := slices.BinarySearchFunc(sorted, r, policy.Rule.Compare); {
	case held && !found:
		return slices.Insert(sorted, i, r)
	case !held && found:
		return slices.Delete(sorted, i, i+1)
	}
	return sorted
}

// indexRules takes in those of a window that has just been loaded.
func (w *window) indexRules() {
	for g := range w.table.Groups() {
		for _, r := range w.table.NewestRules(g) {
			w.indexRule(g, r, true)
		}
	}
}

// concern adds the hosts of an edit to the scope, and takes an edit of rules into the index. It comes before the table's edit.
func (l *Ledger) concern(w *window, op *policy.Op) {
	if op.Kind == policy.AddBlock || op.Kind == policy.RemoveBlock || op.Kind == policy.Renamed {
		l.scoper.all = true // A block is of every VM, and any VM may use a name.
		return
	}
	if op.EditsList() {
		l.concernUsers(w, op.Group)
		return
	}
	if op.Kind == policy.AddRule || op.Kind == policy.RemoveRule {
		g := w.groups.Get(op.Group)
		l.scoper.addGroup(g)
		if op.Rule.Direction == policy.Egress && g != nil && len(g.hosts) > 0 {
			l.concernResponders(w, &op.Rule)
		}
		// An edit may add a rule that is there already, to change when it expires.
		if held := op.Kind == policy.AddRule; held != w.table.HasRule(op.Group, op.Rule) {
			w.indexRule(op.Group, op.Rule, held)
		}
		return
	}
	was, is := w.table.Newest(op.VM.Addr), op.VM
	if op.Kind == policy.DeleteVM {
		is = policy.VM{}
	}
	if was.ID != 0 && was.ID == is.ID && was.Host == is.Host && was.Second == is.Second {
		l.concernHostsOf(&is)
		l.concernMemberships(w, was.Groups, is.Groups)
	} else {
		l.scoper.all = true // every host checks bindings
	}
}

// concernUsers adds the hosts of the groups whose rules name an address list. A list holds no VM, so no other host judges by it.
func (l *Ledger) concernUsers(w *window, list id.Group) {
	if peer := w.groups.Get(list); peer != nil {
		l.scoper.addAdmitting(w, peer)
	}
	for _, g := range w.groups.All() {
		if slices.ContainsFunc((*g).egress, func(r policy.Rule) bool { return r.Peer == list }) {
			l.scoper.addGroup(*g)
		}
	}
}

// concernHostsOf adds both hosts of a VM that is moving, since either may be the one that judges its flows.
func (l *Ledger) concernHostsOf(vm *policy.VM) {
	for host := range vm.Hosts {
		l.scoper.add(l.hosts[host].slot)
	}
}

// sendsEverywhereForGood reports whether a group makes its members' other egress rules redundant until a later change.
// A rule that expires does not, since hosts end it by themselves, and then judge by whatever else they have been told.
func (w *window) sendsEverywhereForGood(target id.Group) bool {
	g := w.groups.Get(target)
	return g != nil && slices.Contains(g.egress, everywhere) && w.table.Deadline(target, everywhere) == 0
}

func (l *Ledger) concernMemberships(w *window, was, is []id.Group) {
	if w.naming.GroupsSince != 0 && !slices.Equal(was, is) {
		l.scoper.all = true // Any VM may ask for a group's members.
		return
	}
	sameEgress := slices.ContainsFunc(was, w.sendsEverywhereForGood) && slices.ContainsFunc(is, w.sendsEverywhereForGood)
	for _, target := range slices.Concat(was, is) {
		g := w.groups.Get(target)
		if g == nil || slices.Contains(was, target) == slices.Contains(is, target) {
			continue
		}
		l.scoper.addAdmitting(w, g)
		for i := 0; i < len(g.egress) && !sameEgress && !l.scoper.all; i++ {
			l.concernResponders(w, &g.egress[i])
		}
	}
}

// concernResponders adds the hosts of the VMs that an egress rule names.
func (l *Ledger) concernResponders(w *window, r *policy.Rule) {
	overlaps := func(pool policy.Prefix) bool { return pool.Contains(r.CIDR.Addr) || r.CIDR.Contains(pool.Addr) }
	switch {
	case r.Peer != 0:
		l.scoper.addGroup(w.groups.Get(r.Peer))
	case r.CIDR.Bits == 32:
		if vm := w.table.Newest(r.CIDR.Addr); vm.ID != 0 {
			l.concernHostsOf(&vm)
		}
	case slices.ContainsFunc(l.network.Pools, overlaps):
		l.scoper.all = true
	}
}

// wake tells the replica that a confirmation waits for the change's hosts to acknowledge the present version.
func (l *Ledger) wake(w *window, p *pending) {
	l.events.Barriers = append(l.events.Barriers, Barrier{w.tenant, l.version, p.scope})
}
