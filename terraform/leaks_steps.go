package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// step is what one resource of a plan does to rules, members and blocks, in one change. It says how they end, and the cluster says how they begin.
// Groups are given by id or by name. The empty one is not known yet.
type step struct {
	// What names the resource to the user.
	What string
	// Rules has all that some groups are to allow. Emptied groups lose theirs, unless another step gives them some.
	Rules   map[client.GroupID]stepList[client.Rule] `json:",omitempty"`
	Emptied []client.GroupID                         `json:",omitempty"`
	// Members has all that some groups are to have.
	Members map[client.GroupID]stepList[client.VMID] `json:",omitempty"`
	Renames map[client.GroupID]string                `json:",omitempty"`
	VM      *stepVM                                  `json:",omitempty"`
	Blocks  []stepBlocks                             `json:",omitempty"`
}

// stepList is Partial if it will have more than the plan knows.
type stepList[T any] struct {
	Known   []T
	Partial bool `json:",omitempty"`
}

// stepVM has the groups that a VM is to be in, but for those whose members a policy has. A VM that is replaced counts as the same.
type stepVM struct {
	Ref     client.VMID
	Groups  []client.GroupID
	Deleted bool `json:",omitempty"`
}

type stepBlocks struct {
	client.BlockList
	Partial bool `json:",omitempty"`
}

// stepper is a model whose writes alter verdicts. For a destroy, the model is nil.
type stepper[M any] interface {
	step(was *M, replaces string) step
}

var (
	_ stepper[group]        = (*group)(nil)
	_ stepper[ruleSet]      = (*ruleSet)(nil)
	_ stepper[vm]           = (*vm)(nil)
	_ stepper[groupPolicy]  = (*groupPolicy)(nil)
	_ stepper[blocklist]    = (*blocklist)(nil)
	_ stepper[formerBlocks] = (*formerBlocks)(nil)
)

func (g *group) step(was *group, _ string) step {
	if g == nil || was == nil || g.Name.IsUnknown() {
		return step{}
	}
	return step{Renames: map[client.GroupID]string{was.id(): g.Name.ValueString()}}
}

func stepRules(lines types.Map) stepList[client.Rule] {
	return stepList[client.Rule]{parseRules(lines), lines.IsUnknown()}
}

func (s *ruleSet) step(was *ruleSet, _ string) step {
	made := step{What: "the palisade_rules of group " + cmp.Or(cmp.Or(s, was).Group.ValueString(), "(new)")}
	if was != nil {
		made.Emptied = []client.GroupID{client.GroupID(was.ID.ValueString())}
	}
	if s != nil {
		made.Rules = map[client.GroupID]stepList[client.Rule]{s.plannedGroup(): stepRules(s.Rules)}
	}
	return made
}

func (v *vm) step(was *vm, replaces string) step {
	name := cmp.Or(v, was).Name.ValueString()
	made := &stepVM{Ref: client.VMID(cmp.Or(cmp.Or(was, &vm{}).ID.ValueString(), replaces, name)), Deleted: v == nil}
	if v != nil {
		if made.Groups = v.groups(); v.Groups.IsUnknown() {
			made.Groups = []client.GroupID{""}
		}
	}
	return step{What: "the palisade_vm " + cmp.Or(name, "(new)"), VM: made}
}

func (p *groupPolicy) step(was *groupPolicy, _ string) step {
	made := step{What: "the palisade_policy", Rules: map[client.GroupID]stepList[client.Rule]{}, Members: map[client.GroupID]stepList[client.VMID]{}}
	p = cmp.Or(p, &groupPolicy{})
	groups, unknown := p.groups(), p.Groups.IsUnknown()
	for key, g := range cmp.Or(was, &groupPolicy{}).groups() {
		made.Rules[client.GroupID(key)] = stepList[client.Rule]{Partial: unknown}
		if _, stays := groups[key]; !g.members.IsNull() || !stays && !unknown && key != defaultGroup {
			made.Members[client.GroupID(key)] = stepList[client.VMID]{Partial: unknown}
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
	return made
}

func (l *blocklist) step(was *blocklist, _ string) step {
	made := step{What: "the palisade_blocklist"}
	for _, s := range cmp.Or(l, was).sets() {
		if l == nil {
			s.lines = types.MapNull(types.StringType)
		}
		made.Blocks = append(made.Blocks, stepBlocks{s.list(s.listed().except(nil)), s.lines.IsUnknown()})
	}
	return made
}

func (*formerBlocks) step(was *formerBlocks, _ string) step {
	return step{What: "the palisade_blocks", Blocks: []stepBlocks{{BlockList: was.set().list(nil)}}}
}

// warnOfLeak logs a step, and warns once if it and those before it could let a packet through that both ends of the plan deny.
// The resource that is planned last sees them all.
func warnOfLeak(ctx context.Context, c *call, s step) (err error) {
	l := &c.planLog
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.applying {
		return nil
	}
	if err := l.add(planEntry{Step: &s}); err != nil || l.warned || s.What == "" || len(l.steps) < 2 {
		return err
	}
	if l.start == nil {
		start, err := pictureOf(ctx, c.connection)
		if err != nil {
			return err
		}
		if start.blocks, err = client.All(c.Blocks(ctx, client.BlockFilter{})); err != nil {
			return err
		}
		l.start = start
	}
	found := findLeak(l.start, l.steps)
	if found == nil {
		return nil
	}
	early, late := l.steps[found.early], l.steps[found.late]
	advice := "Keep the groups with their rules and members in one palisade_policy, which applies them as one change, and give their VMs groups = []."
	if early.Blocks != nil || late.Blocks != nil {
		advice = "A palisade_policy applies rules and members as one change, but has no blocks."
	}
	c.warn("This plan can let through what both configurations deny",
		"Terraform applies each resource as a change of its own. If it applies %s before %s, then %s can pass in between, and goes on passing if the apply fails there.\n\n"+
			"%s For this plan, apply %[2]s first, with -target. The provider is not told of the order that depends_on gives, and assumes the worst of a value that is not known yet.",
		l.start.withNames(early.What), l.start.withNames(late.What), found.flow, advice)
	return l.add(planEntry{Warned: true})
}

// withNames puts a group's name in place of its id at the end of a text.
func (t *tenantPicture) withNames(what string) string {
	for _, g := range slices.Sorted(maps.Keys(t.nameOf)) {
		if rest, names := strings.CutSuffix(what, " "+fold.Text(g)); names {
			return fmt.Sprint(rest, " ", t.nameOf[g])
		}
	}
	return what
}
