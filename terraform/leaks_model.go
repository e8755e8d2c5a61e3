package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// This file lays a plan's steps over the tenant, so that each rule and membership says when it holds.

// phase says whether something holds throughout an apply, or only on one side of a step.
type phase int

const (
	always phase = iota
	beforeStep
	afterStep
)

// condition is when a rule or a membership holds.
type condition struct {
	phase phase
	step  int
	// unsure says that it rests on a value that is not known yet, and may never hold.
	unsure bool
	// ofLife says that it changes only because its VM is made or deleted.
	ofLife bool
	// guess names what is unsure, if other conditions may rest on the same.
	guess guess
}

// guess is that a VM turns out to be in a group, or in a network.
type guess struct {
	of      *endpoint
	group   client.GroupID
	network policy.Prefix
}

// about says whose membership it is. That is left out until a flow needs it, so that VMs can be alike.
func (c condition) about(e *endpoint) condition {
	if c.guess.group != "" {
		c.guess.of = e
	}
	return c
}

// held is one way in which a rule or a membership holds. It may have several.
type held[K comparable] struct {
	key K
	condition
}

// These stand for a group that is not known yet: one that the plan makes, and one that may also exist.
const newGroup, anyGroup client.GroupID = "?", "??"

func isUnknown(g client.GroupID) bool { return g == newGroup || g == anyGroup }

// anyPeer is that of a rule which is not known yet.
const anyPeer client.GroupID = "*"

// peerRule is a rule whose peer group may have no id yet.
type peerRule struct {
	policy.Rule
	peer client.GroupID
	list string
	// names is empty unless its peer is a DNS name.
	names domain.Pattern
}

// endpoint is a VM. Its address is zero if it has yet to be made, and asks for none.
type endpoint struct {
	name    string
	address policy.Addr
	groups  []held[client.GroupID]
	// called is when the outside can call it. Only a floating address that comes or goes limits that.
	called []condition
	// The plan may make it, also in place of another, or delete it.
	made, deleted bool
	// isNew says that it does not exist at the start.
	isNew bool
}

// timeline is a tenant throughout an apply.
type timeline struct {
	start *tenantPicture
	steps []step
	ids   map[string]client.GroupID // by the names that the plan leaves them
	rules map[client.GroupID][]held[peerRule]
	lists map[string][]held[policy.Prefix]
	// patterns are those of all rules, each before those beneath it.
	patterns []domain.Pattern
	vms      map[client.VMID]*endpoint
	vmIDs    map[string]client.VMID // likewise
	// The blocks change in blockStep, or in none if that is negative. If they are partial, the new ones may be any.
	oldBlocks, newBlocks []policy.Block
	blockStep            int
	partialBlocks        bool
	// ranges has each that the tenant has at the start, or is given.
	ranges []held[policy.Prefix]
}

func newTimeline(start *tenantPicture, steps []step) *timeline {
	t := &timeline{
		start: start, steps: latest(steps), ids: map[string]client.GroupID{}, rules: map[client.GroupID][]held[peerRule]{},
		vms: map[client.VMID]*endpoint{}, vmIDs: map[string]client.VMID{},
	}
	names := maps.Clone(start.nameOf)
	for _, s := range t.steps {
		maps.Copy(names, s.Renames)
	}
	for g, name := range names {
		t.ids[fold.Text(name)] = g
	}
	t.layRules()
	t.layLists()
	t.layPatterns()
	t.layMembers(t.layVMs())
	t.layFloating()
	t.layBlocks(t.steps)
	t.layRanges()
	return t
}

// latest blanks the steps whose resource Terraform has planned again.
func latest(steps []step) []step {
	steps, seen := slices.Clone(steps), map[string]bool{}
	for i, s := range slices.Backward(steps) {
		if seen[s.Resource] {
			steps[i] = step{}
		}
		seen[s.Resource] = s.Resource != ""
	}
	return steps
}

// group resolves a reference. A group that has yet to be made goes by its name.
func (t *timeline) group(ref client.GroupID) client.GroupID {
	return cmp.Or(t.ids[fold.Text(ref)], client.GroupID(fold.Text(ref)), newGroup)
}

// groupIn is group for a reference of a step, which may be unknown.
func (t *timeline) groupIn(s step, ref client.GroupID) client.GroupID {
	if ref == "" && s.Unpinned {
		return anyGroup
	}
	return t.group(ref)
}

func (t *timeline) vm(ref client.VMID) client.VMID {
	return cmp.Or(t.vmIDs[fold.Text(ref)], client.VMID(fold.Text(ref)))
}

// mayBe reports whether two groups can be the same.
func (t *timeline) mayBe(a, b client.GroupID) bool {
	return a == b || a == anyGroup || b == anyGroup || (a == newGroup || b == newGroup) && t.start.nameOf[a]+t.start.nameOf[b] == ""
}

func (t *timeline) compile(r client.Rule) peerRule {
	rule, peerName, _ := ruletext.Compile(r)
	compiled := peerRule{Rule: rule, list: r.PeerList}
	if pattern, isDomain := domain.Named(peerName); isDomain {
		compiled.names = pattern
	}
	if compiled.Peer = 0; r.PeerGroup != "" {
		compiled.peer = t.group(r.PeerGroup)
	}
	return compiled
}

// lay says when things hold, given those that do at the start, until when each would, and those that steps want. What a step surely wants never ends.
func lay[K comparable](start []K, until func(K) condition, wanted []held[K]) (all []held[K]) {
	kept, lasts := map[K]bool{}, map[K]bool{}
	for _, w := range wanted {
		kept[w.key] = kept[w.key] || !w.unsure
	}
	for _, key := range start {
		c := until(key)
		if kept[key] {
			c = condition{}
		}
		all, lasts[key] = append(all, held[K]{key, c}), c.phase == always
	}
	for _, w := range wanted {
		if !lasts[w.key] {
			all = append(all, w)
		}
	}
	return all
}

func (t *timeline) layRules() {
	start, until, wanted := map[client.GroupID][]peerRule{}, map[client.GroupID]condition{}, map[client.GroupID][]held[peerRule]{}
	for _, g := range t.start.groups {
		wanted[g.ID] = nil
		for _, r := range g.Rules {
			start[g.ID] = append(start[g.ID], t.compile(r))
		}
	}
	for i, s := range t.steps {
		for _, ref := range s.Emptied {
			until[t.group(ref)] = condition{phase: beforeStep, step: i}
		}
		for ref, rules := range s.Rules {
			g := t.groupIn(s, ref)
			for _, r := range rules.Known {
				wanted[g] = append(wanted[g], held[peerRule]{t.compile(r), condition{phase: afterStep, step: i, unsure: isUnknown(g)}})
			}
			for _, d := range []policy.Direction{policy.Ingress, policy.Egress} {
				if rules.Partial { // Its peer is no rule's, so it is new even to a group that allows everything now.
					everything := peerRule{Rule: policy.Rule{Direction: d, Proto: policy.AnyProto, Hi: lastPort}, peer: anyPeer}
					wanted[g] = append(wanted[g], held[peerRule]{everything, condition{phase: afterStep, step: i, unsure: true}})
				}
			}
		}
	}
	for g := range wanted {
		t.rules[g] = lay(start[g], func(peerRule) condition { return until[g] }, wanted[g])
	}
}

func (t *timeline) layLists() {
	until, wanted := map[string]condition{}, map[string][]held[policy.Prefix]{}
	for name := range t.start.lists {
		wanted[name] = nil
	}
	for i, s := range t.steps {
		for name, entries := range s.Lists {
			until[name] = condition{phase: beforeStep, step: i}
			for _, entry := range entries.Known {
				wanted[name] = append(wanted[name], held[policy.Prefix]{entry, condition{phase: afterStep, step: i, unsure: name == ""}})
			}
			if entries.Partial {
				wanted[name] = append(wanted[name], held[policy.Prefix]{condition: condition{phase: afterStep, step: i, unsure: true}})
			}
		}
	}
	t.lists = map[string][]held[policy.Prefix]{}
	for name := range wanted {
		t.lists[name] = lay(prefixesOf(cmp.Or(t.start.lists[name], &client.AddressList{}).Entries), func(policy.Prefix) condition { return until[name] }, wanted[name])
	}
}

// entriesOf takes a list that neither the tenant nor a step has for the one whose name is not known yet.
func (t *timeline) entriesOf(list string) []held[policy.Prefix] {
	if entries, known := t.lists[list]; known {
		return entries
	}
	return t.lists[""]
}

// layVMs returns the step of each VM that has one.
func (t *timeline) layVMs() map[client.VMID]int {
	stepOf := map[client.VMID]int{}
	for _, v := range t.start.vms {
		address, _ := ruletext.ParseCIDR(v.Address)
		t.vms[v.ID], t.vmIDs[fold.Text(v.Name)] = &endpoint{name: "VM " + v.Name, address: address.Addr}, v.ID
	}
	// An unanswered create made its namesake, unless a step of its own says what becomes of that.
	for i, s := range t.steps {
		if namesake := t.vmIDs[cmp.Or(s.VM, &stepVM{}).Name]; namesake != "" && s.VM.Unanswered {
			stepOf[namesake], t.vms[namesake].deleted = i, true
		}
	}
	for i, s := range t.steps {
		if s.VM == nil {
			continue
		}
		v := s.VM.ID
		if old := t.vms[v]; old != nil && s.VM.Address != 0 && s.VM.Address != old.address {
			stepOf[v], old.deleted, v = i, true, ""
		}
		if v = cmp.Or(v, client.VMID(fmt.Sprint("of step ", i))); t.vms[v] == nil {
			t.vms[v] = &endpoint{name: "VM " + cmp.Or(s.VM.Name, "(new)"), address: s.VM.Address, isNew: true}
		}
		stepOf[v], t.vms[v].made, t.vms[v].deleted = i, s.VM.Made, s.VM.Deleted
		if !s.VM.Deleted {
			t.vmIDs[s.VM.Name] = v
		}
	}
	return stepOf
}

func (t *timeline) layMembers(stepOf map[client.VMID]int) {
	type policyStep struct {
		group   client.GroupID
		members stepList[client.VMID]
		step    int
	}
	var policies []policyStep
	byPolicy, policyEnds, start := map[client.GroupID]bool{}, map[client.GroupID]condition{}, map[client.VMID][]client.GroupID{}
	for i := range t.start.groups {
		byPolicy[t.start.groups[i].ID] = policyHasMembers(&t.start.groups[i])
	}
	for i, s := range t.steps {
		for _, ref := range slices.Sorted(maps.Keys(s.Members)) {
			policies = append(policies, policyStep{t.groupIn(s, ref), s.Members[ref], i})
		}
		for _, ref := range s.Vacated {
			policyEnds[t.group(ref)] = condition{phase: beforeStep, step: i}
		}
	}
	for _, v := range t.start.vms {
		start[v.ID] = v.Groups
	}
	for v, e := range t.vms {
		var wanted []held[client.GroupID]
		i, hasStep := stepOf[v]
		if hasStep && t.steps[i].VM.Unanswered && e.isNew { // It may yet be made.
			for _, g := range t.steps[i].VM.Groups {
				start[v] = append(start[v], t.group(g))
			}
		}
		ofLife := e.isNew || e.deleted
		if hasStep && !e.deleted {
			for _, g := range t.steps[i].VM.Groups {
				wanted = append(wanted, held[client.GroupID]{t.groupIn(t.steps[i], g), condition{phase: afterStep, step: i, unsure: g == "", ofLife: ofLife}})
			}
		}
		for _, p := range policies {
			if _, listed := slices.BinarySearch(p.members.Known, v); listed || p.members.Partial && !e.deleted && (e.made || t.steps[p.step].Unpinned) {
				wanted = append(wanted, held[client.GroupID]{p.group, condition{phase: afterStep, step: p.step, unsure: !listed, guess: guess{group: p.group}}})
			}
		}
		e.groups = lay(start[v], func(g client.GroupID) condition {
			if end, ends := policyEnds[g]; ends || !hasStep || byPolicy[g] && !e.deleted {
				return end
			}
			return condition{phase: beforeStep, step: i, ofLife: ofLife}
		}, wanted)
	}
}

// layFloating passes over new VMs, whose own steps come first.
func (t *timeline) layFloating() {
	type address struct{}
	until, wanted := map[client.VMID]condition{}, map[client.VMID][]held[address]{}
	for i, s := range t.steps {
		move := s.Floating
		if move == nil {
			continue
		}
		until[t.vm(move.From)] = condition{phase: beforeStep, step: i}
		to := t.vm(move.To)
		for v, e := range t.vms {
			switch {
			case move.To != "" && v == to, move.ToUnknown && v == move.From && e.made:
				wanted[v] = append(wanted[v], held[address]{condition: condition{phase: afterStep, step: i}})
			case move.ToUnknown && s.Unpinned && !e.deleted:
				wanted[v] = append(wanted[v], held[address]{condition: condition{phase: afterStep, step: i, unsure: true}})
			}
		}
	}
	for _, v := range t.start.vms {
		var start []address
		if v.FloatingAddress != "" || until[v.ID].phase != always {
			start = []address{{}}
		}
		for _, h := range lay(start, func(address) condition { return until[v.ID] }, wanted[v.ID]) {
			t.vms[v.ID].called = append(t.vms[v.ID].called, h.condition)
		}
	}
	for _, e := range t.vms {
		if e.called == nil {
			e.called = []condition{{}}
		}
	}
}

// layBlocks takes all steps of blocks for one. A plan has only one list.
func (t *timeline) layBlocks(steps []step) {
	t.blockStep = -1
	sets, last := map[string]stepBlocks{}, -1
	for i, s := range steps {
		for _, set := range s.Blocks {
			sets[fmt.Sprint(set.By, "/", set.Set)], last = set, i
		}
	}
	for _, b := range t.start.blocks {
		t.oldBlocks = append(t.oldBlocks, flowsOf(b))
		if _, rewritten := sets[fmt.Sprint(b.By, "/", b.Set)]; !rewritten {
			t.newBlocks = append(t.newBlocks, flowsOf(b))
		}
	}
	for _, set := range sets {
		t.partialBlocks = t.partialBlocks || set.Partial
		for _, b := range set.Blocks {
			t.newBlocks = append(t.newBlocks, flowsOf(b))
		}
	}
	for _, blocks := range []*[]policy.Block{&t.oldBlocks, &t.newBlocks} {
		slices.SortFunc(*blocks, policy.Block.Compare)
		*blocks = slices.Compact(*blocks)
	}
	if t.partialBlocks || !slices.Equal(t.oldBlocks, t.newBlocks) {
		t.blockStep = last
	}
}
