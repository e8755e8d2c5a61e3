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
	served map[id.Tenant]int // by price, and halved each timing.Turn
	age    time.Duration     // since it was halved

	share   int // as last worked out
	shareAt time.Time
}

func (u *usage) add(t *Ticket) {
	if u.served == nil {
		u.served = map[id.Tenant]int{}
	}
	u.served[t.Tenant] += t.price()
}

func (u *usage) tick(d time.Duration) {
	if u.age += d; u.age < timing.Turn {
		return
	}
	for tenant := range u.served {
		u.served[tenant] /= 2
	}
	maps.DeleteFunc(u.served, func(_ id.Tenant, price int) bool { return price < requestCost/4 })
	u.age, u.shareAt = 0, time.Time{}
}

// underShare reports whether a tenant, with all that it has waiting and a further price, has taken less than its fair share.
func (s *schedule) underShare(now time.Time, tenant id.Tenant, price int) bool {
	u := &s.usage
	if now.Sub(u.shareAt) >= timing.Beat {
		u.share, u.shareAt = s.fairShare(), now
	}
	return u.served[tenant]+s.revocations.queued(tenant)+s.grants.queued(tenant)+price < u.share
}

// fairShare is the most that each tenant could have taken, had only what was served been there to take.
// So it falls as lines grow, and all who are under it together ask for no more than the log has lately done.
func (s *schedule) fairShare() int {
	taken, left := map[id.Tenant]int{}, 0
	for tenant, price := range s.usage.served {
		taken[tenant], left = price, left+price
	}
	for _, c := range slices.Concat(s.revocations.all.turns, s.grants.all.turns) {
		taken[id.Tenant(c.name)] += c.queued
	}
	share, sorted := 0, slices.Sorted(maps.Values(taken))
	for i, price := range sorted {
		if share = left / (len(sorted) - i); price >= share {
			break
		}
		left -= price
	}
	return share
}
