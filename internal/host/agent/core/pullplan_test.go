package core

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/lease"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

type unheard struct{ Env }

func (unheard) Send(policy.Endpoint, []byte) {}

// unanswered returns a dark host whose pulls are never answered, as when a replica's link is full of snapshots.
func unanswered() *Core {
	c := &Core{Config: Config{Env: unheard{}, Rand: rand.New(rand.NewPCG(1, 1))}}
	c.newHolder()
	c.head, c.pulls.channel = 9, c.sealer.Channel(1, wire.Key{})
	return c
}

func TestChangesNeverWaitInOrBehindAPullOfSnapshots(t *testing.T) {
	for earlier := range wire.MaxPulls {
		c, now := unanswered(), time.Unix(1, 0)
		for i := range earlier {
			c.loading = append(c.loading, loading{tenant: id.Tenant(10 + i)})
			c.pullTenants(now)
		}
		c.loading = append(c.loading, loading{tenant: 99})
		for tenant := range id.Tenant(largePulls + 1) {
			c.leaveAt(now, tenant+1, 5)
		}
		c.pullTenants(now)
		if c.pulls.count(func(p *Pull) bool { return p.asksFor(1, false) && !p.asksFor(99, true) }) != 1 {
			t.Errorf("behind %d snapshots, no pull asks for changes alone", earlier)
		}
	}
}

func TestADarkHostAsksForItsFirstLeaseOnlyOnceItHasWhatItMissed(t *testing.T) {
	c, now := unanswered(), time.Unix(1, 0)
	c.memo.Session = 3
	c.leaveAt(now, 1, 5)
	c.pullTenants(now)
	late := now.Add(timing.Recovery)
	if c.claim(now) != 0 || c.claim(late) != 0 {
		t.Error("it would ask while its pull waits for a turn")
	}
	c.reach(now, 1, 6, true, &policy.Update{To: 9})
	if !c.catchesUp(now) || c.catchesUp(late) {
		t.Error("a flooded host must wait, but not for ever")
	}
	c.reach(now, 1, 9, false, &policy.Update{To: 9})
	if c.prune(9); c.claim(now) != 3 {
		t.Error("it would not ask, though it lacks nothing")
	}
	if c.leaveAt(now, 1, 9); c.claim(now) != 3 {
		t.Error("it would stop asking, though barriers may now wait for it")
	}
}

type requests struct {
	unheard
	link wire.Channel
	last wire.Ack
}

func (r *requests) Send(_ policy.Endpoint, b []byte) {
	if body, ok := r.link.Open(b); ok && wire.KindOf(b) == wire.KindRequest {
		r.last = wire.Ack{}
		_ = r.last.Parse(body) // the test then finds no request
	}
}

func TestADarkHostJoinsOnlyOnceItHasWhatItMissed(t *testing.T) {
	c, now := unanswered(), time.Unix(1, 0)
	c.link = c.sealer.Channel(1, wire.Key{1})
	sent := &requests{link: c.link}
	c.Env, c.epoch, c.memo.Epoch, c.profile, c.witness = sent, 1, 1, new(wire.Profile), lease.NewWitness(0, now)
	joins := func(at time.Time) bool {
		c.checkedAt, c.expiryDue = at, at
		c.ask(at)
		return sent.last.Request.Join != nil
	}
	c.leaveAt(now, 1, 5)
	c.pullTenants(now)
	late := now.Add(timing.Recovery)
	if joins(now) || joins(late) {
		t.Error("it would join while its pull waits for a turn")
	}
	c.reach(now, 1, 6, true, &policy.Update{To: 9})
	if joins(now) || !joins(late) {
		t.Error("a flooded host must wait, but not for ever")
	}
	c.reach(now, 1, 9, false, &policy.Update{To: 9})
	if c.prune(9); !joins(now) {
		t.Error("it would not join, though it lacks nothing")
	}
}

func TestADarkHostPullsAllItsTenantsChangesTogether(t *testing.T) {
	c, now := unanswered(), time.Unix(1, 0)
	for tenant := range id.Tenant(largePulls + 1) {
		c.leaveAt(now, tenant+1, 5)
		c.pulls.large = append(c.pulls.large, tenant+1)
	}
	c.pullTenants(now)
	if len(c.pulls.open) != 1 || len(c.pulls.open[0].Tenants) != largePulls+1 {
		t.Errorf("it has begun %d pulls, and not one for all", len(c.pulls.open))
	}
}

// After a restore no replica answers, so its pulls go round them, and may never be at the same one.
func TestAColdHostDoubtsItsKeysThoughItsPullsAreAtDifferentReplicas(t *testing.T) {
	c, now := unanswered(), time.Unix(1, 0)
	first, second, bystander := policy.Endpoint{Addr: 1}, policy.Endpoint{Addr: 2}, policy.Endpoint{Addr: 3}
	c.pulls.open = []*Pull{{Pull: wire.Pull{Cold: true}, From: first}, {Pull: wire.Pull{Cold: true}, From: second}}
	unknown := []byte{byte(wire.KindUnknown)}
	if c.takePulled(now, bystander, unknown); c.keys.doubted {
		t.Error("it believes a replica that no pull waits for")
	}
	if c.takePulled(now, second, unknown); !c.keys.doubted {
		t.Error("it would never ask for new keys")
	}
}
