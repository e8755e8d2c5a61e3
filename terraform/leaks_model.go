package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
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
}

// anyNewGroup stands for every group whose id is not known yet.
const anyNewGroup client.GroupID = "?"

// peerRule is a rule whose peer group may have no id yet.
type peerRule struct {
	policy.Rule
	peer client.GroupID
}

// endpoint is a VM. Its address is zero if it has yet to be made.
type endpoint struct {
	name    string
	address policy.Addr
	groups  map[client.GroupID]condition
}

// timeline is a tenant throughout an apply.
type timeline struct {
	start *tenantPicture
	steps []step
	ids   map[string]client.GroupID // by the names that the plan leaves them
	rules map[client.GroupID]map[peerRule]condition
	vms   map[client.VMID]*endpoint
	// The blocks change in blockStep, or in none if that is negative. If they are partial, the new ones may be any.
	oldBlocks, newBlocks []policy.Block
	blockStep            int
	partialBlocks        bool
}

func newTimeline(start *tenantPicture, steps []step) *timeline {
	t := &timeline{start: start, steps: steps, ids: map[string]client.GroupID{}, rules: map[client.GroupID]map[peerRule]condition{}, vms: map[client.VMID]*endpoint{}}
	names := maps.Clone(start.nameOf)
	for _, s := range steps {
		maps.Copy(names, s.Renames)
	}
	for g, name := range names {
		t.ids[fold.Text(name)] = g
	}
	t.layRules(steps)
	t.layMembers(steps)
	t.layBlocks(steps)
	return t
}

// group resolves a reference. A group that has yet to be made goes by its name.
func (t *timeline) group(ref client.GroupID) client.GroupID {
	return cmp.Or(t.ids[fold.Text(ref)], client.GroupID(fold.Text(ref)), anyNewGroup)
}

func (t *timeline) compile(rules []client.Rule) map[peerRule]condition {
	all := map[peerRule]condition{}
	for _, r := range rules {
		rule, _, _ := ruletext.Compile(r)
		compiled := peerRule{Rule: rule}
		if compiled.Peer = 0; r.PeerGroup != "" {
			compiled.peer = t.group(r.PeerGroup)
		}
		all[compiled] = condition{}
	}
	return all
}

// change makes held, which is how things begin, end as wanted. It passes over what is not the step's to end.
func change[K comparable](held, wanted map[K]condition, by condition, mayEnd func(K) bool) {
	for key := range held {
		if _, stays := wanted[key]; !stays && mayEnd(key) {
			held[key] = condition{phase: beforeStep, step: by.step, ofLife: by.ofLife}
		}
	}
	for key, c := range wanted {
		if _, isThere := held[key]; !isThere {
			held[key] = condition{afterStep, by.step, c.unsure || by.unsure, by.ofLife}
		}
	}
}

func (t *timeline) layRules(steps []step) {
	for _, g := range t.start.groups {
		t.rules[g.ID] = t.compile(g.Rules)
	}
	type ending struct {
		step  int
		rules stepList[client.Rule]
	}
	endings := map[client.GroupID][]ending{}
	for i, s := range steps {
		for _, ref := range s.Emptied {
			endings[t.group(ref)] = []ending{{step: i}}
		}
	}
	for i, s := range steps {
		for ref, rules := range s.Rules {
			g := t.group(ref)
			if g != anyNewGroup {
				endings[g] = nil // Terraform may plan one resource several times.
			}
			endings[g] = append(endings[g], ending{i, rules})
		}
	}
	for g, all := range endings {
		if t.rules[g] == nil {
			t.rules[g] = map[peerRule]condition{}
		}
		for _, e := range all {
			wanted := t.compile(e.rules.Known)
			for _, d := range []policy.Direction{policy.Ingress, policy.Egress} {
				if e.rules.Partial { // Its peer is no rule's, so it is new even to a group that allows everything now.
					wanted[peerRule{policy.Rule{Direction: d, Proto: policy.AnyProto, Hi: lastPort}, anyPeer}] = condition{unsure: true}
				}
			}
			change(t.rules[g], wanted, condition{step: e.step}, func(peerRule) bool { return g != anyNewGroup })
		}
	}
}

// anyPeer is that of a rule which is not known yet.
const anyPeer client.GroupID = "*"

func (t *timeline) layMembers(steps []step) {
	byName, byPolicy := map[string]client.VMID{}, map[client.GroupID]bool{}
	for _, v := range t.start.vms {
		address, _ := ruletext.ParseCIDR(v.Address)
		e := &endpoint{name: "VM " + v.Name, address: address.Addr, groups: map[client.GroupID]condition{}}
		for _, g := range v.Groups {
			e.groups[g] = condition{}
		}
		t.vms[v.ID], byName[fold.Text(v.Name)] = e, v.ID
	}
	for i := range t.start.groups {
		byPolicy[t.start.groups[i].ID] = policyHasMembers(&t.start.groups[i])
	}
	vmSteps, memberSteps := map[client.VMID]int{}, map[client.GroupID]int{}
	for i, s := range steps {
		if s.VM != nil {
			vmSteps[cmp.Or(byName[fold.Text(s.VM.Ref)], s.VM.Ref, client.VMID(fmt.Sprint("of step ", i)))] = i
		}
		for ref := range s.Members {
			memberSteps[ref] = i
		}
	}
	for ref, i := range vmSteps {
		s, wanted := steps[i].VM, map[client.GroupID]condition{}
		isNew := t.vms[ref] == nil
		if isNew {
			t.vms[ref] = &endpoint{name: "VM " + string(ref), groups: map[client.GroupID]condition{}}
		}
		for _, g := range s.Groups {
			wanted[t.group(g)] = condition{unsure: g == ""}
		}
		change(t.vms[ref].groups, wanted, condition{step: i, ofLife: isNew || s.Deleted}, func(g client.GroupID) bool { return !byPolicy[g] })
	}
	for ref, i := range memberSteps {
		t.layGroup(t.group(ref), steps[i].Members[ref], i)
	}
}

// layGroup gives a group the members of a policy. Those that are not known yet are new VMs.
func (t *timeline) layGroup(g client.GroupID, members stepList[client.VMID], step int) {
	for v := range t.start.members[g] {
		if _, stays := slices.BinarySearch(members.Known, v); !stays {
			t.vms[v].groups[g] = condition{phase: beforeStep, step: step}
		}
	}
	for _, v := range members.Known {
		if e := t.vms[v]; e != nil && !t.start.members[g][v] {
			e.groups[g] = condition{phase: afterStep, step: step}
		}
	}
	if members.Partial {
		t.vms[client.VMID("in "+g)] = &endpoint{name: "a new VM", groups: map[client.GroupID]condition{g: {phase: afterStep, step: step, unsure: g == anyNewGroup}}}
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
