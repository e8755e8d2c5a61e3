package store

import (
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

func (t *tenant) setDomain(v id.Version, op *policy.Op) error {
	var cells [1]layout.Cell
	d := bpf.As[layout.Domain](&cells)
	if d.To, *bpf.As[domain.Digest](&d.Digest) = id.Forever, op.Digest; op.Kind == policy.RemoveDomain {
		d.To = v
	}
	return t.put(layout.DomainKey|layout.Key(op.Group), cells[:])
}

// DomainsOf is policy.Table.DomainsOf. It fails while the stores hold a part of an update.
func (t *Tables) DomainsOf(owner id.Tenant, a policy.Addr) (map[domain.Digest]bool, bool) {
	t.editing.Lock()
	defer t.editing.Unlock()
	tenant := t.tenants[owner]
	if t.Failed || tenant == nil {
		return nil, false
	}
	digests, seen := map[domain.Digest]bool{}, map[id.Group]bool{}
	k := layout.BindingKey | layout.Key(a)
	for n := tenant.find(k); n != 0; n = tenant.earlier(k, n) {
		for _, g := range tenant.groupsOf(n) {
			if !seen[g] {
				seen[g] = true
				tenant.addDomains(digests, g)
			}
		}
	}
	return digests, true
}

func (t *tenant) addDomains(digests map[domain.Digest]bool, g id.Group) {
	for _, rule := range t.appendBoxes(nil, t.find(layout.EgressKey|layout.Key(g))) {
		if n := t.find(layout.DomainKey | layout.Key(rule.Groups.Last)); n != 0 && rule.To > t.floor {
			digests[*bpf.As[domain.Digest](&at[layout.Domain](t.store, n).Digest)] = true
		}
	}
}
