package rollout

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// load is a tenant that a host is loading. Each is timed by itself: a busy host may never be without one.
type load struct {
	tenant id.Tenant
	began  time.Time
	shed   bool
}

func (v *View) load(tenant id.Tenant) int {
	if i, found := slices.BinarySearchFunc(v.loading, tenant, func(l load, t id.Tenant) int { return cmp.Compare(l.tenant, t) }); found {
		return i
	}
	return -1
}

// setLoading reports whether that changed anything.
func (v *View) setLoading(now time.Time, a *wire.Ack) bool {
	same := func(l load, t id.Tenant) bool { return l.tenant == t && l.shed == slices.Contains(a.Shed, t) }
	if slices.EqualFunc(v.loading, a.Loading, same) {
		return false
	}
	var next []load
	for _, tenant := range a.Loading {
		l := load{tenant, now, slices.Contains(a.Shed, tenant)}
		if i := v.load(tenant); i >= 0 {
			l.began = v.loading[i].began
		}
		next = append(next, l)
	}
	slices.SortFunc(next, func(a, b load) int { return cmp.Compare(a.tenant, b.tenant) })
	v.loading = next
	return true
}

// loads finds the hosts that are loading a tenant, among the thousands that may be loading others.
// Those that have shed it are listed apart too, since thousands may be loading it for whom no grant waits.
type loads struct {
	hosts, shed hostsByTenant
	tenants     map[slot][]id.Tenant
}

type hostsByTenant map[id.Tenant]map[slot]struct{}

func (h hostsByTenant) add(tenant id.Tenant, s slot) {
	if h[tenant] == nil {
		h[tenant] = map[slot]struct{}{}
	}
	h[tenant][s] = struct{}{}
}

func (h hostsByTenant) remove(tenant id.Tenant, s slot) {
	if delete(h[tenant], s); len(h[tenant]) == 0 {
		delete(h, tenant)
	}
}

func newLoads() loads { return loads{hostsByTenant{}, hostsByTenant{}, map[slot][]id.Tenant{}} }

// index replaces what is known of a host.
func (ls loads) index(s slot, views []View) {
	for _, tenant := range ls.tenants[s] {
		ls.hosts.remove(tenant, s)
		ls.shed.remove(tenant, s)
	}
	delete(ls.tenants, s)
	for i := range views {
		for _, l := range views[i].loading {
			ls.hosts.add(l.tenant, s)
			if ls.tenants[s] = append(ls.tenants[s], l.tenant); l.shed {
				ls.shed.add(l.tenant, s)
			}
		}
	}
}

// StillLoads reports whether a host's latest session has been loading a tenant for some time, and grants wait for that.
func (t *Tracker) StillLoads(now time.Time, s int32, after time.Duration) bool {
	if c := &t.contacts[s]; c.plain || c.token == 0 {
		return false
	}
	return slices.ContainsFunc(t.Latest(s).loading, func(l load) bool {
		return now.Sub(l.began) >= after && (l.shed || t.restores(l.tenant))
	})
}

// restores reports whether the latest restore has yet to be confirmed for a tenant.
func (t *Tracker) restores(tenant id.Tenant) bool {
	w := t.ledger.published.rolling.Get(tenant)
	return w != nil && w.find(t.ledger.RestoredAt()) != nil
}

// loaders yields the hosts that hold a grant's barrier because they are loading the tenant, or cannot say which they are.
// A tenant that is new to a host holds none: the host starts none of its VMs meanwhile, so it denies nothing that is granted.
// But the VMs of a tenant that it has shed are running, as are those that it kept off the network through a restore's hold. Those loads are awaited to the end.
func (t *Tracker) loaders(of id.Tenant, version id.Version) iter.Seq[slot] {
	return func(yield func(slot) bool) {
		among := t.loads.shed
		if t.restores(of) {
			among = t.loads.hosts
		}
		for _, tenant := range [...]id.Tenant{of, id.Fleet} {
			holds := func(v View) bool {
				i := v.load(tenant)
				return i >= 0 && (v.loading[i].shed || t.restores(of) && (v.Leased || v.ID.Joined() < version))
			}
			for s := range among[tenant] {
				if t.hosts[s].hadTenant(of, version) && slices.ContainsFunc(t.Sessions(s), holds) && !yield(s) {
					return
				}
			}
		}
	}
}
