package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// position is how far a host has got with its tenants. Each tenant is either held by the filter, or is loading and denied.
// The host follows the changes of both kinds, and has them up to its head, unless the tenant is behind.
type position struct {
	head id.Version
	// complete is the version up to which the host has the changes of all its tenants. It acknowledges only that,
	// and uses only the leases up to that. Only settle moves it, once the filter has taken an update.
	complete id.Version
	held     []id.Tenant // sorted
	loading  []loading   // sorted
	behind   []lag       // sorted
}

// loading is a tenant that the host should hold, and denies until its snapshot has come.
type loading struct {
	tenant id.Tenant
	// ops are its changes after since, which bring a snapshot of that version or later up to date.
	since, floor id.Version
	ops          []byte
	// old says that it was loading when the session began, or has been since a reset. Grants from before then did not wait for it.
	old bool
	// shed says that the host gave the tenant up, because it could not keep up with its changes.
	shed bool
	// resumesFrom, unless zero, is what since was when the tenant was first shed in the middle of this load.
	resumesFrom id.Version
	// overtaken is a snapshot from between then and since, with the changes after it that have been pulled so far.
	overtaken *Catchup
}

// lag is a tenant whose changes after head were left out of an update.
type lag struct {
	tenant id.Tenant
	head   id.Version
	began  time.Time
	// wanted says that no update will bring them, so the host must pull them.
	wanted bool
	// cut says that the last changes to come were more than a stride.
	cut bool
	// replaced says that a snapshot has already come in place of its changes, and was too slow to end the lag.
	replaced bool
	// asks counts the host's requests for its lease since began, and asksPreparing those that it made while it prepared the tenant's snapshots.
	asks, asksPreparing int
	// aside, unless nil, has its changes after head.
	aside *Aside
	// pulled is the bytes of its changes that pulls have brought since began.
	pulled int
}

func (p *position) findLoading(t id.Tenant) *loading {
	i, found := slices.BinarySearchFunc(p.loading, t, func(l loading, t id.Tenant) int { return cmp.Compare(l.tenant, t) })
	if !found {
		return nil
	}
	return &p.loading[i]
}

func (p *position) searchLag(t id.Tenant) (int, bool) {
	return slices.BinarySearchFunc(p.behind, t, func(l lag, t id.Tenant) int { return cmp.Compare(l.tenant, t) })
}

func has[T id.Tenant | policy.Addr](sorted []T, item T) bool {
	_, ok := slices.BinarySearch(sorted, item)
	return ok
}

// headOf is the version up to which the host has a tenant's changes. It is id.Forever for a tenant that it does not follow.
func (p *position) headOf(t id.Tenant) id.Version {
	if i, lags := p.searchLag(t); lags {
		return p.behind[i].head
	}
	if has(p.held, t) {
		return p.head
	}
	if l := p.findLoading(t); l != nil {
		return max(p.head, l.since)
	}
	return id.Forever
}

func (p *position) settle() {
	p.complete = p.head
	for i := range p.behind {
		p.complete = min(p.complete, p.behind[i].head)
	}
}

// leaveAt lists a tenant as behind, with a head of its own.
func (p *position) leaveAt(now time.Time, t id.Tenant, head id.Version) *lag {
	i, lags := p.searchLag(t)
	if !lags {
		p.behind = slices.Insert(p.behind, i, lag{tenant: t, began: now})
	}
	if l := &p.behind[i]; l.head != head {
		l.head, l.aside = head, nil
	}
	return &p.behind[i]
}

// prune ends the lags of the tenants that have reached a version, or that the host no longer follows.
func (p *position) prune(head id.Version) {
	p.behind = slices.DeleteFunc(p.behind, func(l lag) bool {
		return l.head >= head || !has(p.held, l.tenant) && p.findLoading(l.tenant) == nil
	})
}

// heldBehind is what the filter keeps of the lags, once it has some loads. The next agent loads the other tenants afresh.
func (p *position) heldBehind(loads ...policy.Load) (lags policy.Lags) {
	for _, l := range p.behind {
		if has(p.held, l.tenant) || slices.ContainsFunc(loads, func(load policy.Load) bool { return load.Tenant == l.tenant }) {
			lags = append(lags, policy.Lag{Tenant: l.tenant, Head: l.head})
		}
	}
	return lags
}

// restartLoad gives up a loading tenant's changes so far. It then needs a snapshot of head or later.
func (p *position) restartLoad(l *loading, head id.Version) {
	l.since, l.ops = head, nil
	if i, lags := p.searchLag(l.tenant); lags {
		p.behind = slices.Delete(p.behind, i, i+1)
	}
}

// keptForLoads is about a minute of a whole cluster's changes.
const keptForLoads = 16 << 20

// boundLoads restarts the loads that have kept most changes, until the rest fit.
func (p *position) boundLoads(head id.Version) {
	kept := 0
	for i := range p.loading {
		kept += len(p.loading[i].ops)
	}
	for kept > keptForLoads {
		most := slices.MaxFunc(p.loading, func(a, b loading) int { return cmp.Compare(len(a.ops), len(b.ops)) })
		kept -= len(most.ops)
		p.restartLoad(p.findLoading(most.tenant), head)
	}
}

// follow makes the host's tenants those of a profile, and adds the drops to the update that brings it. old is for loading.old.
func (p *position) follow(tenants []id.Tenant, u *policy.Update, old bool) {
	if u.Reset {
		p.held, p.loading, p.behind = nil, nil, nil
	}
	p.held = slices.DeleteFunc(p.held, func(t id.Tenant) bool {
		if !has(tenants, t) {
			u.Drops = append(u.Drops, t)
		}
		return !has(tenants, t)
	})
	var next []loading
	for _, t := range tenants {
		if has(p.held, t) {
			continue
		}
		l := *cmp.Or(p.findLoading(t), &loading{tenant: t, since: u.To})
		l.old = l.old || old
		next = append(next, l)
	}
	p.loading = next
}

// awaitsLoads reports whether a dark host lacks a tenant that it must come back with.
func (p *position) awaitsLoads() bool {
	return slices.ContainsFunc(p.loading, func(l loading) bool { return l.old && !l.shed })
}
