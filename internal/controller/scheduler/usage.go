package scheduler

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/slim"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// usage remembers what tenants have lately asked for and been given, in both lanes together. A long line says that someone
// must be refused, and this says who may be. Each sum is halved after each halfLife of the log's work, so an election forgets nothing.
type usage struct {
	tenants     map[id.Tenant]use
	mostTenants int
	served      int           // to all of them
	elsewhere   int           // the log's cost of all that other controllers took
	age         time.Duration // since they were halved, as of agedAt
	agedAt      time.Time
	demand      demand
	// rival is the tenant that has had most through other controllers. It slows the log as it would from here.
	// The rest of their work is left out, or the line that all under their share may form here would grow with the number of controllers.
	rival id.Tenant

	// These are as last worked out. overdue is for urgent requests that have waited too long already.
	// rivalled is the fair share among this controller's tenants and the rival.
	urgent, ordinary, overdue shares
	rivalled                  int
	sharesAt                  time.Time
	scratch                   []use
}

// use is in units of price. asked includes what was refused, and elsewhere is what other controllers gave.
type use struct{ asked, served, elsewhere int }

// shares says who may not be refused.
type shares struct {
	// light is the most that a tenant may have asked for, and still be given all of it.
	light int
	// fair is what any other may have taken.
	fair int
}

func (u *usage) add(tenant id.Tenant, more use) {
	was := u.tenants[tenant]
	u.tenants[tenant] = use{was.asked + more.asked, was.served + more.served, was.elsewhere + more.elsewhere}
	u.served += more.served
	u.demand.asked, u.demand.served = u.demand.asked+more.asked, u.demand.served+more.served
	if more.elsewhere > 0 && was.elsewhere+more.elsewhere > u.tenants[u.rival].elsewhere {
		u.rival = tenant
	}
}

// part is at most how much of a sum came in so much time. What has not faded is of up to two half-lives.
func part(unfaded int, d time.Duration) int {
	return int(float64(unfaded) * d.Seconds() / (2 * halfLife).Seconds())
}

// halfLife is long enough that chance seldom doubles what a light tenant is seen to ask for.
const halfLife = 2 * timing.Turn

// forgotten is a sum that is too small to keep.
const forgotten = requestCost / 4

// tick is for each change that is applied, whichever controller took it.
func (u *usage) tick(now time.Time) {
	if now.After(u.agedAt) {
		u.age, u.agedAt = u.age+min(now.Sub(u.agedAt), timing.SlowCommit/2), now
	}
	if u.age < halfLife {
		return
	}
	u.mostTenants = max(u.mostTenants, len(u.tenants))
	for tenant, was := range u.tenants {
		u.tenants[tenant] = use{was.asked / 2, was.served / 2, was.elsewhere / 2}
	}
	maps.DeleteFunc(u.tenants, func(_ id.Tenant, is use) bool { return max(is.asked, is.served, is.elsewhere) < forgotten })
	u.tenants, u.scratch = slim.Map(u.tenants, &u.mostTenants), slim.Slice(u.scratch[:min(len(u.scratch), len(u.tenants))])
	u.served, u.elsewhere, u.age, u.sharesAt = u.served/2, u.elsewhere/2, 0, time.Time{}
}

// underShare reports whether the tenant of a request, with all that it has waiting, is within its fair share.
func (s *Scheduler) underShare(now time.Time, r *Request, waited bool) bool {
	u, tenant := &s.usage, r.Tenant
	// Working the shares out takes about 0.2 µs a tenant, and as long for each request that waits. It may have a fiftieth of the time.
	const each = 10 * time.Microsecond
	if now.Sub(u.sharesAt) >= max(min(time.Duration(len(u.tenants))*each+timing.Step, timing.Retry/2), time.Duration(s.waiting)*each) {
		s.workOutShares(now)
	}
	own, shares := u.tenants[tenant], u.ordinary
	switch {
	case r.urgent() && waited:
		shares = u.overdue
	case r.urgent():
		shares = u.urgent
	}
	price := r.price()
	if waited {
		price = 0 // it has been counted
	}
	taken := own.served + s.urgent.tenant(tenant).queued + s.ordinary.tenant(tenant).queued + price
	return own.asked+price <= shares.light || taken < shares.fair || taken+own.elsewhere < u.rivalled
}

func (s *Scheduler) workOutShares(now time.Time) {
	u, capacity := &s.usage, s.usage.served
	all := slices.AppendSeq(u.scratch[:0], maps.Values(u.tenants))
	all = slices.DeleteFunc(all, func(each use) bool { return each.asked == 0 })
	byAsked := func(a, b use) int { return cmp.Compare(a.asked, b.asked) }
	slices.SortFunc(all, byAsked)
	u.scratch = all

	both := divide(all, capacity)
	// If the light tenants alone form a long line, its lane can now do less than it lately did.
	within := func(l *lane, limit time.Duration) shares {
		if excess := s.lightWait(l, both.light) / limit.Seconds(); excess > 1 {
			return divide(all, int(float64(capacity)/min(excess*excess, 4)))
		}
		return both
	}
	u.ordinary, u.urgent, u.overdue, u.rivalled = within(&s.ordinary, timing.Turn), both, both, 0
	if !s.hindered(now) {
		u.urgent, u.overdue = within(&s.urgent, timing.Retry), within(&s.urgent, timing.Retry/3)
	}
	if rival := u.tenants[u.rival]; rival.elsewhere > 0 {
		rival.asked += rival.elsewhere
		i, _ := slices.BinarySearchFunc(all, rival, byAsked)
		u.rivalled = fairShare(slices.Insert(all, i, rival), capacity+rival.elsewhere)
	}
	u.sharesAt = now
}

// lightWait is how many seconds a lane would need for the first request of each tenant that has asked for no more than light.
func (s *Scheduler) lightWait(l *lane, light int) float64 {
	work := 0
	for _, tenant := range l.all.turns {
		if s.usage.tenants[id.Tenant(tenant.name)].asked <= light {
			work += min(tenant.next.price(), ownWindow)
		}
	}
	return float64(work) * l.pace.took.Seconds() / float64(max(l.pace.served, 1))
}

// divide shares a capacity among tenants, which are in the order of what they asked for.
//
// A tenant that keeps to its share still sends a few more in some seconds, by chance. Where a share is only a few requests,
// that is most of what is seen of it. So it is given three standard deviations, for which the heaviest give up most of their share.
func divide(tenants []use, left int) (out shares) {
	even := fairShare(tenants, left)
	doubtful := even + 3*int(math.Sqrt(float64(even)*requestCost))
	for len(tenants) > 0 && tenants[0].asked <= doubtful && left-tenants[0].asked >= (len(tenants)-1)*even/4 {
		out.light, left, tenants = tenants[0].asked, left-tenants[0].asked, tenants[1:]
	}
	if len(tenants) > 0 {
		out.light = min(tenants[0].asked-1, doubtful)
	}
	out.fair = fairShare(tenants, left)
	return out
}

// fairShare is the most that each tenant could have had of a capacity, once lighter ones had all that they asked for. They are in that order.
func fairShare(tenants []use, left int) int {
	share := left
	for i, each := range tenants {
		share = left / (len(tenants) - i)
		if each.asked >= share {
			break
		}
		left -= each.asked
	}
	return share
}
