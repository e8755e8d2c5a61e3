package sim

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// debts are the confirmed changes that have concerned a host.
type debts struct {
	newest id.Version
	// changes has each tenant's newest, and grants its newest grant, which only a floor opens.
	changes, grants map[id.Tenant]id.Version
}

func (d *debts) add(tenant id.Tenant, v id.Version, grants bool) {
	d.newest = max(d.newest, v)
	if d.grants == nil {
		d.changes, d.grants = map[id.Tenant]id.Version{}, map[id.Tenant]id.Version{}
	}
	d.changes[tenant] = max(d.changes[tenant], v)
	if grants {
		d.grants[tenant] = max(d.grants[tenant], v)
	}
}

// dropGrantsOfForgottenTenants follows the latest command. A tenant is forgotten once all its facts have ended, and its floor then starts again from zero.
func (w *world) dropGrantsOfForgottenTenants() {
	for _, e := range w.truth.Ledger().Events().Edits {
		if e.Gone {
			for _, h := range w.hosts {
				delete(h.owes.grants, e.Tenant)
			}
		}
	}
}

// checkLease holds the invariants on which every barrier rests: a filter has no lease once the log has
// no session for its token, or while it lacks a confirmed change that concerns it.
func (w *world) checkLease(m *machine) {
	if !m.leased() || w.now <= m.wildUntil || w.truth.Ledger().Held() {
		return
	}
	if !slices.ContainsFunc(w.truth.Ledger().Host(m.host.id).Sessions, func(s rollout.Session) bool { return s.Token == m.token }) {
		w.fail(LeaseOutlived, "%s has %v of lease left, and the log calls all its sessions lost", m.name, m.filter.LeaseLeft())
	}
	s, err := m.filter.State()
	w.must(err)
	expect := func(what string, tenant id.Tenant, has, confirmed id.Version) {
		if has < confirmed {
			const text = "%s has %v of lease left with the %s of tenant %d at version %d, and version %d is confirmed"
			w.reportOnce(StaleLease, text, m.name, m.filter.LeaseLeft(), what, tenant, has, confirmed)
		}
	}
	expect("head", id.Fleet, s.Head, m.host.owes.newest)
	// A tenant that is shed or loading owes nothing, since it is denied whole.
	for _, tenant := range slices.Sorted(slices.Values(s.Tenants)) {
		expect("head", tenant, s.Behind.HeadOf(tenant, s.Head), m.host.owes.changes[tenant])
		expect("floor", tenant, m.tables[tenant].Floor(), m.host.owes.grants[tenant])
	}
}

func (m *machine) noteShedding(t id.Tenant, ends bool) {
	m.w.saw(TenantShed)
	m.w.rec.Sheddings = append(m.w.rec.Sheddings, record.Shedding{Host: record.Host(m.host.id), Tenant: record.Tenant(t), At: m.w.now, Ends: ends})
}

// checkSheds takes a grant that has just been confirmed. No host may have a lease, and run a VM of its tenant, that had shed the tenant before the grant was made.
func (w *world) checkSheds(grant *record.Change) {
	tenant := id.Tenant(grant.Tenant)
	for _, m := range w.machines {
		if !m.leased() || w.now <= m.wildUntil || !slices.Contains(m.shed, tenant) {
			continue
		}
		since := func(s record.Shedding) bool {
			return s.Host == record.Host(m.host.id) && s.Tenant == grant.Tenant && s.At >= grant.Answered
		}
		runs := func(g *guest) bool { return g.Tenant == tenant && m.wanted(g) }
		if !slices.ContainsFunc(w.rec.Sheddings, since) && slices.ContainsFunc(m.guests, runs) {
			w.reportOnce(StaleLease, "%s has shed tenant %d, and its grant of version %d is confirmed", m.name, tenant, grant.Version)
		}
	}
}
