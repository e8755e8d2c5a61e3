package store

import (
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Natural has the state's lists in the order of fold.CompareNatural. Each page looks at every name in its list,
// since a second index would cost every create and every replica more than it would save the people who read these.
type Natural struct{ state *View }

// Natural returns the lists that are sorted for people.
func (s *View) Natural() Natural { return Natural{s} }

// Tenants lists all tenants.
func (n Natural) Tenants(cursor string, limit int) model.Page[model.Tenant] {
	return naturalPage(n.state.tenantNames.All(), cursor, limit, func(t id.Tenant) model.Tenant { return n.state.tenants.Get(t).Tenant })
}

// GroupIDs lists a tenant's groups.
func (n Natural) GroupIDs(owner id.Tenant, cursor string, limit int) model.Page[id.Group] {
	return naturalPage(n.state.TenantOrNone(owner).GroupNames().From(""), cursor, limit, func(g id.Group) id.Group { return g })
}

// VMs lists a tenant's VMs. If keep is not nil, it leaves out those that it refuses.
func (n Natural) VMs(owner id.Tenant, cursor string, limit int, keep func(*model.VM) bool) model.Page[*model.VM] {
	t, tried := n.state.TenantOrNone(owner), new(model.VM)
	wanted := func(v id.VM) bool { return keep == nil || keep(unpackVM(t.PackedVM(v), tried)) }
	return filteredNaturalPage(t.VMNames().From(""), cursor, limit, wanted, t.VM)
}

// Members lists a group's VMs.
func (n Natural) Members(owner id.Tenant, g id.Group, cursor string, limit int) model.Page[*model.VM] {
	t := n.state.TenantOrNone(owner)
	// To go through the index of names costs about a quarter as much as to fetch as many VMs for theirs.
	if 4*t.MemberCount(g) > t.Usage.VMs {
		return filteredNaturalPage(t.VMNames().From(""), cursor, limit, t.Members(g).Has, t.VM)
	}
	return naturalPageOfVMs(t.Members(g), cursor, limit, func(v id.VM) string { return fold.Text(t.PackedVM(v).Name()) }, t.VM)
}

// HostVMs lists the VMs on a host.
func (n Natural) HostVMs(target id.Host, cursor string, limit int) model.Page[*model.VM] {
	h := n.state.hosts.Get(target)
	if h == nil {
		return model.Page[*model.VM]{}
	}
	return naturalPageOfVMs(VMSet{pages: h.residents}, cursor, limit, n.nameAmongTenants, n.state.FindVM)
}

// FailedVMs lists the crashed and the failed VMs of all tenants.
func (n Natural) FailedVMs(cursor string, limit int) model.Page[*model.VM] {
	return naturalPageOfVMs(VMSet{pages: n.state.troubles.down}, cursor, limit, n.nameAmongTenants, n.state.FindVM)
}

// DiskSnapshots lists those of a tenant's snapshots that keep accepts.
func (n Natural) DiskSnapshots(owner id.Tenant, cursor string, limit int, keep func(*model.DiskSnapshot) bool) model.Page[*model.DiskSnapshot] {
	names := func(yield func(string, *model.DiskSnapshot) bool) {
		prefix := owner.String()
		for key, s := range n.state.snapshots.listed.From(prefix) {
			if s.Tenant != owner || keep(s) && !yield(key[len(prefix):], s) {
				return
			}
		}
	}
	return naturalPage(names, cursor, limit, func(s *model.DiskSnapshot) *model.DiskSnapshot { return s })
}

// nameAmongTenants tells apart the VMs that have one name in several tenants.
func (n Natural) nameAmongTenants(v id.VM) string {
	return fold.Text(n.state.TenantOrNone(n.state.OwnerOfVM(v)).PackedVM(v).Name()) + " " + v.String()
}

func naturalPageOfVMs(set VMSet, cursor string, limit int, name func(id.VM) string, find func(id.VM) *model.VM) model.Page[*model.VM] {
	names := func(yield func(string, id.VM) bool) {
		for key := range set.From(0) {
			if !yield(name(key), key) {
				return
			}
		}
	}
	return naturalPage(names, cursor, limit, find)
}

func naturalPage[ID, T any](names iter.Seq2[string, ID], cursor string, limit int, item func(ID) T) model.Page[T] {
	return filteredNaturalPage(names, cursor, limit, func(ID) bool { return true }, item)
}

// filteredNaturalPage picks the first of some distinct names that follow the cursor. It holds two pages of them at most,
// and asks whether an object is wanted only if its name could still be on the page.
func filteredNaturalPage[ID, T any](names iter.Seq2[string, ID], cursor string, limit int, wanted func(ID) bool, item func(ID) T) model.Page[T] {
	type entry struct {
		name   string
		object ID
	}
	var first []entry
	var p model.Page[T]
	limit = max(limit, 1)
	// Once a name has been cut, there is a next page, and no name beyond its cursor can be on this one.
	cut := func() {
		slices.SortFunc(first, func(a, b entry) int { return fold.CompareNatural(a.name, b.name) })
		if len(first) > limit {
			first, p.Next = first[:limit], first[limit-1].name
		}
	}
	for name, object := range names {
		if p.Next != "" && fold.CompareNatural(name, p.Next) > 0 || fold.CompareNatural(name, cursor) <= 0 || !wanted(object) {
			continue
		}
		first = append(first, entry{name, object})
		if len(first)/2 >= limit {
			cut()
		}
	}
	cut()
	for _, e := range first {
		p.Items = append(p.Items, item(e.object))
	}
	return p
}
