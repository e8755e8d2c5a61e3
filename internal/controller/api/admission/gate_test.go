package admission

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// stream is Poisson arrivals spread over some tenants, and what became of them.
type stream struct {
	perSecond      float64
	first, tenants int
	cost           int
	revocation     bool

	served, refused int
	slowestServed   time.Duration
	slowestRefusal  time.Duration // once the overload has been found
}

const quick = 2 * time.Millisecond

// simulate runs streams against a log that has some latency and can commit 10,000 units a second,
// and that stops for the election, which begins after the first second.
func simulate(t *testing.T, length, latency, election time.Duration, streams ...*stream) {
	synctest.Test(t, func(t *testing.T) {
		gate, start := NewGate(Limit{128, 512, 8000}, Limit{8, 128, 1500}), time.Now()
		var mu sync.Mutex
		var free time.Time
		commit := func(cost int) {
			mu.Lock()
			if free.Before(time.Now()) {
				free = time.Now()
			}
			if at := free.Sub(start); at > time.Second && at < time.Second+election {
				free = start.Add(time.Second + election)
			}
			free = free.Add(time.Duration(cost) * 100 * time.Microsecond)
			done := free.Add(latency)
			mu.Unlock()
			time.Sleep(time.Until(done))
		}
		var all sync.WaitGroup
		for i, s := range streams {
			random := rand.New(rand.NewPCG(1, uint64(i)))
			request := func(who id.Tenant, cost int) {
				began := time.Now()
				ticket, err := gate.Enter(t.Context(), who, cost, s.revocation)
				if err == nil {
					commit(cost)
					gate.Leave(ticket, true)
				}
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					s.served, s.slowestServed = s.served+1, max(s.slowestServed, time.Since(began))
				} else if s.refused++; began.Sub(start) > standing+100*time.Millisecond {
					s.slowestRefusal = max(s.slowestRefusal, time.Since(began))
				}
			}
			all.Go(func() {
				for time.Since(start) < length {
					time.Sleep(time.Duration(random.ExpFloat64() / s.perSecond * float64(time.Second)))
					who := id.Tenant(s.first + random.IntN(max(s.tenants, 1)))
					all.Go(func() { request(who, max(s.cost, 1)) })
				}
			})
		}
		all.Wait()
		if gate.busy != 0 || gate.queued != 0 || len(gate.tenants) != 0 {
			t.Errorf("the idle gate holds %d units, %d requests and %d tenants", gate.busy, gate.queued, len(gate.tenants))
		}
	})
	for _, s := range streams {
		t.Logf("%+v", *s)
	}
}

func TestAnElectionAtPeakRefusesNothing(t *testing.T) {
	t.Parallel()
	many, hot := &stream{perSecond: 3000, first: 10, tenants: 9000}, &stream{perSecond: 1000, first: 1}
	simulate(t, 3*time.Second, quick, time.Second, many, hot)
	if many.refused+hot.refused > 0 {
		t.Error("requests were refused")
	}
}

func TestASlowLogAtPeakRefusesNothing(t *testing.T) {
	t.Parallel()
	many, hot := &stream{perSecond: 2500, first: 10, tenants: 9000}, &stream{perSecond: 1000, first: 1}
	simulate(t, 3*time.Second, 80*time.Millisecond, 0, many, hot)
	if many.refused+hot.refused > 0 {
		t.Error("requests were refused")
	}
}

func TestARunawayIsRefusedAndOthersAreNotSlowed(t *testing.T) {
	t.Parallel()
	runaway, others := &stream{perSecond: 12_000, first: 1}, &stream{perSecond: 1000, first: 10, tenants: 9000}
	simulate(t, 1500*time.Millisecond, quick, 0, runaway, others)
	if runaway.refused == 0 || runaway.slowestRefusal > 2*patience || others.refused > 0 || others.slowestServed > 15*time.Millisecond {
		t.Error("the runaway was not the one to pay")
	}
}

func TestLargeChangesEarnNoLargerShare(t *testing.T) {
	t.Parallel()
	large, small := &stream{perSecond: 500, first: 1, tenants: 8, cost: 32}, &stream{perSecond: 3000, first: 10, tenants: 8}
	simulate(t, 2*time.Second, quick, 0, large, small)
	if large.refused == 0 || small.refused > 0 {
		t.Error("tenants that asked for less than their share were refused")
	}
}

func TestRevocationsAreRefusedLast(t *testing.T) {
	t.Parallel()
	grants, revocations := &stream{perSecond: 8000, first: 1, tenants: 500}, &stream{perSecond: 6000, first: 1, tenants: 500, revocation: true}
	simulate(t, 1500*time.Millisecond, quick, 0, grants, revocations)
	if grants.refused == 0 || revocations.refused > 0 {
		t.Error("revocations were refused while grants were served")
	}
}

func TestTimeoutsAreNotOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Limit{Min: 100, Max: 100}, Limit{Min: 100, Max: 100})
		var all sync.WaitGroup
		for range 1000 {
			time.Sleep(5 * time.Millisecond)
			all.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				if ticket, err := gate.Enter(ctx, 1, 1, false); errors.Is(err, ErrOverloaded) {
					t.Error("a gate with no quorum behind it blamed the client")
				} else if err == nil {
					<-ctx.Done()
					gate.Leave(ticket, false)
				}
			})
		}
		all.Wait()
	})
}

func TestHeavyTenantsLeaveSomeBudget(t *testing.T) {
	b := NewBudget(1000, 400)
	for who := range id.Tenant(5) {
		for b.Take(who, 1) {
			if b.held[who] > 400 {
				t.Fatal("one tenant went past its limit")
			}
		}
	}
	if !b.Take(99, 1) {
		t.Error("five tenants took everything")
	}
	if b.Return(0, 400); !b.Take(0, 100) {
		t.Error("what was returned is not free")
	}
}

// Otherwise the throttle would answer an outage with 429s, which keep a client where it is.
func TestAStallIsNotLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Limit{128, 128, 0}, Limit{128, 128, 0})
		round := func(takes time.Duration, done bool) {
			var tickets []Ticket
			for range 100 {
				ticket, _ := gate.Enter(t.Context(), 1, 1, false)
				tickets = append(tickets, ticket)
			}
			time.Sleep(takes)
			for _, ticket := range tickets {
				gate.Leave(ticket, done)
			}
		}
		round(quick, true)
		round(2*time.Second, false)
		round(time.Second, true)
		if got := gate.Latency(); got < quick/2 || got > quick {
			t.Errorf("after an outage the latency is %v", got)
		}
		if round(100*time.Millisecond, true); gate.Latency() < 90*time.Millisecond {
			t.Errorf("on a slow log the latency is %v", gate.Latency())
		}
	})
}

// Each commit takes long enough to pass for an election. A request that timed out in the queue
// would be told that there is no quorum, and its client would have to send it again.
func TestAHurriedGateRefusesBeforeRequestsTimeOut(t *testing.T) {
	for _, quorum := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			gate := NewGate(Limit{Min: 10, Max: 10}, Limit{Min: 10, Max: 10})
			var all sync.WaitGroup
			var refused, timedOut atomic.Int32
			for i := range 1000 {
				time.Sleep(4 * time.Millisecond)
				all.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
					defer cancel()
					gate.Hurry()
					switch ticket, err := gate.Enter(ctx, id.Tenant(i), 1, i%2 == 0); {
					case err == nil:
						time.Sleep(2 * stall)
						gate.Leave(ticket, quorum)
					case errors.Is(err, ErrOverloaded):
						refused.Add(1)
					default:
						timedOut.Add(1)
					}
				})
			}
			all.Wait()
			if (refused.Load() > 0) != quorum || (timedOut.Load() > 0) == quorum {
				t.Errorf("quorum %v: %d were refused and %d timed out", quorum, refused.Load(), timedOut.Load())
			}
		})
	}
}
