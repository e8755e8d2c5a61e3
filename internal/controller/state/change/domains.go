package change

import (
	"maps"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// domainID is that of a pattern. A new one is stored only if some rule has it once all edits are made.
func (ed *Editor) domainID(p domain.Pattern) id.Group {
	if d := ed.base.Domain(ed.Tenant.ID, p); d != nil {
		return d.ID
	}
	if ed.domains == nil {
		ed.domains = map[domain.Pattern]*model.Domain{}
	}
	if ed.domains[p] == nil {
		ed.domains[p] = &model.Domain{ID: ed.newPeerID(), Tenant: ed.Tenant.ID, Pattern: p}
	}
	return ed.domains[p].ID
}

func (d *Draft) findDomain(peer id.Group) *model.Domain {
	for _, drafted := range d.domains {
		if drafted.ID == peer {
			return drafted
		}
	}
	return d.base.FindDomain(peer)
}

// settleDomains starts those that get their first rule, and ends those that lose their last.
func (d *Draft) settleDomains(e *Effect) {
	var gained map[id.Group]int
	for _, diff := range e.Groups {
		if d.domains == nil && d.base.DomainCount(diff.Either().Tenant) == 0 {
			continue
		}
		model.WalkChanges(diff.Before.RulesOrNone(), diff.After.RulesOrNone(), policy.Rule.Compare, func(r policy.Rule, by int) {
			if r.Direction == policy.Egress && r.Peer != 0 {
				if gained == nil {
					gained = map[id.Group]int{}
				}
				gained[r.Peer] += by
			}
		})
	}
	if gained == nil {
		return
	}
	drafted := make(map[id.Group]*model.Domain, len(d.domains))
	for _, fresh := range d.domains {
		drafted[fresh.ID] = fresh
	}
	for _, peer := range slices.Sorted(maps.Keys(gained)) {
		if fresh := drafted[peer]; fresh != nil {
			e.editDomain(policy.AddDomain, model.Diff[model.Domain]{After: fresh})
		} else if held := d.base.FindDomain(peer); held != nil && !d.namedByMoreThan(-gained[peer], held) {
			e.editDomain(policy.RemoveDomain, model.Diff[model.Domain]{Before: held})
		}
	}
}

func (e *Effect) editDomain(kind policy.OpKind, diff model.Diff[model.Domain]) {
	d := diff.Either()
	ops := e.Of(d.Tenant)
	e.Domains, *ops = append(e.Domains, diff), append(*ops, policy.Op{Kind: kind, Group: d.ID, Digest: d.Pattern.Digest()})
}

// namedByMoreThan counts the stored rules that have a domain.
func (d *Draft) namedByMoreThan(rules int, held *model.Domain) bool {
	for _, n := range d.base.TenantOrNone(held.Tenant).Referrers(held.ID) {
		if rules -= n; rules < 0 {
			return true
		}
	}
	return false
}

// checkDomains judges those that the whole change starts and ends. It refuses only growth.
func (ed *Editor) checkDomains(diffs []model.Diff[model.Domain]) *model.Error {
	if len(diffs) == 0 {
		return nil
	}
	was := ed.base.DomainCount(ed.Tenant.ID)
	now := was
	for _, diff := range diffs {
		if diff.After == nil {
			now--
			continue
		}
		now++
		if ed.base.IsTenantsOwn(diff.After.Pattern) {
			return model.Refuse(model.CodeInvalid, "peer_dns", "%s stands for your own VMs, which no rule reaches by a DNS name: name one of their groups instead", diff.After.Pattern)
		}
	}
	if limit := ed.Tenant.Quotas.DomainLimit(); now > max(was, limit) {
		return model.Refuse(model.CodeQuota, "", "tenant %s would have %d DNS names in its rules, and the quota is %d; remove some, or ask the operator for more", ed.Tenant.Name, now, limit)
	}
	return nil
}

// hintAtDomain adds to the refusal of a peer group that looks like a DNS name.
func hintAtDomain(missing *model.Error, spec *model.RuleSpec) {
	if spec.Rule.Direction == policy.Egress && strings.Contains(spec.PeerName, ".") && domain.Pattern(spec.PeerName).Check() == nil {
		missing.Message += "; for the DNS name, write " + domain.Mark + spec.PeerName
	}
}
