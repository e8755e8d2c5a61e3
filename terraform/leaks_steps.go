package main

import (
	"cmp"

	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// step is what one resource of a plan does to rules, members, lists, blocks and ranges, in one change. It says how they end, and the cluster says how they begin.
// Groups are given by id or by name. The empty one is not known yet.
type step struct {
	// What names the resource to the user.
	What string
	// Resource is the same each time that Terraform plans one resource. It is empty if the step ends nothing, and so may be counted twice.
	Resource string `json:",omitempty"`
	// By is the process that planned it.
	By int
	// Unpinned says that it has an unknown group or VM which may be one that exists. Any other is one that the plan makes.
	Unpinned bool `json:",omitempty"`
	// Emptied groups lose their rules, but for those that the Rules of any step give them.
	Rules   map[client.GroupID]stepList[client.Rule] `json:",omitempty"`
	Emptied []client.GroupID                         `json:",omitempty"`
	// Vacated groups likewise lose their members.
	Members  map[client.GroupID]stepList[client.VMID] `json:",omitempty"`
	Vacated  []client.GroupID                         `json:",omitempty"`
	Renames  map[client.GroupID]string                `json:",omitempty"`
	VM       *stepVM                                  `json:",omitempty"`
	Floating *stepFloating                            `json:",omitempty"`
	// Lists has all the entries of some address lists, by name. The empty name is not known yet.
	Lists  map[string]stepList[policy.Prefix] `json:",omitempty"`
	Blocks []stepBlocks                       `json:",omitempty"`
	Range  *stepRange                         `json:",omitempty"`
}

func (s step) isBeyondPolicies() bool { return s.Blocks != nil || s.Floating != nil || s.Range != nil }

// stepList is Partial if it will have more than the plan knows.
type stepList[T any] struct {
	Known   []T
	Partial bool `json:",omitempty"`
}

// stepVM has the groups that a VM is to be in, but for those whose members a policy has. A VM that is replaced counts as the same, unless it asks for another address.
type stepVM struct {
	// ID is empty for a new VM. Name is folded.
	ID            client.VMID
	Name          string
	Groups        []client.GroupID
	Made, Deleted bool `json:",omitempty"`
	// Address is zero unless it asks for one that is known.
	Address policy.Addr `json:",omitempty"`
	// Unanswered marks the destroy of a VM whose create got no answer. Its Groups are those that it was to have.
	Unanswered bool `json:",omitempty"`
}

// stepFloating moves an address. Either VM may be none.
type stepFloating struct {
	From, To  client.VMID
	ToUnknown bool `json:",omitempty"`
}

// stepRange puts one range in another's place. Either may be zero, for none.
type stepRange struct {
	From, To  policy.Prefix
	ToUnknown bool `json:",omitempty"`
}

type stepBlocks struct {
	client.BlockList
	Partial bool `json:",omitempty"`
}

// stepper is a model whose writes alter verdicts. For a destroy, the model is nil.
type stepper[M any] interface {
	steps(was *M, replaces string) []step
}

var (
	_ stepper[group]           = (*group)(nil)
	_ stepper[ruleSet]         = (*ruleSet)(nil)
	_ stepper[vm]              = (*vm)(nil)
	_ stepper[floatingAddress] = (*floatingAddress)(nil)
	_ stepper[groupPolicy]     = (*groupPolicy)(nil)
	_ stepper[addressList]     = (*addressList)(nil)
	_ stepper[ownRange]        = (*ownRange)(nil)
	_ stepper[blocklist]       = (*blocklist)(nil)
	_ stepper[formerBlocks]    = (*formerBlocks)(nil)
)

func stepsOf[M any](m, was *M, replaces string) []step {
	if s, ok := any(m).(stepper[M]); ok {
		return s.steps(was, replaces)
	}
	return nil
}

func (g *group) steps(was *group, _ string) []step {
	if g == nil || was == nil || g.Name.IsUnknown() || g.Name.Equal(was.Name) {
		return nil
	}
	return []step{{Renames: map[client.GroupID]string{was.id(): g.Name.ValueString()}}}
}

func stepRules(lines types.Map) stepList[client.Rule] {
	return stepList[client.Rule]{parseRules(lines), lines.IsUnknown()}
}

// steps has a second for the create of a replacement. That may come first, and then both sets are in force.
func (s *ruleSet) steps(was *ruleSet, replaces string) []step {
	ofGroup := " of group " + cmp.Or(cmp.Or(s, was).Group.ValueString(), "(new)")
	made := step{What: "the palisade_rules" + ofGroup}
	if s != nil {
		made.Rules = map[client.GroupID]stepList[client.Rule]{s.plannedGroup(): stepRules(s.Rules)}
	}
	switch {
	case was != nil:
		made.Resource, made.Emptied = "rules "+was.ID.ValueString()+was.SetID.ValueString(), []client.GroupID{was.plannedGroup()}
		if was.isUnanswered() {
			made.Emptied[0] = client.GroupID(was.Group.ValueString())
		}
		if s == nil {
			made.What = "the destroy of " + made.What
		}
	case replaces != "":
		return []step{made, {What: "the destroy of the former palisade_rules" + ofGroup, Emptied: []client.GroupID{client.GroupID(replaces)}}}
	}
	return []step{made}
}

func (v *vm) steps(was *vm, replaces string) []step {
	name := cmp.Or(v, was).Name.ValueString()
	what := "the palisade_vm " + cmp.Or(name, "(new)")
	made := &stepVM{ID: cmp.Or(cmp.Or(was, &vm{}).id(), client.VMID(replaces)), Name: fold.Text(name), Made: was == nil, Deleted: v == nil}
	if v != nil {
		made.Address = networkOf(v.FixedAddress).Addr
		if made.Groups = v.groups(); v.Groups.IsUnknown() {
			made.Groups = []client.GroupID{""}
		}
	} else if what = "the destroy of " + what; was.isUnanswered() {
		made.Unanswered, made.Groups = true, was.groups()
	}
	return []step{{What: what, Resource: cmp.Or(string(made.ID), made.Name), VM: made}}
}

func (f *floatingAddress) steps(was *floatingAddress, _ string) []step {
	made := step{What: "the palisade_floating_address " + cmp.Or(cmp.Or(was, f).ID.ValueString(), "(new)"), Floating: new(stepFloating)}
	if was != nil {
		made.Resource, made.Floating.From = "address "+was.ID.ValueString(), client.VMID(was.VMID.ValueString())
		if was.isUnanswered() {
			made.Floating.From = client.VMID(was.VM.ValueString())
		}
	}
	if f == nil {
		made.What = "the destroy of " + made.What
	} else {
		made.Floating.To, made.Floating.ToUnknown = client.VMID(f.VM.ValueString()), f.VM.IsUnknown()
	}
	return []step{made}
}

// steps ends nothing in a group that the policy takes over, since it would refuse to.
func (p *groupPolicy) steps(was *groupPolicy, _ string) []step {
	made := step{What: "the palisade_policy", Rules: map[client.GroupID]stepList[client.Rule]{}, Members: map[client.GroupID]stepList[client.VMID]{}}
	if p == nil {
		p, made.What = &groupPolicy{}, "the destroy of "+made.What
	}
	groups, unknown := p.groups(), p.Groups.IsUnknown()
	for key, g := range cmp.Or(was, &groupPolicy{}).groups() {
		made.Resource, made.Emptied = was.SetID.ValueString(), append(made.Emptied, client.GroupID(key))
		if next, stays := groups[key]; !g.members.IsNull() && (unknown || !next.members.IsNull()) || !stays && !unknown && key != defaultGroup {
			made.Vacated = append(made.Vacated, client.GroupID(key))
		}
		if unknown {
			made.Rules[client.GroupID(key)] = stepList[client.Rule]{Partial: true}
		}
	}
	if unknown {
		made.Rules[""], made.Members[""] = stepList[client.Rule]{Partial: true}, stepList[client.VMID]{Partial: true}
	}
	for key, g := range groups {
		made.Rules[client.GroupID(key)] = stepRules(g.rules)
		if !g.members.IsNull() {
			made.Members[client.GroupID(key)] = stepList[client.VMID]{g.memberIDs(), !g.knowsMembers()}
		}
	}
	made.Lists = map[string]stepList[policy.Prefix]{}
	for name := range cmp.Or(was, &groupPolicy{}).lists() {
		made.Resource, made.Lists[name] = was.SetID.ValueString(), stepList[policy.Prefix]{Partial: p.AddressLists.IsUnknown()}
	}
	for name, l := range p.lists() {
		made.Lists[name] = l.stepEntries()
	}
	if p.AddressLists.IsUnknown() {
		made.Lists[""] = stepList[policy.Prefix]{Partial: true}
	}
	return []step{made}
}

func (l writtenList) stepEntries() stepList[policy.Prefix] {
	return stepList[policy.Prefix]{l.prefixes(), l.entries.IsUnknown()}
}

// steps has none for a destroy, which is refused while any rule names the list.
func (l *addressList) steps(was *addressList, _ string) []step {
	if l == nil {
		return nil
	}
	name := l.name()
	made := step{What: "the palisade_address_list " + cmp.Or(name, "(new)"), Lists: map[string]stepList[policy.Prefix]{name: l.written().stepEntries()}}
	if was != nil {
		made.Resource = "list " + was.name()
	}
	return []step{made}
}

func (r *ownRange) steps(was *ownRange, _ string) []step {
	made := step{What: "the palisade_range " + cmp.Or(cmp.Or(r, was).CIDR.ValueString(), "(new)"), Range: new(stepRange)}
	if was != nil {
		made.Resource, made.Range.From = "range "+was.ID.ValueString(), networkOf(was.ID)
	}
	if r == nil {
		made.What = "the destroy of " + made.What
	} else {
		made.Range.To, made.Range.ToUnknown = networkOf(r.CIDR), r.CIDR.IsUnknown()
	}
	return []step{made}
}

func (l *blocklist) steps(was *blocklist, _ string) []step {
	made := step{What: "the palisade_blocklist"}
	if l == nil {
		made.What = "the destroy of " + made.What
	}
	for _, s := range cmp.Or(l, was).sets() {
		if l == nil {
			s.lines = types.MapNull(types.StringType)
		}
		made.Blocks = append(made.Blocks, stepBlocks{s.list(s.listed().except(nil)), s.lines.IsUnknown()})
	}
	return []step{made}
}

func (*formerBlocks) steps(was *formerBlocks, _ string) []step {
	return []step{{What: "the palisade_blocks", Blocks: []stepBlocks{{BlockList: was.set().list(nil)}}}}
}
