package admission

import (
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// usage remembers what tenants have lately been given, in both lanes together. A long line says that someone
// must be refused, and this says who may be. Its clock is the log's, so an election forgets nothing.
type usage struct {
	// served is what this controller gave them, and elsewhere what the others did.
	served, elsewhere fading
	elsewhereAt       time.Time
	// rival is the tenant that has had most through other controllers. It slows the log as it would from here.
	// The rest of their work is left out, or the line that all under their share may form here would grow with the number of controllers.
	rival id.Tenant

	// These are as last worked out: among this controller's tenants, and with the rival.
	share, rivalledShare int
	shareAt              time.Time
}

// fading is a price for each tenant, which is halved each timing.Turn.
type fading struct {
	price map[id.Tenant]int
	age   time.Duration // since it was halved
}

func (f *fading) add(r *Request) {
	if f.price == nil {
		f.price = map[id.Tenant]int{}
	}
	f.price[r.Tenant] += r.price()
}

func (f *fading) tick(d time.Duration) (halved bool) {
	if f.age += d; f.age < timing.Turn {
		return false
	}
	for tenant := range f.price {
		f.price[tenant] /= 2
	}
	maps.DeleteFunc(f.price, func(_ id.Tenant, price int) bool { return price < requestCost/4 })
	f.age = 0
	return true
}

func (u *usage) tick(now time.Time, d time.Duration) {
	if u.fadeElsewhere(now); u.served.tick(d) {
		u.shareAt = time.Time{}
	}
}

func (u *usage) addElsewhere(now time.Time, r *Request) {
	u.fadeElsewhere(now)
	if u.elsewhere.add(r); u.elsewhere.price[r.Tenant] > u.elsewhere.price[u.rival] {
		u.rival = r.Tenant
	}
}

// fadeElsewhere is for each change that is applied, whichever controller took it.
func (u *usage) fadeElsewhere(now time.Time) {
	u.elsewhere.tick(min(now.Sub(u.elsewhereAt), timing.SlowCommit))
	u.elsewhereAt = now
}

// rivalsLoad guesses what a tenant's rival has in flight, from its rate and the time of a commit. What has not faded is of up to two turns.
func (s *schedule) rivalsLoad(tenant id.Tenant) int {
	if tenant == s.usage.rival {
		return 0
	}
	return int(float64(s.usage.elsewhere.price[s.usage.rival]) * s.commit.Seconds() / (2 * timing.Turn).Seconds())
}

// underShare reports whether a tenant, with all that it has waiting and a further price, has taken less than its fair share.
func (s *schedule) underShare(now time.Time, tenant id.Tenant, price int) bool {
	u := &s.usage
	if now.Sub(u.shareAt) >= timing.Beat {
		s.workOutShares(now)
	}
	here := u.served.price[tenant] + s.revocations.queued(tenant) + s.grants.queued(tenant) + price
	return here < u.share || here+u.elsewhere.price[tenant] < u.rivalledShare
}

func (s *schedule) workOutShares(now time.Time) {
	u, taken, served := &s.usage, map[id.Tenant]int{}, 0
	for tenant, price := range u.served.price {
		taken[tenant], served = price, served+price
	}
	for _, c := range slices.Concat(s.revocations.all.turns, s.grants.all.turns) {
		taken[id.Tenant(c.name)] += c.queued
	}
	u.share, u.shareAt = fairShare(taken, served), now
	u.rivalledShare = 0
	if price := u.elsewhere.price[u.rival]; price > 0 {
		taken[u.rival] += price
		u.rivalledShare = fairShare(taken, served+price)
	}
}

// fairShare is the most that each tenant could have taken, had only what was served been there to take.
// So it falls as lines grow, and all who are under it together ask for no more than the log has lately done.
func fairShare(taken map[id.Tenant]int, left int) int {
	share, sorted := 0, slices.Sorted(maps.Values(taken))
	for i, price := range sorted {
		if share = left / (len(sorted) - i); price >= share {
			break
		}
		left -= price
	}
	return share
}
