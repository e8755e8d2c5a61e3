package store

import (
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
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
	return naturalPage(n.state.TenantNames.All(), cursor, limit, func(t id.Tenant) model.Tenant { return n.state.StoredTenants.Get(t).Tenant })
}

// Groups lists a tenant's groups.
func (n Natural) Groups(owner id.Tenant, cursor string, limit int) model.Page[*model.Group] {
	return naturalPage(n.state.TenantOrNone(owner).GroupNames.All(), cursor, limit, n.state.FindGroup)
}

// VMs lists a tenant's VMs. If keep is not nil, it leaves out those that it refuses.
func (n Natural) VMs(owner id.Tenant, cursor string, limit int, keep func(*model.VM) bool) model.Page[*model.VM] {
	wanted := func(v id.VM) bool { return keep == nil || keep(n.state.FindVM(v)) }
	return filteredNaturalPage(n.state.TenantOrNone(owner).VMNames.All(), cursor, limit, wanted, n.state.FindVM)
}

// Members lists a group's VMs.
func (n Natural) Members(owner id.Tenant, g id.Group, cursor string, limit int) model.Page[*model.VM] {
	use := n.state.GroupUses.Get(g)
	if use == nil || n.state.Group(owner, model.GroupRef{ID: g}) == nil {
		return model.Page[*model.VM]{}
	}
	// To go through the index of names costs about a quarter as much as to fetch as many VMs for theirs.
	if names := &n.state.TenantOrNone(owner).VMNames; 4*use.Members.Len() > names.Len() {
		isMember := func(v id.VM) bool {
			_, is := use.Members.Lookup(v)
			return is
		}
		return filteredNaturalPage(names.All(), cursor, limit, isMember, n.state.FindVM)
	}
	return n.pageOfVMs(&use.Members, cursor, limit, func(v *model.VM) string { return fold.Text(v.Name) })
}

// HostVMs lists the VMs on a host.
func (n Natural) HostVMs(target id.Host, cursor string, limit int) model.Page[*model.VM] {
	h := n.state.StoredHosts.Get(target)
	if h == nil {
		return model.Page[*model.VM]{}
	}
	return n.pageOfVMs(&h.Residents, cursor, limit, nameAmongTenants)
}

// FailedVMs lists the crashed and the failed VMs of all tenants.
func (n Natural) FailedVMs(cursor string, limit int) model.Page[*model.VM] {
	return n.pageOfVMs(&n.state.troubles.down, cursor, limit, nameAmongTenants)
}

// DiskSnapshots lists those of a tenant's snapshots that keep accepts.
func (n Natural) DiskSnapshots(owner id.Tenant, cursor string, limit int, keep func(*model.DiskSnapshot) bool) model.Page[*model.DiskSnapshot] {
	names := func(yield func(string, *model.DiskSnapshot) bool) {
		prefix := owner.String()
		for key, s := range n.state.Snapshots.Listed.From(prefix) {
			if s.Tenant != owner || keep(s) && !yield(key[len(prefix):], s) {
				return
			}
		}
	}
	return naturalPage(names, cursor, limit, func(s *model.DiskSnapshot) *model.DiskSnapshot { return s })
}

// nameAmongTenants tells apart the VMs that have one name in several tenants.
func nameAmongTenants(v *model.VM) string { return fold.Text(v.Name) + " " + v.ID.String() }

func (n Natural) pageOfVMs(set *cow.Sorted[id.VM, struct{}], cursor string, limit int, name func(*model.VM) string) model.Page[*model.VM] {
	names := func(yield func(string, id.VM) bool) {
		for key := range set.All() {
			if !yield(name(n.state.FindVM(key)), key) {
				return
			}
		}
	}
	return naturalPage(names, cursor, limit, n.state.FindVM)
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
