package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

const trip, apply = 2 * time.Millisecond, 50 * time.Millisecond

// These are the scheduler's times.
const repeat, silence, usualTurn, longestTurn = 50 * time.Millisecond, 300 * time.Millisecond, 200 * time.Millisecond, time.Second

// cluster is controllers 1 to 3. Every fifth message is lost, unless it is a repeat.
type cluster struct {
	nodes            [4]controller
	dead, slow, sent atomic.Uint64
	seen             sync.Map
}

func newCluster() *cluster {
	c := new(cluster)
	for i := range c.nodes {
		from := scheduler.Peer(i)
		c.nodes[i].Queue = New(func() bool { return c.slow.Load() == uint64(from) }, func(e scheduler.Envelope) {
			_, repeated := c.seen.LoadOrStore(string(e.Payload), true)
			if dead := scheduler.Peer(c.dead.Load()); (repeated || c.sent.Add(1)%5 != 0) && from != dead && e.To != dead {
				time.AfterFunc(trip/2, func() { c.nodes[e.To].Receive(from, e.Payload) })
			}
		})
	}
	c.setLeader(1)
	return c
}

func (c *cluster) setLeader(leader scheduler.Peer) {
	for _, node := range c.nodes {
		node.SetLeader(leader)
	}
}

type controller struct{ *Queue }

// Change is one that needs the slot.
type Change struct {
	Tenant id.Tenant
	Urgent bool
}

// Take returns what to call once the change has been applied, or nil if it did not start.
func (c controller) Take(ctx context.Context, ch Change, patience time.Duration) (end func()) {
	impact := change.Impact{Revokes: ch.Urgent, Work: 5000}
	t, err := c.Enter(ctx, scheduler.Request{Tenant: ch.Tenant, Impact: impact, Class: scheduler.ClassOf(impact), Deadline: time.Now().Add(patience)})
	if err != nil {
		return nil
	}
	return func() { c.Leave(t, true, 1) }
}

func TestLargeChangesGoOneAtATimeAndAQuietTenantsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster()
		flood, stop := context.WithTimeout(t.Context(), 30*time.Second)
		defer stop()
		var mu sync.Mutex
		var free time.Time
		turns := map[id.Tenant]int{}
		change := func(node int, ch Change) (before int) {
			mu.Lock()
			before = -turns[0]
			mu.Unlock()
			end := c.nodes[node].Take(flood, ch, time.Hour)
			if end == nil {
				return 0
			}
			mu.Lock()
			if time.Now().Before(free) {
				t.Errorf("a turn began %v too soon", time.Until(free))
			}
			before, free = before+turns[0], time.Now().Add(2*apply)
			turns[0]++
			turns[ch.Tenant]++
			mu.Unlock()
			time.Sleep(apply)
			end()
			return before
		}
		var all sync.WaitGroup
		for i := range 60 {
			all.Go(func() {
				for flood.Err() == nil {
					change(1+i%3, Change{Tenant: id.Tenant(1 + min(i/3, 5))}) // the last has most clients
				}
			})
		}
		for i := range 8 {
			time.Sleep(3 * time.Second)
			if before := change(1+i%3, Change{Tenant: id.Tenant(100 + i)}); before > 1 {
				t.Errorf("a quiet tenant waited for %d turns", before)
			}
		}
		if before := change(1, Change{Tenant: 6, Urgent: true}); before > 1 {
			t.Errorf("a flooding tenant's quarantine waited for %d turns", before)
		}
		all.Wait()
		time.Sleep(time.Minute)
		if turns[1] < 10 || turns[6] > 2*turns[1] {
			t.Errorf("the turns were %v", turns)
		}
	})
}

func TestNoFaultHoldsUpTheLine(t *testing.T) {
	for name, try := range map[string]struct {
		fault func(*cluster)
		limit time.Duration
	}{
		"the holder dies":  {func(c *cluster) { c.dead.Store(2) }, silence + 3*repeat},
		"the leader dies":  {func(c *cluster) { c.dead.Store(1) }, silence + repeat},
		"there is none":    {func(c *cluster) { c.setLeader(0) }, 0},
		"the change hangs": {func(*cluster) {}, longestTurn + silence},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster()
			c.nodes[2].Take(t.Context(), Change{Tenant: 1}, time.Hour)
			try.fault(c)
			began := time.Now()
			c.nodes[3].Take(t.Context(), Change{Tenant: 2}, time.Hour)()
			if time.Since(began) > try.limit {
				t.Errorf("%s: the next waited %v", name, time.Since(began))
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestOnlyItsOwnTenantCostsAChangeItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster()
		var all sync.WaitGroup
		var refused [2]atomic.Int64
		for i := range 100 {
			all.Go(func() { // half are one tenant's, and the others have two each
				end := c.nodes[2].Take(t.Context(), Change{Tenant: id.Tenant(1 + i%2*(1+i/4))}, time.Second)
				if end == nil {
					refused[i%2].Add(1)
					return
				}
				time.Sleep(apply)
				end()
			})
		}
		all.Wait()
		time.Sleep(time.Minute)
		if refused[0].Load() < 35 || refused[1].Load() > 0 {
			t.Errorf("%d of one tenant's 50 changes lost their turns, and %d of the others' 50", refused[0].Load(), refused[1].Load())
		}
	})
}

func TestASlowControllerDoesNotSetThePace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster()
		c.slow.Store(2)
		c.nodes[2].Take(t.Context(), Change{Tenant: 1}, time.Hour)
		began := time.Now()
		c.nodes[1].Take(t.Context(), Change{Tenant: 2}, time.Hour)()
		if time.Since(began) > usualTurn+silence+repeat {
			t.Errorf("the next waited %v", time.Since(began))
		}
		time.Sleep(time.Minute)
	})
}
