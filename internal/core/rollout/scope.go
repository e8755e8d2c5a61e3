package rollout

import (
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
	// steps is how many more groups and rules may be looked at, past which the scope is all too.
	steps int
	// A slot that bears the present mark has been added, and so have the hosts of each of groups.
	mark   uint64
	marks  []uint64
	groups map[id.Group]struct{}
}

// Each edit can concern every rule of its tenant. These keep the search in proportion to the change.
const stepsOfChange, stepsOfEdit = 4096, 16

// step reports whether to go on searching.
func (s *scoper) step() bool {
	s.steps--
	s.all = s.all || s.steps < 0
	return !s.all
}

func (s *scoper) begin(slots, limit int) {
	const fewGroups = 8 // A map of more takes longer to clear than to make.
	if s.groups == nil || len(s.groups) > fewGroups {
		s.groups = map[id.Group]struct{}{}
	}
	clear(s.groups)
	s.mark, s.steps = s.mark+1, stepsOfChange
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
		s.marks[host] = s.mark
		s.hosts = append(s.hosts, host) // By itself, this writes no pointer.
		s.all = len(s.hosts) > s.limit
	}
}

// addGroup adds the hosts of a group, and reports whether it has any.
func (s *scoper) addGroup(w *window, g id.Group) (hasHosts bool) {
	if _, added := s.groups[g]; added || s.all {
		return true
	}
	size := w.index.size(hostsOf(g), s.limit)
	if size == 0 {
		return false
	}
	s.groups[g], s.all = struct{}{}, size > s.limit
	w.index.runs(hostsOf(g), func(hosts run) bool {
		for i := 0; i < hosts.len() && !s.all; i++ {
			s.add(slot(hosts.at(i)))
		}
		return !s.all
	})
	return true
}

// concernGroups adds the hosts of each group of a set.
func (l *Ledger) concernGroups(w *window, groups set) {
	w.index.runs(groups, func(r run) bool {
		l.prefetcher.readHosts(w, r)
		for i := 0; i < r.len() && l.scoper.step(); i++ {
			l.scoper.addGroup(w, id.Group(r.at(i)))
		}
		return !l.scoper.all
	})
}

// Grown returns the slice, made long enough to have the slot.
func Grown[T any](s []T, slot int32) []T {
	return append(s, make([]T, max(0, int(slot)+1-len(s)))...)
}

// everywhere is the egress rule that makes all others redundant.
var everywhere = policy.Rule{Direction: policy.Egress, Proto: policy.AnyProto, Hi: 65535}

// concern adds the hosts of an edit to the scope. It comes before the edit, and was is the form of a VM that this ends.
func (l *Ledger) concern(w *window, op *policy.Op, was *policy.VM) {
	if l.scoper.all {
		return
	}
	l.scoper.steps += stepsOfEdit
	if op.Kind == policy.AddBlock || op.Kind == policy.RemoveBlock || op.Kind == policy.Renamed || op.EditsRange() {
		l.scoper.all = true // A block or a range is of every VM, and any VM may use a name.
		return
	}
	if op.EditsDomain() { // It comes and goes with rules, and means nothing without them.
		return
	}
	if op.EditsList() {
		l.concernUsers(w, op.Group)
		return
	}
	if op.Kind == policy.AddRule || op.Kind == policy.RemoveRule {
		if hasHosts := l.scoper.addGroup(w, op.Group); hasHosts && op.Rule.Direction == policy.Egress {
			l.concernResponders(w, &op.Rule)
		}
		return
	}
	is := op.VM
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
	l.concernGroups(w, admitting(list))
	l.concernGroups(w, sendingTo(list))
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
	deadline, held := w.facts.Rule(target, everywhere)
	return held && deadline == 0
}

func (l *Ledger) concernMemberships(w *window, was, is []id.Group) {
	if w.naming.GroupsSince != 0 && !slices.Equal(was, is) {
		l.scoper.all = true // Any VM may ask for a group's members.
		return
	}
	sameEgress := slices.ContainsFunc(was, w.sendsEverywhereForGood) && slices.ContainsFunc(is, w.sendsEverywhereForGood)
	for _, target := range slices.Concat(was, is) {
		if slices.Contains(was, target) == slices.Contains(is, target) {
			continue
		}
		l.concernGroups(w, admitting(target))
		if !sameEgress {
			w.facts.Rules(target, policy.Egress, func(r policy.Rule, _ policy.Time) bool {
				l.concernResponders(w, &r)
				return l.scoper.step()
			})
		}
	}
}

// concernResponders adds the hosts of the VMs that an egress rule names.
func (l *Ledger) concernResponders(w *window, r *policy.Rule) {
	switch {
	case r.Peer != 0:
		l.scoper.addGroup(w, r.Peer)
	case r.CIDR.Bits == 32:
		if vm := w.facts.VM(r.CIDR.Addr); vm.ID != 0 {
			l.concernHostsOf(&vm)
		}
	case slices.ContainsFunc(l.network.Pools, r.CIDR.Overlaps), w.facts.MeetsRange(r.CIDR):
		l.scoper.all = true
	}
}

// wake tells the replica that a confirmation waits for the change's hosts to acknowledge the present version.
func (l *Ledger) wake(w *window, p *pending) {
	l.events.Barriers = append(l.events.Barriers, Barrier{w.tenant, l.version, p.scope})
}
