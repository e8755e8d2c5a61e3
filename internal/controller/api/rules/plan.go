package rules

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/compile"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/policyfile"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// plan is the change that takes a tenant's groups to those of a file.
// It holds rules with their peers by folded name, since a new group has no id yet.
type plan struct {
	current *tenantPolicy
	change  change.Change
	lines   []int // of the file, for each edit
	now     model.Date
	// restsOnBlocks says that the plan is right only while the blocks stay as they were read.
	restsOnBlocks bool
}

// rewrite is a group whose rules differ.
type rewrite struct {
	name    string
	members int
}

func (p *tenantPolicy) rulesOf(g *model.Group) []model.RuleSpec {
	specs := make([]model.RuleSpec, len(g.Rules))
	for i, r := range g.Rules {
		specs[i] = p.byName(model.RuleSpec{Rule: r, Term: model.Term{Expires: p.calendar.Until(g.Expires(r))}})
		if text := g.RuleDescription(r); text != "" {
			specs[i].Description = &text
		}
	}
	return specs
}

func (p *tenantPolicy) byName(spec model.RuleSpec) model.RuleSpec {
	if name, ok := p.names[spec.Rule.Peer]; ok {
		spec.Rule.Peer, spec.PeerName = 0, fold.Text(name)
	}
	return spec
}

func describeSpec(spec model.RuleSpec) client.Rule {
	r := ruletext.DescribeNamed(spec.Rule, spec.PeerName)
	r.Description, r.Expires = spec.Description, spec.Term.Expires.Time()
	if r.PeerName != "" {
		r.CIDR, r.PeerGroup, r.PeerName = "", client.GroupID(r.PeerName), ""
	}
	return r
}

func (p *plan) add(line int, e change.Edit) {
	p.change.Edits, p.lines = append(p.change.Edits, e), append(p.lines, line)
}

// reach works out the edits. Groups are created before any rule is set, so that they may refer to each other.
// The default group cannot be deleted, so a file that leaves it out leaves it alone.
func (p *plan) reach(whole *policyfile.File) error {
	file := whole.Groups
	// The quota is all that bounds such a change, so a file far past it must not reach the log.
	t, listed := p.current.tenant, 0
	if len(file) > max(t.Quotas.Groups, t.Usage.Groups, model.MaxEdits) {
		return atLine(0, frame.Fail(client.CodeQuota, "", "the file has %d groups, and the quota is %d; ask the operator for more", len(file), t.Quotas.Groups))
	}
	for _, g := range file {
		listed += len(g.Rules)
		if listed > max(t.Quotas.Rules, t.Usage.Rules, model.MaxRulesPerChange) {
			return atLine(g.Line, frame.Fail(client.CodeQuota, "", "the file has %d rules by the end of this group, and the quota is %d; ask the operator for more", listed, t.Quotas.Rules))
		}
	}
	slices.SortFunc(file, func(a, b policyfile.Group) int { return cmp.Compare(fold.Text(a.Name), fold.Text(b.Name)) })
	existing := map[string]*model.Group{}
	for _, g := range p.current.groups {
		existing[fold.Text(g.Name)] = g
	}
	kept, err := p.putLists(whole.Lists)
	if err != nil {
		return err
	}
	kept[model.DefaultGroupName] = true
	for _, want := range file {
		kept[fold.Text(want.Name)] = true
		switch g := existing[fold.Text(want.Name)]; {
		case g == nil:
			p.add(want.Line, change.Edit{CreateGroup: &change.CreateGroup{Name: want.Name, Description: want.Description}})
		case g.Description != want.Description:
			p.add(want.Line, change.Edit{UpdateGroup: &change.UpdateGroup{Group: model.GroupRef{ID: g.ID}, Description: &want.Description}})
		}
	}
	for _, want := range file {
		var before, after []model.RuleSpec
		if g := existing[fold.Text(want.Name)]; g != nil {
			before = p.current.rulesOf(g)
		}
		for _, rule := range want.Rules {
			spec, err := compile.Rule("", rule.Rule)
			if err != nil {
				return err
			}
			if spec.Term.Over(p.now) {
				continue
			}
			if rule.PeerList != "" && !kept[spec.PeerName] {
				return noListInFile(rule, whole)
			}
			if spec = p.current.byName(spec); spec.Rule.Peer != 0 || spec.PeerName != "" && rule.PeerDNS == "" && rule.PeerService == "" && !kept[spec.PeerName] {
				return atLine(rule.Line, frame.Fail(client.CodeInvalid, "", "the file has no group %.80q: add it, or change the rule", rule.PeerGroup))
			}
			after = append(after, spec)
		}
		if len(after) > 2*model.MaxRulesPerGroup {
			return atLine(want.Line, frame.Fail(client.CodeInvalid, "", "a group can have at most %d rules each way", model.MaxRulesPerGroup))
		}
		if len(without(after, before))+len(without(before, after)) > 0 || !maps.Equal(descriptions(before), descriptions(after)) {
			p.add(want.Line, change.Edit{SetRules: &change.SetRules{Group: model.GroupRef{Name: want.Name}, Rules: after}})
		}
	}
	for _, g := range p.current.groups {
		if !kept[fold.Text(g.Name)] {
			p.add(0, change.Edit{DeleteGroup: &model.GroupRef{ID: g.ID}})
		}
	}
	return nil
}

// bare is a rule and its end, without its description.
func bare(r model.RuleSpec) model.RuleSpec {
	r.Description = nil
	return r
}

type described struct {
	rule model.RuleSpec
	text string
}

// descriptions pairs rules with their descriptions. A rule that is listed twice may have two.
func descriptions(rules []model.RuleSpec) map[described]bool {
	pairs := map[described]bool{}
	for _, r := range rules {
		if r.Description != nil {
			pairs[described{bare(r), *r.Description}] = true
		}
	}
	return pairs
}

// without returns the distinct rules of a that b lacks.
func without(a, b []model.RuleSpec) (rest []model.RuleSpec) {
	seen := make(map[model.RuleSpec]bool, len(b))
	for _, r := range b {
		seen[bare(r)] = true
	}
	for _, r := range a {
		if r = bare(r); !seen[r] {
			seen[r], rest = true, append(rest, r)
		}
	}
	return rest
}

// locate points the state machine's refusal at the line that caused it.
func (p *plan) locate(refusal *model.Error) *client.Error {
	if refusal.Edit == 0 || refusal.Edit > len(p.lines) { // a replayed refusal is of an earlier plan
		return frame.FromState(refusal)
	}
	return atLine(p.lines[refusal.Edit-1], frame.FromState(refusal))
}

// describe words what the dry run of the plan's change did.
func (p *plan) describe(tried trial) client.Plan {
	out := client.Plan{ETag: view.ETag(p.current.version), Edits: len(p.change.Edits), Creates: []string{}, Deletes: []string{}, Opens: []client.Access{}, Closes: []client.Access{}}
	words, spare := newPreviewer(tried.on, p.change.Tenant, tried.Preview), spareParts
	order := func(d model.Diff[model.Group]) string { // by name, and deleted groups last
		return fmt.Sprint(d.After == nil, fold.Text(cmp.Or(d.After, d.Before).Name))
	}
	slices.SortFunc(tried.Groups, func(a, b model.Diff[model.Group]) int { return cmp.Compare(order(a), order(b)) })
	for _, d := range tried.Groups {
		g, before, after := cmp.Or(d.After, d.Before), words.specs(d.Before), words.specs(d.After)
		if d.Before == nil {
			out.Creates = append(out.Creates, g.Name)
		} else if d.After == nil {
			out.Deletes = append(out.Deletes, g.Name)
		}
		r := rewrite{name: g.Name, members: tried.on.MemberCount(g.Tenant, g.ID)}
		out.Opens = append(out.Opens, r.beyond(after, before, &spare)...)
		out.Closes = append(out.Closes, r.beyond(before, after, &spare)...)
	}
	out.Opens, out.Closes = append(out.Opens, words.throughLists(true)...), append(out.Closes, words.throughLists(false)...)
	out.AddressLists, out.Ranges = listLines(tried.Lists), rangeLines(tried.Ranges)
	out.Blocks, out.Unblocks = blockLines(p.current.calendar, tried.Blocks)
	out.Replaces = words.replaced(tried.Preview)
	return out
}

// spareParts is how many more lines than rules a plan may have. Each rule of a group could otherwise be split by each other one.
const spareParts = 10_000

// beyond lists the traffic that the rules a allow and the rules b do not: widening
// tcp/80 to tcp/80-90 opens tcp/81-90 and closes nothing. A rule that b covers
// only in part is listed whole, if that is other than by ports, or if there are no lines to spare.
func (r rewrite) beyond(a, b []model.RuleSpec, spare *int) (access []client.Access) {
	b = slices.SortedFunc(slices.Values(b), func(x, y model.RuleSpec) int { return cmp.Compare(x.Rule.Lo, y.Rule.Lo) })
	var parts []portRange
	for _, spec := range without(a, b) {
		if parts = appendUncovered(parts[:0], spec, b); len(parts) > 1+*spare {
			parts = append(parts[:0], portRange{int(spec.Rule.Lo), int(spec.Rule.Hi)})
		}
		*spare -= max(len(parts)-1, 0)
		var from model.Date
		if i := slices.IndexFunc(b, func(other model.RuleSpec) bool { return other.Rule == spec.Rule && other.PeerName == spec.PeerName }); i >= 0 {
			from = b[i].Term.Expires
		}
		for _, part := range parts {
			spec.Rule.Lo, spec.Rule.Hi = uint16(part.lo), uint16(part.hi)
			access = append(access, client.Access{Group: r.name, Members: r.members, Rule: ruletext.Format(describeSpec(spec)), From: from.Time()})
		}
	}
	return access
}

type portRange struct{ lo, hi int }

// appendUncovered appends the ports of a rule that none of the others, which are sorted by their first port, allow.
func appendUncovered(parts []portRange, spec model.RuleSpec, others []model.RuleSpec) []portRange {
	next, last := int(spec.Rule.Lo), int(spec.Rule.Hi)
	for _, other := range others {
		lo, hi := int(other.Rule.Lo), int(other.Rule.Hi)
		divisible := ruletext.HasPorts(spec.Rule.Proto) || lo <= next && last <= hi
		if next > last || hi < next || lo > last || !divisible || !coversButForPorts(other, spec) {
			continue
		}
		if lo > next {
			parts = append(parts, portRange{next, lo - 1})
		}
		next = hi + 1
	}
	if next <= last {
		parts = append(parts, portRange{next, last})
	}
	return parts
}

func coversButForPorts(wide, narrow model.RuleSpec) bool {
	w, n := wide.Rule, narrow.Rule
	widePattern, isDomain := model.DomainNamed(wide.PeerName)
	narrowPattern, alsoDomain := model.DomainNamed(narrow.PeerName)
	switch {
	case w.Direction != n.Direction || w.Proto != n.Proto && w.Proto != policy.AnyProto,
		policy.Time(wide.Term.Expires).Before(policy.Time(narrow.Term.Expires)):
		return false
	case isDomain && alsoDomain:
		return widePattern.Includes(narrowPattern)
	case wide.PeerName != "":
		return wide.PeerName == narrow.PeerName && w.Peer == n.Peer
	case narrow.PeerName != "":
		return w.CIDR.Bits == 0 && narrowPattern != domain.API
	}
	return w.CIDR.Bits <= n.CIDR.Bits && w.CIDR.Contains(n.CIDR.Addr)
}
