package scheduler

import (
	"maps"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// Whatever its hosts owe, a tenant may send each of them allowanceRate edits a second through each controller, and
// allowanceBurst at once. That is more than the busiest sends at ten times the peak, so no fault of hosts holds ordinary work back.
const allowanceRate, allowanceBurst = 256, 32

// savedBurst is how much of its allowance a tenant may save up, for a host that it has swamped or for changes that no burst holds.
// Hosts may be late only because they are far away, and a tenant within its allowance is no flood, whatever the size of its changes.
// All that it sends past its allowance comes out of the savings, so a flood is in debt by the time that it is noticed.
const savedBurst = 4 * allowanceRate

// lot is the number of edits from which one change keeps the whole fleet so busy that savings do not cover it.
const lot = 100

// Change is a tenant's change that has been applied.
type Change struct {
	apply.Cost
	Version id.Version
	At      time.Time
	// Bytes is its size in the log.
	Bytes int
	// Elsewhere says that another controller took it.
	Elsewhere bool
}

// Backlog is how far the work after a commit has got.
type Backlog struct {
	// Line is how long committed commands wait for this replica's applier. Idle is all the time in which that has had none.
	Line, Idle time.Duration
	// Lag is how long ago the leader had a version that this replica has yet to apply.
	Lag time.Duration
	// Spread is the version up to which the median host owes nothing. Hosts that do not answer are left out.
	Spread id.Version
	// Leader is the version that the leader has applied, if that is behind. Otherwise it is id.Forever.
	Leader id.Version
	// Swampers are all the tenants that have lately sent some host more than it could apply.
	Swampers []Swamper
	// WritesOff says that many sessions have just been fenced or lost. That takes the applier's time, as do the confirmations that it frees.
	WritesOff bool
}

// Swamper is a tenant that is held to the pace of one host.
type Swamper struct {
	Tenant id.Tenant
	// Room is how many more of the tenant's edits that host may lack.
	Room int
}

// credit is the hosts as a resource. A write is charged an estimate when it starts, and its true cost once it is
// applied. Hosts' acknowledgements return that. Sums are in deliveries: edits, times the hosts that are sent each.
type credit struct {
	accounts map[id.Tenant]*account
	owed     int // by all tenants
	fleet    fleet
	// rooms has each Swamper's Room, less what it has started here since.
	rooms  map[id.Tenant]int
	parked []*node

	leaderAt         id.Version
	heardAt, sweptAt time.Time
}

type account struct {
	owed     int
	inFlight int // edits that have started here, and are yet to be applied
	// allowance and saved are in edits for each host, as of refilledAt.
	allowance, saved float64
	refilledAt       time.Time
	// revokedAt is when a revocation last went past the allowance.
	revokedAt time.Time
	// trickleAt is when the next change that trickles may start.
	trickleAt time.Time
}

func (a *account) overdraw(edits float64) { a.saved = max(a.saved-edits, -savedBurst) }

func (c *credit) account(now time.Time, tenant id.Tenant) *account {
	a := c.accounts[tenant]
	if a == nil {
		a = &account{allowance: allowanceBurst, saved: savedBurst, refilledAt: now}
		c.accounts[tenant] = a
	}
	if now.After(a.refilledAt) {
		earned := allowanceRate * now.Sub(a.refilledAt).Seconds()
		a.saved = min(a.saved+max(a.allowance+earned-allowanceBurst, 0), savedBurst)
		a.allowance, a.refilledAt = min(a.allowance+earned, allowanceBurst), now
	}
	return a
}

// swamps reports whether a request would add to what a host already has too much of.
func (c *credit) swamps(r *Request) bool {
	room, limited := c.rooms[r.Tenant]
	return limited && room <= 0 && r.Class != Revocation
}

// trickles reports that a request is too large for a burst, and may yet go to a swamped host at the allowance's rate.
// A tenant with no savings could otherwise send that host two changes of 30 edits, but never one of 60.
func (c *credit) trickles(r *Request) bool {
	return c.swamps(r) && r.Impact.Ops > allowanceBurst && r.Impact.Ops <= savedBurst
}

// perHost is what a request takes from the allowance: the edits that the average host of its tenant is sent, or all if one is swamped.
func (c *credit) perHost(r *Request) float64 {
	if c.swamps(r) {
		return float64(r.Impact.Ops)
	}
	return float64(r.Impact.Deliveries) / float64(max(r.Impact.Reach, 1))
}

// covers reports whether hosts can take a request now.
func (c *credit) covers(now time.Time, r *Request, commit time.Duration) bool {
	if r.Impact.Deliveries == 0 {
		return true
	}
	a := c.account(now, r.Tenant)
	switch edits := c.perHost(r); {
	case edits <= a.allowance, edits > allowanceBurst && r.Impact.Ops < lot && edits <= a.saved:
		return true
	case c.trickles(r) && !now.Before(a.trickleAt):
		// Only the fleet's budget is left to hold it back.
	case c.swamps(r) && edits > a.saved:
		return false
	}
	if r.Class == Revocation && (r.needsSlot() || now.Sub(a.revokedAt) >= timing.Turn) {
		return true // only a run of revocations is a flood, and the slot spaces out huge ones
	}
	// Other controllers see the same room, and what they start shows only once it is applied. So each takes a part.
	const sharers = 3
	budget, reserved := c.fleet.budget(now, sharers*commit), c.owed-c.fleet.sent
	// A tenant that owes a small part of the budget is not why hosts are behind.
	return a.owed == 0 || c.fleet.sent+sharers*reserved < budget || a.owed+r.Impact.Deliveries < budget/32
}

// soonAllows reports that so many such requests will have trickled by this one's deadline,
// or that the tenant has not lately flooded and a second of its allowance covers them.
func (c *credit) soonAllows(now time.Time, r *Request, requests int) bool {
	a, edits := c.account(now, r.Tenant), float64(requests)*c.perHost(r)
	if c.trickles(r) {
		return edits < allowanceRate*r.Deadline.Sub(later(now, a.trickleAt)).Seconds()
	}
	return edits < min(a.saved, allowanceRate)
}

// reserve charges the estimate of a request that starts.
func (c *credit) reserve(now time.Time, r *Request) {
	if r.Impact.Deliveries == 0 {
		return
	}
	a := c.account(now, r.Tenant)
	if edits := c.perHost(r); edits <= a.allowance {
		a.allowance -= edits
	} else {
		a.overdraw(edits)
		if r.Class == Revocation {
			a.revokedAt = now
		}
		if c.trickles(r) {
			a.trickleAt = now.Add(time.Duration(edits) * time.Second / allowanceRate)
		}
	}
	c.owe(a, r.Impact.Deliveries)
	a.inFlight += r.Impact.Ops
	if _, limited := c.rooms[r.Tenant]; limited {
		c.rooms[r.Tenant] -= r.Impact.Ops
	}
}

// unreserve takes the estimate back.
func (c *credit) unreserve(r *Request) {
	if r.Impact.Deliveries > 0 {
		a := c.accounts[r.Tenant]
		c.owe(a, -r.Impact.Deliveries)
		a.inFlight -= r.Impact.Ops
	}
}

func (c *credit) owe(a *account, deliveries int) {
	a.owed += deliveries
	c.owed += deliveries
}

// charge takes a change's true cost.
func (c *credit) charge(change *Change) {
	if change.Deliveries > 0 {
		a := c.account(change.At, change.Tenant)
		if change.Elsewhere {
			a.overdraw(float64(change.Deliveries) / float64(max(change.Reach, 1)))
		}
		c.fleet.add(change, a)
		c.owe(a, change.Deliveries)
	}
}

func (c *credit) hear(now time.Time, b *Backlog) {
	c.leaderAt, c.heardAt = b.Leader, now
	for _, d := range c.fleet.acknowledge(now, b.Spread) {
		c.owe(d.account, -d.deliveries)
	}
	clear(c.rooms)
	for _, s := range b.Swampers {
		c.rooms[s.Tenant] = s.Room - c.account(now, s.Tenant).inFlight
	}
	if now.Sub(c.sweptAt) >= timing.Turn {
		c.sweptAt = now
		maps.DeleteFunc(c.accounts, func(_ id.Tenant, a *account) bool { return a.owed == 0 && now.Sub(a.refilledAt) >= timing.Fence })
	}
}

// leader returns the version past which writes wait for the leader. One that is not heard of holds nothing up.
func (c *credit) leader(now time.Time) id.Version {
	if now.Sub(c.heardAt) > timing.SlowCommit {
		return id.Forever
	}
	return c.leaderAt
}
