package rules

import (
	"cmp"
	"math"
	"slices"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A preview is partial once it has so many lines each way, or has taken so many steps.
// A step compares two rules, and it takes readingSteps to get one ready for that.
const (
	previewLines = 500
	previewSteps = 20_000_000
	readingSteps = 20
)

// previewer words the outcome of a dry run.
type previewer struct {
	state   *store.View
	tenant  id.Tenant
	changed map[id.Group]model.Diff[model.Group]
	lists   []model.Diff[model.AddressList]
	domains map[id.Group]*model.Domain // that the change starts or ends
	steps   int
}

// side is the tenant before or after the change. What is only on one side is what the change closes or opens.
type side struct {
	*previewer
	after bool
	only  []client.Effect
	// These also hold what the other side lacks.
	quarantines, addresses []string
}

func newPreviewer(st *store.View, tenant id.Tenant, dry apply.Preview) *previewer {
	p := &previewer{state: st, tenant: tenant, lists: dry.Lists, changed: map[id.Group]model.Diff[model.Group]{}}
	p.domains = make(map[id.Group]*model.Domain, len(dry.Domains))
	for _, d := range dry.Domains {
		p.domains[d.Either().ID] = d.Either()
	}
	for _, d := range dry.Groups {
		p.changed[cmp.Or(d.After, d.Before).ID] = d
	}
	return p
}

func describePreview(st *store.View, tenant id.Tenant, dry apply.Preview) client.Preview {
	p := newPreviewer(st, tenant, dry)
	before, after := &side{previewer: p, only: []client.Effect{}}, &side{previewer: p, after: true, only: []client.Effect{}}
	owner, _ := st.Tenant(tenant)
	switch was, will := len(owner.Quarantines) > 0, len(dry.Quarantines) > 0; {
	case was && !will:
		after.addAllRules(dry.Groups)
	case will && !was:
		before.addAllRules(nil)
	default:
		for _, d := range dry.Groups {
			after.compareGroup(d.After, d.Before)
			before.compareGroup(d.Before, d.After)
		}
		for _, s := range []*side{before, after} {
			for _, access := range p.throughLists(s.after) {
				s.only = append(s.only, client.Effect{Access: access})
			}
		}
		for _, d := range dry.VMs {
			after.compareVM(d.After, d.Before, before)
			before.compareVM(d.Before, d.After, after)
		}
	}
	after.compareQuarantines(nil, dry.Quarantines, owner.Quarantines)
	before.compareQuarantines(nil, owner.Quarantines, dry.Quarantines)
	for _, d := range dry.VMs {
		after.compareExposure(d.After, d.Before)
		before.compareExposure(d.Before, d.After)
	}
	out := client.Preview{
		ETag: view.ETag(owner.PolicyVersion), Opens: firstLines(after.only), Closes: firstLines(before.only), Blocks: []string{}, Unblocks: []string{},
		Quarantines: firstLines(after.quarantines), Lifts: firstLines(before.quarantines),
		Attaches: firstLines(after.addresses), Detaches: firstLines(before.addresses),
		AddressLists: listLines(dry.Lists), Ranges: rangeLines(dry.Ranges),
		Partial: after.full() || before.full() || len(dry.Blocks) > previewLines,
	}
	replaced := p.replaced(dry)
	blocks, unblocks := blockLines(p.state.Calendar(), firstLines(dry.Blocks))
	out.Blocks, out.Unblocks, out.Replaces = append(out.Blocks, blocks...), append(out.Unblocks, unblocks...), firstLines(replaced)
	out.Partial = out.Partial || len(replaced) > previewLines
	return out
}

func blockLines(cal model.Calendar, changes []model.BlockChange) (blocks, unblocks []string) {
	for _, b := range changes {
		if b.After == nil || b.Before != nil && policy.Time(b.After.Until(cal)).Before(policy.Time(b.Before.Until(cal))) {
			unblocks = append(unblocks, ruletext.FormatBlock(view.Block(cal, b.Before)))
		}
		if b.After != nil && (b.Before == nil || b.Before.Until(cal) != b.After.Until(cal)) {
			blocks = append(blocks, ruletext.FormatBlock(view.Block(cal, b.After)))
		}
	}
	return blocks, unblocks
}

// replaced words, as they now are, the rules and blocks that stay with another end or description.
func (p *previewer) replaced(dry apply.Preview) (lines []string) {
	add := func(line, description string) {
		if description != "" {
			line += " # " + description
		}
		lines = append(lines, line)
	}
	for _, d := range dry.Groups {
		if d.Before == nil || d.After == nil {
			continue
		}
		for r := range d.Before.Restated(d.After) {
			add(d.Before.Name+": "+ruletext.Format(describeSpec(p.spec(d.Before, r))), d.Before.RuleDescription(r))
		}
	}
	for _, b := range dry.Blocks {
		cal := p.state.Calendar() // A plan with no edits has no state.
		if b.Before != nil && b.After != nil && (b.Before.Until(cal) != b.After.Until(cal) || b.Before.Description != b.After.Description) {
			add(ruletext.FormatBlock(view.Block(cal, b.Before)), b.Before.Description)
		}
	}
	return lines
}

func firstLines[T any](lines []T) []T { return lines[:min(len(lines), previewLines)] }

func (s *side) full() bool {
	return max(len(s.only), len(s.quarantines), len(s.addresses)) > previewLines || s.steps > previewSteps
}

func (p *previewer) group(key id.Group, after bool) *model.Group {
	if d, changes := p.changed[key]; changes && after {
		return d.After
	}
	return p.state.Group(p.tenant, model.GroupRef{ID: key})
}

// spec gives a peer the same name on both sides, so that a rename opens and closes nothing.
func (p *previewer) spec(g *model.Group, r policy.Rule) model.RuleSpec {
	p.steps += readingSteps
	spec := model.RuleSpec{Rule: r, Term: model.Term{Expires: p.state.Calendar().Until(g.Expires(r))}}
	if r.Peer != 0 {
		spec.PeerName = p.peerName(r.Peer)
	}
	return spec
}

func (p *previewer) peerName(peer id.Group) string {
	if g := cmp.Or(p.group(peer, true), p.group(peer, false)); g != nil {
		return g.Name
	}
	if d := cmp.Or(p.state.FindDomain(peer), p.domains[peer]); d != nil {
		return d.PeerName()
	}
	if l := p.state.FindList(peer); l != nil {
		return l.PeerName()
	}
	return p.lists[slices.IndexFunc(p.lists, func(d model.Diff[model.AddressList]) bool { return d.Either().ID == peer })].After.PeerName()
}

func (p *previewer) specs(g *model.Group) (specs []model.RuleSpec) {
	if g == nil {
		return nil
	}
	for _, r := range g.Rules {
		specs = append(specs, p.spec(g, r))
	}
	return specs
}

// addBeyond notes what a group allows and some other rules do not.
func (s *side) addBeyond(g *model.Group, others []model.RuleSpec, vm string) {
	s.steps += (len(g.Rules) + readingSteps) * len(others)
	if s.full() {
		return
	}
	spare := previewLines
	for _, access := range (rewrite{name: g.Name, members: s.state.MemberCount(g.Tenant, g.ID)}).beyond(s.specs(g), others, &spare) {
		s.only = append(s.only, client.Effect{Access: access, VM: vm})
	}
}

// compareGroup takes a group as it is on this side, and on the other.
func (s *side) compareGroup(here, there *model.Group) {
	if here != nil && !s.full() {
		s.addBeyond(here, s.specs(there), "")
	}
}

// addAllRules is for the only side on which the whole tenant is out of quarantine. It takes any new groups from diffs.
func (s *side) addAllRules(diffs []model.Diff[model.Group]) {
	for _, g := range s.state.Groups(s.tenant, "", math.MaxInt).Items {
		s.compareGroup(s.group(g.ID, s.after), nil)
	}
	for _, d := range diffs {
		if d.Before == nil {
			s.compareGroup(d.After, nil)
		}
	}
}

// compareVM notes what follows from the memberships that a VM has in force only on this side.
func (s *side) compareVM(here, there *model.VM, other *side) {
	there = cmp.Or(there, &model.VM{})
	if here == nil || s.full() || slices.Equal(here.GroupsInForce(), there.GroupsInForce()) {
		return
	}
	var allowedThere []model.RuleSpec
	for _, key := range there.GroupsInForce() {
		allowedThere = append(allowedThere, s.specs(s.group(key, other.after))...)
	}
	for _, key := range here.GroupsInForce() {
		if !slices.Contains(there.GroupsInForce(), key) {
			s.addBeyond(s.group(key, s.after), allowedThere, here.Name)
			s.addRulesNaming(key, here.Name)
		}
	}
}

// compareExposure notes the floating address and the quarantines that a VM has only on this side.
func (s *side) compareExposure(here, there *model.VM) {
	if here == nil {
		return
	}
	there = cmp.Or(there, &model.VM{})
	if here.Floating != 0 && here.Floating != there.Floating {
		s.addresses = append(s.addresses, here.Floating.String()+" to VM "+here.Name)
	}
	s.compareQuarantines(here, here.Quarantines, there.Quarantines)
}

// compareQuarantines takes those of a VM, or with nil those of the whole tenant.
func (s *side) compareQuarantines(of *model.VM, here, there []model.Quarantine) {
	for _, q := range here {
		if slices.ContainsFunc(there, q.SameKind) {
			continue
		}
		line := client.Quarantine{By: view.OwnerRole(q.ByOperator), Suspends: q.Suspends, WholeTenant: of == nil}.String()
		if of != nil {
			line += " of VM " + of.Name
		}
		s.quarantines = append(s.quarantines, line)
	}
}

// addRulesNaming notes the rules that match a VM through one of its groups. Those that the change adds have lines of their own.
func (s *side) addRulesNaming(peer id.Group, vm string) {
	for _, key := range s.state.Referrers(s.tenant, peer) {
		g := s.group(key, s.after)
		s.steps += readingSteps
		if g == nil || s.full() {
			continue
		}
		for _, r := range g.Rules {
			if r.Peer == peer {
				access := client.Access{Group: g.Name, Members: s.state.MemberCount(g.Tenant, key), Rule: ruletext.Format(describeSpec(s.spec(g, r)))}
				s.only = append(s.only, client.Effect{Access: access, Peer: vm})
			}
		}
	}
}
