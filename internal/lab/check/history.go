package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// step counts a tenant's acknowledged changes in the order of their versions.
// Step 0 is the policy before the first of them.
type step int32

const never step = 1<<31 - 1

// history is a tenant's policy at every step. It keeps a whole copy of a VM, or
// of a group's rules, for each step that changed it: no intervals and no windows,
// which are the product's way and so would share the product's mistakes.
type history struct {
	steps    []stepInfo
	vms      map[record.VM]*timeline[vmState] // zero has only the quarantine of the whole tenant
	groups   map[record.Group]*timeline[[]*record.Rule]
	holders  map[record.Addr][]record.VM // every VM that ever had the address
	floaters map[record.Addr]record.VM   // the last to be given a floating address
}

// stepInfo bounds the instant of a step. Each of the times rises with the step.
type stepInfo struct {
	change *record.Change
	effect
	// earliest is when this step and all before it had been requested.
	earliest record.Time
	// latest is when this step or a later one was confirmed or, if reuse is set,
	// when the address that it freed was handed out.
	latest record.Time
	reuse  *reuse
	// settled is when this step and all before it had been confirmed.
	settled record.Time
}

// effect says whether a change started any fact, and whether any of its edits altered nothing.
type effect struct {
	grants, repeats bool
	// shortens says that it brought the end of a rule forward.
	shortens bool
	// restates is zero, or the last earlier step that started a fact which this one asks for again.
	restates step
}

type vmState struct {
	created, deleted bool
	// Zero stands for any address or host, and comes only from a doubt.
	addr     record.Addr
	host     record.Host
	second   record.Host // unless zero, it may run there instead
	groups   []record.Group
	floating record.Addr
	cutOff   bool
}

func (v *vmState) exists() bool { return v.created && !v.deleted }

// timeline holds one object's states. A state is never modified once it is set.
type timeline[T any] struct {
	from   []step
	states []T
	doubts []doubt
}

// doubt is an edit of an unanswered change. It may have applied at any time since.
type doubt struct {
	since record.Time
	edit  *record.Edit
}

// at returns the state at a step, and the next step that changes it.
func (l *timeline[T]) at(k step) (state T, next step) {
	i, found := slices.BinarySearch(l.from, k)
	if found {
		i++
	}
	if i > 0 {
		state = l.states[i-1]
	}
	if i == len(l.from) {
		return state, never
	}
	return state, l.from[i]
}

func (l *timeline[T]) edit(k step, apply func(T) T) {
	if n := len(l.from); n == 0 || l.from[n-1] != k {
		last, _ := l.at(k)
		l.from, l.states = append(l.from, k), append(l.states, last)
	}
	last := &l.states[len(l.states)-1]
	*last = apply(*last)
}

// since returns the step from which the state has been so, up to the one before k, or zero if it is not so there.
func (l *timeline[T]) since(k step, so func(T) bool) (first step) {
	for i, _ := slices.BinarySearch(l.from, k); i > 0 && so(l.states[i-1]); i-- {
		first = l.from[i-1]
	}
	return first
}

// granted returns the earlier step that did what an edit asks for, or zero.
func (h *history) granted(k step, e *record.Edit) step {
	if e.Group.Denies() {
		return 0
	}
	switch e.Op {
	case record.AddRule:
		return timelineOf(h.groups, e.Group).since(k, func(rules []*record.Rule) bool { return len(editRules(rules, e)) == len(rules) })
	case record.AddMember:
		return timelineOf(h.vms, e.VM).since(k, func(v vmState) bool { return slices.Contains(v.groups, e.Group) })
	case record.MoveVM:
		return timelineOf(h.vms, e.VM).since(k, func(v vmState) bool { return v.host == e.Host })
	}
	return 0
}

func timelineOf[K comparable, T any](m map[K]*timeline[T], key K) *timeline[T] {
	if m[key] == nil {
		m[key] = &timeline[T]{}
	}
	return m[key]
}

func editsRules(e *record.Edit) bool { return e.Op == record.AddRule || e.Op == record.RemoveRule }

func editVM(v vmState, e *record.Edit) vmState {
	switch e.Op {
	case record.CreateVM:
		v.created, v.addr, v.host = true, e.Addr, e.Host
	case record.DeleteVM:
		v.deleted, v.groups, v.floating = true, nil, 0
	case record.MoveVM:
		if v.host != e.Host {
			v.host, v.second = e.Host, 0
		}
	case record.BindSecond:
		v.second = e.Host
	case record.SwapHosts:
		v.host, v.second = v.second, v.host
	case record.Quarantine, record.Lift:
		v.cutOff = e.Op == record.Quarantine
	case record.Float:
		v.floating = e.Addr
	case record.AddMember:
		if !slices.Contains(v.groups, e.Group) {
			v.groups = append(slices.Clip(v.groups), e.Group)
		}
	default:
		v.groups = slices.DeleteFunc(slices.Clone(v.groups), func(g record.Group) bool { return g == e.Group })
	}
	return v
}

func editRules(rules []*record.Rule, e *record.Edit) []*record.Rule {
	i := indexOfRule(rules, &e.Rule)
	switch {
	case e.Op == record.AddRule && i >= 0 && rules[i].Expires != e.Rule.Expires:
		return slices.Concat(rules[:i], []*record.Rule{&e.Rule}, rules[i+1:])
	case e.Op == record.AddRule && i < 0:
		return slices.Concat(rules, []*record.Rule{&e.Rule})
	case e.Op == record.RemoveRule && i >= 0:
		return slices.Concat(rules[:i], rules[i+1:])
	}
	return rules
}

func indexOfRule(rules []*record.Rule, rule *record.Rule) int {
	want := canonical(*rule)
	return slices.IndexFunc(rules, func(r *record.Rule) bool { return canonical(*r) == want })
}

// canonical clears the fields that are no part of a rule's identity.
func canonical(r record.Rule) record.Rule {
	r.Expires, r.Life = 0, 0
	if r.Proto == record.AnyProto {
		r.Low, r.High = 0, 0
	}
	if r.PeerGroup != 0 {
		r.CIDR = record.Prefix{}
	}
	return r
}

func acknowledged(c *record.Change) bool {
	return c.Outcome == record.Committed || c.Outcome == record.Enforced
}

// replay builds the tenant's history from its changes.
func (t *tenant) replay() {
	h := &t.history
	*h = history{
		steps: []stepInfo{{}}, vms: map[record.VM]*timeline[vmState]{}, groups: map[record.Group]*timeline[[]*record.Rule]{},
		holders: map[record.Addr][]record.VM{}, floaters: map[record.Addr]record.VM{},
	}
	for _, c := range t.changes {
		if !acknowledged(c) {
			h.apply(0, c)
		} else if len(c.Edits) > 0 {
			h.steps = append(h.steps, stepInfo{change: c, latest: record.Forever})
		}
	}
	slices.SortFunc(h.steps[1:], func(a, b stepInfo) int { return cmp.Compare(a.change.Version, b.change.Version) })
	for k := step(1); k <= h.last(); k++ {
		h.steps[k].effect = h.apply(k, h.steps[k].change)
	}
	h.bound()
}

// apply makes a change at a step.
func (h *history) apply(k step, c *record.Change) (did effect) {
	for i := range c.Edits {
		e := &c.Edits[i]
		if e.Op == record.CreateVM {
			h.holders[e.Addr] = append(h.holders[e.Addr], e.VM)
		}
		if e.Op == record.Float {
			did.repeats = h.takeFloating(k, e) == e.VM || did.repeats
		}
		did.restates = max(did.restates, h.granted(k, e))
		switch unknown := c.Outcome == record.Unknown; {
		case unknown && editsRules(e):
			l := timelineOf(h.groups, e.Group)
			l.doubts = append(l.doubts, doubt{c.Sent, e})
		case unknown:
			l := timelineOf(h.vms, e.VM)
			l.doubts = append(l.doubts, doubt{c.Sent, e})
		case e.VM == 0 && e.Op == record.Float:
		case editsRules(e):
			timelineOf(h.groups, e.Group).edit(k, func(old []*record.Rule) []*record.Rule {
				rules := editRules(old, e)
				did.grants = did.grants || len(rules) != len(old) && e.Opens()
				did.repeats = did.repeats || len(rules) == len(old) || h.tenantCutOff(k) && !e.Group.Denies() && !e.Group.IsList()
				did.noteNewEnd(old, e)
				return rules
			})
		default:
			timelineOf(h.vms, e.VM).edit(k, func(old vmState) vmState {
				v := editVM(old, e)
				did.grants = did.grants || v.second != old.second && v.second != 0
				did.grants = did.grants || len(v.groups) > len(old.groups) || v.host != old.host || old.cutOff && !v.cutOff || v.floating != old.floating && !v.deleted
				same := h.reach(e.VM, &v, k) == h.reach(e.VM, &old, k) && v.floating == old.floating
				did.repeats = did.repeats || same && v.host == old.host && v.deleted == old.deleted
				return v
			})
		}
	}
	return did
}

// reach counts what a quarantine takes away: a VM's memberships, or for zero the tenant's rules.
func (h *history) reach(vm record.VM, v *vmState, k step) int {
	if v.cutOff {
		return 0
	}
	n := len(v.groups)
	if vm == 0 {
		for _, l := range h.groups {
			rules, _ := l.at(k)
			n += len(rules)
		}
	}
	return n
}

func (h *history) tenantCutOff(k step) bool {
	if h.vms[0] == nil {
		return false
	}
	whole, _ := h.vms[0].at(k)
	return whole.cutOff
}

// bound fills in the times of the steps.
func (h *history) bound() {
	// A grant is confirmed only once every host has its floor, which settles the
	// steps before it too, even those whose own confirmation never came.
	// To confirm a change that asks for a grant again is to confirm that grant.
	restated := slices.Repeat([]record.Time{record.Forever}, len(h.steps))
	opened, latest := record.Forever, record.Forever
	for k := h.last(); k > 0; k-- {
		s, confirmed := &h.steps[k], record.Forever
		if s.change.Outcome == record.Enforced {
			confirmed = s.change.Confirmed
		}
		restated[s.restates] = min(restated[s.restates], confirmed)
		if s.grants {
			opened = min(opened, confirmed, restated[k])
		}
		latest = min(latest, confirmed)
		s.latest, s.settled = latest, min(opened, confirmed)
	}
	for k := step(1); k <= h.last(); k++ {
		s, before := &h.steps[k], &h.steps[k-1]
		s.earliest, s.settled = max(before.earliest, s.change.Sent), max(before.settled, s.settled)
	}
}

func (h *history) last() step { return step(len(h.steps) - 1) }

func (h *history) lastWhere(holds func(*stepInfo) bool) step {
	return step(sort.Search(len(h.steps)-1, func(i int) bool { return !holds(&h.steps[i+1]) }))
}

// oldest is the oldest step that can be in force at a time, and newest the newest.
func (h *history) oldest(at record.Time) step {
	return h.lastWhere(func(s *stepInfo) bool { return s.latest < at })
}

func (h *history) newest(at record.Time) step {
	return h.lastWhere(func(s *stepInfo) bool { return s.earliest <= at })
}

// settledAt is the step just before the oldest change that is unconfirmed at a time.
func (h *history) settledAt(at record.Time) step {
	return h.lastWhere(func(s *stepInfo) bool { return s.settled < at })
}
