package admission

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	stateapply "github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Request is a write as the tests describe it. Each of its edits goes to all its hosts.
type Request struct {
	Tenant              id.Tenant
	Token               uint64
	Edits, Bytes, Hosts int
	Revokes, InDoubt    bool
	// Swaps says that it both revokes and grants.
	Swaps bool
}

func (r Request) forScheduler() scheduler.Request {
	impact := change.Impact{Revokes: r.Revokes || r.Swaps, Grants: !r.Revokes, Edits: r.Edits, Ops: r.Edits, Hosts: r.Hosts, Reach: r.Hosts, Deliveries: r.Edits * r.Hosts}
	return scheduler.Request{
		Tenant: r.Tenant, Token: r.Token, Impact: impact, Class: scheduler.ClassOf(impact), Deadline: time.Now().Add(3 * timing.Turn), Bytes: r.Bytes, InDoubt: r.InDoubt,
	}
}

// plant is one controller's share of a cluster, on a simulated clock: a log and hosts that each work off one line.
type plant struct {
	*Queue
	commit, trip            atomic.Int64 // each a time.Duration
	perCommand, perHostEdit time.Duration
	pause                   context.CancelFunc // until run is called again
	faulty                  atomic.Bool        // other controllers are much quicker

	mu                 sync.Mutex
	rand               *rand.Rand
	logFree, hostsFree time.Time
	// acknowledged says when hosts will have each version from 1 on. They have those up to spread.
	acknowledged []time.Time
	spread       int
	swampers     []scheduler.Swamper
	// lags says that the log's line is this controller's alone.
	lags bool
	// leaderLags has the hosts' line stand for the leader's applier.
	leaderLags     bool
	longestLogLine time.Duration
	// waited is the line in which the last write stood, and idle the time that the log had no work, up to logFree.
	waited, idle time.Duration
	all          sync.WaitGroup
}

const peak = 700 // a controller's third of Kestrel's changes a second

func newPlant(t *testing.T, logRate int) *plant {
	p := &plant{
		perCommand:  time.Second / time.Duration(logRate),
		perHostEdit: 200 * time.Nanosecond, rand: rand.New(rand.NewPCG(1, 1)), logFree: time.Now(),
	}
	p.Queue = newQueue(scheduler.Config{Processors: 8, Outpaced: p.faulty.Load}, nil)
	p.run(t)
	go p.report(t.Context())
	p.commit.Store(int64(2 * time.Millisecond))
	p.trip.Store(int64(2 * time.Millisecond))
	p.write(Request{}, new(tally))
	time.Sleep(2 * timing.Lease)
	return p
}

func simulate(t *testing.T, logRate int, play func(*testing.T, *plant)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		p := newPlant(t, logRate)
		play(t, p)
		time.Sleep(timing.Turn)
		p.ask(func(time.Time) {
			if !p.scheduler.Idle() {
				t.Errorf("an idle queue still holds something")
			}
		})
	})
}

func (p *plant) run(t *testing.T) {
	var ctx context.Context
	ctx, p.pause = context.WithCancel(t.Context())
	go p.Run(ctx)
}

// report tells the queue what hosts have acknowledged, as often as a replica does.
func (p *plant) report(ctx context.Context) {
	for pause.For(ctx, timing.Batch/2) == nil {
		p.mu.Lock()
		for p.spread < len(p.acknowledged) && !p.acknowledged[p.spread].After(time.Now()) {
			p.spread++
		}
		b := &scheduler.Backlog{Spread: id.Version(p.spread), Leader: id.Forever, Swampers: p.swampers}
		if b.Line, b.Idle = p.waited, p.idle+max(time.Since(p.logFree), 0); time.Now().After(p.logFree.Add(time.Duration(p.commit.Load()))) {
			b.Line = 0
		}
		if p.lags {
			b.Lag = max(b.Line-timing.Beat/2, 0)
		}
		if p.leaderLags {
			b.Leader, b.Spread = b.Spread, id.Version(len(p.acknowledged))
		}
		p.mu.Unlock()
		p.Hear(b)
	}
}

// apply returns a change's version, and how long hosts take to have it.
func (p *plant) apply(r Request, elsewhere bool) (id.Version, time.Duration) {
	lag := time.Duration(p.trip.Load()) + p.line(&p.hostsFree, p.perHostEdit*time.Duration(r.Edits*r.Hosts))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.acknowledged = append(p.acknowledged, time.Now().Add(lag))
	version, cost := id.Version(len(p.acknowledged)), stateapply.Cost{Tenant: r.Tenant, Edits: r.Edits, Hosts: r.Hosts, Reach: r.Hosts, Deliveries: r.Edits * r.Hosts}
	p.Applied(scheduler.Change{Cost: cost, Version: version, Bytes: r.Bytes, Elsewhere: elsewhere})
	return version, lag
}

// tally is what became of some requests.
type tally struct {
	served, refused, revoked    []time.Duration
	sentOn                      []time.Duration
	stalled, refusedRevocations int
}

func p99(times []time.Duration) time.Duration {
	slices.Sort(times)
	if len(times) == 0 {
		return 0
	}
	return times[len(times)*99/100]
}

func (c *tally) String() string {
	return fmt.Sprintf("%d served (p99 %v, of revocations %v), %d refused (%d late, %d revocations), %d stalled",
		len(c.served), p99(c.served), p99(c.revoked), len(c.refused), len(slices.DeleteFunc(slices.Clone(c.refused), func(d time.Duration) bool { return d == 0 })), c.refusedRevocations, c.stalled)
}

func (p *plant) line(free *time.Time, work time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	wait := max(time.Until(*free), 0) + work
	if free == &p.logFree {
		p.longestLogLine, p.idle = max(p.longestLogLine, wait), p.idle+max(time.Since(*free), 0)
	}
	*free = time.Now().Add(wait)
	return wait
}

// write returns the hold of a refusal for overload, if it got one.
func (p *plant) write(r Request, c *tally) (_ scheduler.Hold, refused bool) {
	began := time.Now()
	var ticket *scheduler.Ticket
	var err error
	if !r.InDoubt {
		err = p.Shuts(r.Tenant, r.Token)
	}
	if err == nil {
		ticket, err = p.Enter(context.Background(), r.forScheduler())
	}
	if err == nil {
		work := p.perCommand * time.Duration(1+r.Edits/8)
		waited := p.line(&p.logFree, work) - work
		took := time.Duration(p.commit.Load()) + waited + work
		time.Sleep(min(took, 2*timing.Turn))
		p.mu.Lock()
		p.waited = waited
		p.mu.Unlock()
		if took > 2*timing.Turn {
			err = ErrStalled
			p.Leave(ticket, false, 0)
		} else {
			version, lag := p.apply(r, false)
			p.Leave(ticket, true, version)
			time.Sleep(lag)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case err == nil:
		c.served = append(c.served, time.Since(began))
		if r.Revokes {
			c.revoked = append(c.revoked, time.Since(began))
		}
	case errors.Is(err, ErrOutpaced):
		c.sentOn = append(c.sentOn, time.Since(began))
	case errors.Is(err, ErrStalled):
		c.stalled++
	default:
		c.refused = append(c.refused, time.Since(began))
		if r.Revokes {
			c.refusedRevocations++
		}
	}
	held, refused := errors.AsType[Held](err)
	return held.Hold, refused
}

// offer sends requests at an even rate, whatever becomes of them.
func (p *plant) offer(rate int, length time.Duration, draw func() Request) *tally {
	c := new(tally)
	p.all.Go(func() {
		for range int(length.Seconds() * float64(rate)) {
			r := draw()
			p.all.Go(func() { p.write(r, c) })
			time.Sleep(time.Second / time.Duration(rate))
		}
	})
	return c
}

// loop keeps so many requests open.
func (p *plant) loop(open int, length time.Duration, r Request) *tally {
	c, end := new(tally), time.Now().Add(length)
	for range open {
		p.all.Go(func() {
			for time.Now().Before(end) {
				p.write(r, c)
				time.Sleep(timing.Turn / 4)
			}
		})
	}
	return c
}

// kestrel draws from 9,000 tenants, of which the busiest are the largest.
func (p *plant) kestrel() Request {
	p.mu.Lock()
	defer p.mu.Unlock()
	rank := int(math.Pow(1+p.rand.Float64()*(math.Pow(9000, 0.1)-1), 10))
	return Request{Tenant: id.Tenant(rank), Token: 1, Edits: 1, Bytes: 150, Hosts: min(4000, 1+9000/rank), Revokes: p.rand.IntN(10) < 6}
}

func always(r Request) func() Request { return func() Request { return r } }

func want(t *testing.T, what string, c *tally, ok bool) {
	t.Helper()
	t.Logf("%s: %v", what, c)
	if !ok {
		t.Errorf("%s: not as wanted", what)
	}
}

func TestABurstIsNotRefused(t *testing.T) {
	t.Parallel()
	for _, commit := range []time.Duration{2 * time.Millisecond, 50 * time.Millisecond} {
		simulate(t, 5*peak, func(t *testing.T, p *plant) {
			p.commit.Store(int64(commit))
			burst := p.offer(4*peak, 4*time.Second, p.kestrel)
			p.all.Wait()
			want(t, "the burst", burst, len(burst.refused) == 0)
		})
	}
}

func TestAnElectionIsNoOverload(t *testing.T) {
	t.Parallel()
	simulate(t, 10*peak, func(t *testing.T, p *plant) {
		all := p.offer(4*peak, 3*time.Second, p.kestrel)
		time.Sleep(time.Second)
		p.line(&p.logFree, 800*time.Millisecond)
		p.all.Wait()
		want(t, "all", all, len(all.refused)+all.stalled == 0)
	})
}

func TestAHiccupIsNoOverload(t *testing.T) {
	t.Parallel()
	simulate(t, 10*peak, func(t *testing.T, p *plant) {
		all := p.offer(4*peak, 12*time.Second, p.kestrel)
		for stall := 20 * time.Millisecond; stall <= 240*time.Millisecond; stall += 20 * time.Millisecond {
			p.line(&p.logFree, stall)
			time.Sleep(time.Second)
		}
		p.all.Wait()
		want(t, "all", all, len(all.refused)+all.stalled == 0)
	})
}

func TestASlowLeaderIsNoOverloadBeforeItHandsOver(t *testing.T) {
	t.Parallel()
	for _, commit := range []time.Duration{250 * time.Millisecond, 400 * time.Millisecond, 800 * time.Millisecond, 1500 * time.Millisecond} {
		simulate(t, 10*peak, func(t *testing.T, p *plant) {
			all := p.offer(peak, 4*time.Second, p.kestrel)
			usual := p.commit.Swap(int64(commit))
			time.Sleep(1500 * time.Millisecond)
			p.commit.Store(usual)
			p.all.Wait()
			want(t, commit.String(), all, len(all.refused)+all.stalled == 0)
		})
	}
}

func TestOverloadIsRefusedAtOnceAndSparesTheLight(t *testing.T) {
	t.Parallel()
	simulate(t, 11*peak, func(t *testing.T, p *plant) {
		onset := p.offer(15*peak, 2*time.Second, p.kestrel)
		time.Sleep(2 * time.Second)
		flood := p.offer(15*peak, 4*time.Second, p.kestrel)
		grants := p.offer(2, 4*time.Second, always(Request{Tenant: 10_001, Edits: 1, Hosts: 5}))
		revocations := p.offer(2, 4*time.Second, always(Request{Tenant: 10_002, Edits: 1, Hosts: 5, Revokes: true}))
		p.all.Wait()
		want(t, "its start, which could be a burst", onset, onset.stalled == 0 && p99(onset.served) < 4*timing.Turn)
		want(t, "the flood", flood, len(flood.served) > 9*peak*4 && p99(flood.refused) == 0 && p99(flood.served) < 3*timing.Turn)
		want(t, "its revocations", flood, p99(flood.revoked) < 2*timing.Retry)
		want(t, "a light tenant's grants", grants, len(grants.refused) == 0 && p99(grants.served) < timing.Turn)
		want(t, "a light tenant's revocations", revocations, len(revocations.refused) == 0 && p99(revocations.served) < 2*p.longestLogLine)
		if most := 512 * p.perCommand; p.longestLogLine > most {
			t.Errorf("a command of the controllers could have waited %v, over %v", p.longestLogLine, most)
		}
	})
}

func TestAStarvedLogIsGivenLittleAtATime(t *testing.T) {
	t.Parallel()
	simulate(t, peak/4, func(t *testing.T, p *plant) {
		flood := p.offer(peak, 20*time.Second, p.kestrel)
		p.all.Wait()
		want(t, "the flood", flood, flood.stalled == 0 && p.longestLogLine < timing.Turn && p99(flood.served) < timing.Lease)
	})
}

func TestStarvedHostsAreGivenLittleAtATime(t *testing.T) {
	t.Parallel()
	simulate(t, 100*peak, func(t *testing.T, p *plant) {
		p.perHostEdit = 10 * time.Microsecond
		flood := p.offer(peak, 20*time.Second, p.kestrel)
		p.all.Wait()
		want(t, "the flood", flood, len(flood.refused) > 0 && p99(flood.served) < timing.Lease)
	})
}

func TestARunawayTenantSlowsOthersLittle(t *testing.T) {
	t.Parallel()
	for _, runaway := range []Request{{Edits: 1, Hosts: 4000}, {Edits: 1, Hosts: 1, Revokes: true}, {Edits: 1, Bytes: 64 << 10}, {Edits: 1, Hosts: 4000, Revokes: true, InDoubt: true}} {
		simulate(t, 15*peak, func(t *testing.T, p *plant) {
			runaway.Tenant = 10_000
			others, its := p.offer(peak, 2*time.Second, p.kestrel), p.offer(15_000, 2*time.Second, always(runaway))
			p.all.Wait()
			want(t, "the others", others, len(others.refused) == 0 && p99(others.served) < 35*time.Millisecond)
			want(t, "the runaway", its, len(its.served) > 0 && len(its.refused) > 0)
		})
	}
}

func TestTwoRunawaysCannotFloodTheHostsWhileCommitsAreSlow(t *testing.T) {
	t.Parallel()
	simulate(t, 100*peak, func(t *testing.T, p *plant) {
		p.commit.Store(int64(50 * time.Millisecond))
		p.offer(5000, 3*time.Second, always(Request{Tenant: 1, Edits: 1, Hosts: 4000}))
		p.offer(5000, 3*time.Second, always(Request{Tenant: 2, Edits: 1, Hosts: 4000}))
		time.Sleep(time.Second) // hosts' lag takes a while to show
		others := p.offer(peak, 2*time.Second, always(Request{Tenant: 3, Edits: 1, Hosts: 1}))
		p.all.Wait()
		want(t, "the others", others, len(others.refused) == 0 && p99(others.served) < 200*time.Millisecond)
	})
}

func TestAFewRunawaysDoNotLetEachOtherFillTheWindow(t *testing.T) {
	t.Parallel()
	simulate(t, 100*peak, func(t *testing.T, p *plant) {
		for tenant := range id.Tenant(3) {
			for _, revokes := range []bool{false, true} {
				p.offer(1000, 3*time.Second, always(Request{Tenant: 10_000 + tenant, Edits: 1, Hosts: 4000, Revokes: revokes}))
			}
		}
		time.Sleep(time.Second)
		others := p.offer(peak, 2*time.Second, p.kestrel)
		p.all.Wait()
		want(t, "the others", others, len(others.refused) == 0 && p99(others.served) < 45*time.Millisecond)
	})
}

func TestARunawayTokenCostsItsTenantsOthersNoRefusal(t *testing.T) {
	t.Parallel()
	simulate(t, 2*peak, func(t *testing.T, p *plant) {
		r := Request{Tenant: 1, Token: 1, Edits: 1, Hosts: 3, Revokes: true}
		runaway := p.loop(3000, 3*time.Second, r)
		r.Token = 2
		revocations := p.offer(50, 3*time.Second, always(r))
		r.Token, r.Revokes = 3, false
		grants := p.offer(50, 3*time.Second, always(r))
		p.all.Wait()
		want(t, "the runaway", runaway, len(runaway.refused) > 0)
		want(t, "revocations", revocations, len(revocations.refused) == 0 && p99(revocations.served) < 50*time.Millisecond)
		want(t, "grants", grants, len(grants.refused) == 0 && p99(grants.served) < 50*time.Millisecond)
	})
}

func TestARevocationPassesItsOwnTokensGrants(t *testing.T) {
	t.Parallel()
	simulate(t, peak, func(t *testing.T, p *plant) {
		r := Request{Tenant: 1, Edits: 1}
		grants := p.offer(5*peak, 3*time.Second, always(r))
		r.Revokes = true
		revocations := p.offer(peak/2, 3*time.Second, always(r))
		p.all.Wait()
		want(t, "grants", grants, len(grants.refused) > 0)
		want(t, "revocations", revocations, len(revocations.refused) == 0 && p99(revocations.served) < 100*time.Millisecond)
	})
}

func TestTenantsShareByCostWhateverTheirTokens(t *testing.T) {
	t.Parallel()
	simulate(t, peak, func(t *testing.T, p *plant) {
		var small, large, tokens []*tally
		for i := range id.Tenant(10) {
			small = append(small, p.loop(100, 20*time.Second, Request{Tenant: 10 + i}))
			large = append(large, p.loop(100, 20*time.Second, Request{Tenant: 20 + i, Edits: 24}))
			tokens = append(tokens, p.loop(10, 20*time.Second, Request{Tenant: 1, Token: uint64(i)}))
		}
		p.all.Wait()
		// Whoever the scheduler starts first finds the window empty, so the least served of each kind are compared.
		least := func(of []*tally) *tally {
			return slices.MinFunc(of, func(a, b *tally) int { return len(a.served) - len(b.served) })
		}
		share := float64(len(least(small).served))
		near := func(c *tally, part float64) bool { return math.Abs(float64(len(c.served))/share/part-1) < 0.1 }
		want(t, "changes of four times the cost", least(large), near(least(large), 0.25))
		want(t, "one of ten tokens", least(tokens), near(least(tokens), 0.1))
	})
}

func TestAnOutageIsNoOverloadAndItsBacklogOfRevocationsIsServed(t *testing.T) {
	t.Parallel()
	simulate(t, 7*peak, func(t *testing.T, p *plant) {
		p.line(&p.logFree, time.Hour)
		during := p.offer(peak, 5*time.Second, p.kestrel)
		p.all.Wait()
		want(t, "during", during, len(during.served)+len(during.refused) == 0)
		p.logFree = time.Now()
		backlog, later := p.offer(30*peak, time.Second, p.kestrel), p.offer(peak, 5*time.Second, p.kestrel)
		p.all.Wait()
		want(t, "the backlog", backlog, backlog.refusedRevocations+backlog.stalled == 0)
		want(t, "after it", later, later.refusedRevocations+later.stalled == 0)
	})
}

func TestTheRevocationsThatPiledUpInAPauseAreServed(t *testing.T) {
	t.Parallel()
	for _, paused := range []time.Duration{5 * time.Second, 700 * time.Millisecond, 0} {
		simulate(t, 7*peak, func(t *testing.T, p *plant) {
			p.pause()
			time.Sleep(paused)
			p.run(t)
			backlog := p.offer(30*peak, time.Second, p.kestrel)
			p.all.Wait()
			want(t, fmt.Sprint("paused for ", paused), backlog, backlog.stalled == 0 && (backlog.refusedRevocations == 0) == (paused > 0))
		})
	}
}

func TestACallerThatGivesUpLeavesItsPlace(t *testing.T) {
	t.Parallel()
	simulate(t, peak, func(t *testing.T, p *plant) {
		huge, _ := p.Enter(t.Context(), Request{Edits: 5000}.forScheduler())
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := p.Enter(ctx, Request{Tenant: 1, Edits: 5000}.forScheduler()); !errors.Is(err, context.DeadlineExceeded) || p.Waiting() != 0 {
			t.Errorf("got %v, and %d wait", err, p.Waiting())
		}
		p.Leave(huge, true, 0)
	})
}

func TestWhatIsAcceptedIsServedThoughRevocationsAloneFillTheLog(t *testing.T) {
	t.Parallel()
	for _, capacity := range []int{2 * peak, 4 * peak, 7 * peak} {
		simulate(t, capacity, func(t *testing.T, p *plant) {
			p.offer(15*peak, 3*time.Second, p.kestrel)
			time.Sleep(3 * time.Second)
			flood := p.offer(15*peak, 5*time.Second, p.kestrel)
			inDoubt := p.offer(20, 5*time.Second, func() Request { r := p.kestrel(); r.InDoubt = true; return r })
			p.all.Wait()
			want(t, "writes in doubt", inDoubt, len(inDoubt.served) > 4*len(inDoubt.refused))
			want(t, "the flood", flood, len(flood.served) > 4*capacity && p99(flood.refused) == 0 && p99(flood.served) < 5*timing.Turn/2)
		})
	}
}

func TestALeaderThatLagsSlowsEvenTheSmallestTenants(t *testing.T) {
	t.Parallel()
	simulate(t, 100*peak, func(t *testing.T, p *plant) {
		p.perHostEdit = time.Second / peak // with one host a change, that line stands for the leader
		flood := p.offer(3*peak, 15*time.Second, func() Request { r := p.kestrel(); r.Hosts = 1; return r })
		p.all.Wait()
		want(t, "the flood", flood, len(flood.served) > 10*peak && p99(flood.served) < timing.Lease)
	})
}

func TestARevocationInAFloodIsPromptOrRefusedThoughTheLogSlows(t *testing.T) {
	t.Parallel()
	simulate(t, 5*peak, func(t *testing.T, p *plant) {
		p.offer(15*peak, time.Second, p.kestrel)
		time.Sleep(time.Second)
		flood := p.offer(15*peak, 2*time.Second, p.kestrel)
		time.Sleep(time.Second)
		for range 50 { // as a collection does
			p.line(&p.logFree, 8*time.Millisecond)
			time.Sleep(10 * time.Millisecond)
		}
		p.all.Wait()
		want(t, "the flood", flood, len(flood.revoked) > peak && slices.Max(flood.revoked) < 250*time.Millisecond)
	})
}

func TestAWideTenantsBacklogAfterAnOutageDrainsQuickly(t *testing.T) {
	t.Parallel()
	simulate(t, 10*peak, func(t *testing.T, p *plant) {
		p.line(&p.logFree, time.Hour)
		p.offer(peak, 3*time.Second, p.kestrel)
		p.all.Wait()
		p.logFree = time.Now()
		p.commit.Store(int64(15 * time.Millisecond))
		backlog := p.offer(20_000, 100*time.Millisecond, always(Request{Tenant: 1, Edits: 1, Hosts: 4000, Revokes: true}))
		p.all.Wait()
		want(t, "the backlog", backlog, len(backlog.served) == 2000 && slices.Max(backlog.served) < 2*time.Second)
	})
}

func TestOneTenantsHugeRevocationsCostOthersNoRefusal(t *testing.T) {
	t.Parallel()
	for _, edits := range []int{200, 1000, 5000} {
		simulate(t, 5*peak, func(t *testing.T, p *plant) {
			its := p.offer(300, 5*time.Second, always(Request{Tenant: 10_000, Edits: edits, Bytes: 50 * edits, Hosts: 50, Revokes: true}))
			others := p.offer(peak, 5*time.Second, p.kestrel)
			p.all.Wait()
			want(t, "the others", others, len(others.refused) == 0 && len(its.refused) > 0)
		})
	}
}

func TestAChangeOfLeaderCostsNoRefusalAndLetsNoLaterFloodIn(t *testing.T) {
	t.Parallel()
	for _, calm := range []time.Duration{0, 2 * time.Second} {
		simulate(t, 7*peak, func(t *testing.T, p *plant) {
			p.SetLeader(2)
			p.write(Request{}, new(tally))
			time.Sleep(calm)
			burst := p.offer(20*peak, time.Second, p.kestrel)
			p.all.Wait()
			want(t, fmt.Sprint("a burst after ", calm), burst, (len(burst.refused) == 0) == (calm == 0))
		})
	}
}

func TestAChangeOfLeaderDoesNotStopTheSheddingOfAFlood(t *testing.T) {
	t.Parallel()
	simulate(t, 4*peak, func(t *testing.T, p *plant) {
		p.offer(15*peak, 2*time.Second, p.kestrel)
		time.Sleep(2 * time.Second)
		p.SetLeader(2)
		flood := p.offer(15*peak, 2*time.Second, p.kestrel)
		p.all.Wait()
		want(t, "the flood", flood, p99(flood.revoked) < 250*time.Millisecond)
	})
}

func TestHostsThatAreAllFarOrSilentHoldNoOrdinaryWorkBack(t *testing.T) {
	t.Parallel()
	for _, trip := range []time.Duration{400 * time.Millisecond, 1500 * time.Millisecond, timing.Lease} {
		simulate(t, 10*peak, func(t *testing.T, p *plant) {
			all := p.offer(2*peak, 10*time.Second, p.kestrel)
			time.Sleep(time.Second)
			p.trip.Store(int64(trip))
			p.all.Wait()
			want(t, trip.String(), all, len(all.refused)+all.stalled == 0 && p99(all.served) < trip+timing.Retry)
		})
	}
}

func TestAJobGetsAllThatHostsCanTake(t *testing.T) {
	t.Parallel()
	for _, edits := range []int{1, 100, 5000} {
		simulate(t, 30*peak, func(t *testing.T, p *plant) {
			p.perHostEdit = 25 * time.Nanosecond // the job takes half of each host's time
			p.trip.Store(int64(20 * time.Millisecond))
			others := p.offer(peak, 7*time.Second, p.kestrel)
			time.Sleep(time.Second)
			job := p.offer(5000/edits, 6*time.Second, always(Request{Tenant: 10_000, Edits: edits, Hosts: 4000}))
			p.all.Wait()
			want(t, "the job", job, len(job.refused) == 0 && p99(job.served) < time.Second)
			want(t, "the others", others, len(others.refused) == 0 && p99(others.revoked) < 600*time.Millisecond)
		})
	}
}

func TestAStallForWantOfACoreIsNoPause(t *testing.T) {
	t.Parallel()
	for _, starved := range []bool{false, true} {
		simulate(t, 7*peak, func(t *testing.T, p *plant) {
			p.ask(func(time.Time) { p.scheduler.SetStarved(starved) })
			p.pause()
			time.Sleep(300 * time.Millisecond)
			p.run(t)
			burst := p.offer(30*peak, time.Second/2, p.kestrel)
			p.all.Wait()
			want(t, fmt.Sprint("starved: ", starved), burst, (burst.refusedRevocations > 0) == starved)
		})
	}
}
