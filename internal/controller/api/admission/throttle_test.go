package admission

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

const fleetHosts = 4000

// fleet plays all that comes after three controllers' throttles, as one queue.
type fleet struct {
	capacity float64       // work a second
	base     time.Duration // the delay with no queue
	// It does nothing for stall, from the third second on.
	stall time.Duration
	hosts int // if not fleetHosts
	// only is how many controllers are used, if not all.
	only int

	mu       sync.Mutex
	free     time.Time
	admitted [3]int
}

// demand is Poisson arrivals of like changes, and what became of those after the first settle.
type demand struct {
	perSecond            float64
	first, tenants       int
	edits, hosts         int
	revocation           bool
	from, length, settle time.Duration

	served, refused []time.Duration
}

func percentile(times []time.Duration, p int) time.Duration {
	if len(times) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(times))[(len(times)-1)*p/100]
}

// kestrel is so many times the peak: two tenants on every host, some on a tenth of them, and many small ones.
func kestrel(times float64, from, length time.Duration) []*demand {
	return []*demand{
		{perSecond: 290 * times, first: 1, tenants: 2, edits: 1, hosts: fleetHosts, from: from, length: length},
		{perSecond: 600 * times, first: 10, tenants: 50, edits: 1, hosts: 400, from: from, length: length},
		{perSecond: 1100 * times, first: 100, tenants: 9000, edits: 1, hosts: 10, from: from, length: length},
	}
}

func (f *fleet) run(t *testing.T, demands ...*demand) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		signal := func() Signal {
			f.mu.Lock()
			defer f.mu.Unlock()
			return Signal{Delay: f.base + max(time.Until(f.free), 0), Hosts: cmp.Or(f.hosts, fleetHosts)}
		}
		throttles := []*Throttle{NewThrottle(signal), NewThrottle(signal), NewThrottle(signal)}
		if f.only > 0 {
			throttles = throttles[:f.only]
		}
		change := func(d *demand, controller int, who id.Tenant) {
			began, cost := time.Now(), Cost(d.edits, d.hosts)
			err := throttles[controller].Pass(t.Context(), who, cost, d.revocation)
			f.mu.Lock()
			defer f.mu.Unlock()
			outcomes, ended := &d.refused, time.Now()
			if err == nil {
				if f.free.Before(ended) {
					f.free = ended
				}
				if ended.Sub(start) > 2*time.Second {
					f.free, f.stall = f.free.Add(f.stall), 0
				}
				f.free = f.free.Add(time.Duration(float64(cost) / f.capacity * float64(time.Second)))
				f.admitted[controller] += cost
				outcomes, ended = &d.served, f.free
			}
			if began.Sub(start) >= d.from+d.settle {
				*outcomes = append(*outcomes, ended.Sub(began))
			}
		}
		var all sync.WaitGroup
		for i, d := range demands {
			random := rand.New(rand.NewPCG(1, uint64(i)))
			all.Go(func() {
				for time.Sleep(d.from); time.Since(start) < d.from+d.length; time.Sleep(time.Duration(random.ExpFloat64() / d.perSecond * float64(time.Second))) {
					controller, who := random.IntN(len(throttles)), id.Tenant(d.first+random.IntN(d.tenants))
					all.Go(func() { change(d, controller, who) })
				}
			})
		}
		all.Wait()
	})
}

func TestWhatIsNotOverloadIsNotRefused(t *testing.T) {
	const length = 8 * time.Second
	burst := func() []*demand { return append(kestrel(1, 0, length), kestrel(3, 3*time.Second, 3*time.Second)...) }
	for name, try := range map[string]struct {
		fleet   *fleet
		demands []*demand
	}{
		"a burst beyond capacity":           {&fleet{capacity: 5.5e6}, burst()},
		"a burst on a slow disk":            {&fleet{capacity: 7e6, base: 80 * time.Millisecond}, burst()},
		"a slow leader":                     {&fleet{capacity: 7e6, base: 1500 * time.Millisecond}, kestrel(1, 0, length)},
		"an election":                       {&fleet{capacity: 7e6, stall: time.Second}, kestrel(1, 0, length)},
		"ten times the peak, with the room": {&fleet{capacity: 30e6}, kestrel(10, 0, 3*time.Second)},
		"a burst at one controller":         {&fleet{capacity: 10e6, only: 1}, burst()},
		"a large tenant that loads its VMs": {&fleet{capacity: 30e6},
			append(kestrel(1, 0, length), &demand{perSecond: 3, first: 3, tenants: 1, edits: 1000, hosts: fleetHosts, length: length})},
	} {
		t.Run(name, func(t *testing.T) {
			try.fleet.run(t, try.demands...)
			for _, d := range try.demands {
				if len(d.refused) > 0 || len(d.served) == 0 {
					t.Errorf("of tenants on %d hosts, %d changes were served and %d refused", d.hosts, len(d.served), len(d.refused))
				}
			}
		})
	}
}

func TestARunawayTenantAloneIsRefusedAndQuickly(t *testing.T) {
	const from, length = 2 * time.Second, 6 * time.Second
	grants := &demand{perSecond: 5000, first: 3, tenants: 1, edits: 1, hosts: fleetHosts, from: from, length: length, settle: time.Second}
	revocations := &demand{perSecond: 100, first: 3, tenants: 1, edits: 1, hosts: fleetHosts, from: from, length: length, revocation: true}
	afterwards := &demand{perSecond: 400, first: 3, tenants: 1, edits: 1, hosts: fleetHosts, from: from + length, length: 3 * time.Second, settle: time.Second}
	others, f := kestrel(1, 0, from+length), &fleet{capacity: 6e6, base: 5 * time.Millisecond}
	f.run(t, append(others, grants, revocations, afterwards)...)

	for _, d := range append(others, revocations, afterwards) {
		if len(d.refused) > 0 {
			t.Errorf("%v a second on %d hosts: %d refused", d.perSecond, d.hosts, len(d.refused))
		}
	}
	if waited := percentile(others[2].served, 99); waited > 75*time.Millisecond {
		t.Errorf("small tenants queued for %v at p99", waited)
	}
	if len(grants.served) < 3000 || len(grants.refused) < 15_000 || percentile(grants.refused, 90) > 0 || percentile(grants.refused, 100) > 150*time.Millisecond {
		t.Errorf("the runaway had %d served and %d refused, in up to %v", len(grants.served), len(grants.refused), percentile(grants.refused, 100))
	}
}

func TestOverloadIsSharedByCost(t *testing.T) {
	const length, settle = 8 * time.Second, 3 * time.Second
	wide := &demand{perSecond: 2000, first: 1, tenants: 1, edits: 1, hosts: 4000, length: length, settle: settle}
	bulky := &demand{perSecond: 500, first: 2, tenants: 1, edits: 40, hosts: 400, length: length, settle: settle}
	narrow := &demand{perSecond: 7000, first: 3, tenants: 1, edits: 1, hosts: 1000, length: length, settle: settle}
	f := &fleet{capacity: 9e6}
	f.run(t, wide, bulky, narrow)
	if slices.Max(f.admitted[:]) > 3*slices.Min(f.admitted[:]) {
		t.Errorf("the controllers admitted %v", f.admitted)
	}
	for _, d := range []*demand{wide, bulky, narrow} {
		if got := float64(len(d.served)*Cost(d.edits, d.hosts)) / (length - settle).Seconds(); got < 2.2e6 || got > 3.8e6 || percentile(d.served, 99) > 250*time.Millisecond {
			t.Errorf("%d edits on %d hosts: %.0f a second of 9 million, with a p99 of %v", d.edits, d.hosts, got, percentile(d.served, 99))
		}
	}
}

func TestACrowdOfSmallTenantsCannotBuildABacklog(t *testing.T) {
	crowd := &demand{perSecond: 15_000, first: 1, tenants: 100_000, edits: 1, hosts: 0, length: 6 * time.Second, settle: 3 * time.Second}
	(&fleet{capacity: 750_000, hosts: 500}).run(t, crowd)
	if len(crowd.served) < 15_000 || percentile(crowd.served, 100) > 500*time.Millisecond {
		t.Errorf("%d served, in up to %v", len(crowd.served), percentile(crowd.served, 100))
	}
}

// The controllers can do less than a flood's floor lets through.
func TestASwampedClusterStaysQuickAndRecovers(t *testing.T) {
	const length = 10 * time.Second
	flood, afterwards := kestrel(10, 0, length), kestrel(1, length, 4*time.Second)
	for _, d := range slices.Concat(flood, afterwards) {
		d.settle = d.length - 2*time.Second
	}
	(&fleet{capacity: 2e6}).run(t, slices.Concat(flood, afterwards)...)
	small := flood[2]
	if took := percentile(small.served, 50); len(small.served) < 10_000 || took > 120*time.Millisecond {
		t.Errorf("%d changes of small tenants were served, in %v at the median", len(small.served), took)
	}
	for _, d := range afterwards {
		if len(d.refused) > 0 {
			t.Errorf("after the flood, %d changes of tenants on %d hosts were refused", len(d.refused), d.hosts)
		}
	}
}
