package meter_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/meter"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

var start = time.Unix(1e9, 0)

// best is the requests a second that the modelled controller serves with its one core. A refusal costs two thirds as much.
const best = float64(time.Second / meter.Request)

func payer(tenant int, token uint64) meter.Payer {
	return meter.Payer{Holder: share.Holder{Tenant: id.Tenant(tenant + 1), Token: token}}
}

// model is a controller that reads requests in order, and clients that keep to the pace that it gives.
type model struct {
	tenants int
	skew    float64
	// load is the offered multiple of best, by the second.
	load       func(second float64) float64
	stall      time.Duration // at second 5
	backlog    bool
	promptFrom int  // the second from which no request may lie unread for 100 ms
	deaf       bool // the clients heed no pace
}

type request struct {
	tenant  int
	arrived time.Duration
}

type second struct {
	served, refused int
	// ages are the times that requests lay unread.
	ages         []time.Duration
	lightRefused int
}

func (m model) run(length int) []second {
	rng, seconds := rand.New(rand.NewPCG(1, 2)), make([]second, length+1)
	weights := make([]float64, m.tenants)
	for i, sum := 0, 0.0; i < m.tenants; i++ {
		sum += math.Pow(float64(i+1), -m.skew)
		weights[i] = sum
	}
	type pace struct{ gap, next, until time.Duration }
	paces := make([]pace, m.tenants)
	budgets := meter.New(meter.Config{Processors: 1, RunQueue: func() time.Duration { return 0 }, Backlog: func() bool { return m.backlog }})
	var queue []request
	var free time.Duration
	for now := time.Duration(0); now < time.Duration(length)*time.Second; now += time.Duration(rng.ExpFloat64() / best / m.load(now.Seconds()) * 1e9) {
		s := &seconds[now/time.Second]
		refuse := func(tenant int) {
			if s.refused++; m.skew > 0 && tenant > m.tenants*9/10 {
				s.lightRefused++
			}
		}
		if m.stall > 0 && now > 5*time.Second {
			free, m.stall = now+m.stall, 0
		}
		for ; len(queue) > 0 && free <= now; queue = queue[1:] {
			r := queue[0]
			free = max(free, r.arrived)
			who := payer(r.tenant, 1)
			who.Kind = meter.Write
			v := budgets.Admit(start.Add(free), who, meter.Request, free-r.arrived)
			s.ages = append(s.ages, free-r.arrived)
			if v.Gap > 0 && !m.deaf {
				if free > paces[r.tenant].until {
					paces[r.tenant].next = free
				}
				paces[r.tenant].gap, paces[r.tenant].until = v.Gap, free+2*time.Second+v.Gap
			}
			if free += meter.Request; v.Refused {
				free -= meter.Request / 3
				refuse(r.tenant)
			} else {
				s.served++
			}
		}
		tenant, _ := slices.BinarySearch(weights, rng.Float64()*weights[m.tenants-1])
		if p := &paces[tenant]; now < p.until {
			if p.next > now {
				refuse(tenant)
				continue
			}
			p.next = max(p.next, now-max(100*time.Millisecond, 2*p.gap)) + p.gap
		}
		queue = append(queue, request{tenant, now})
	}
	return seconds[:length]
}

// flood is from second 5 to 15.
func flood(times float64) func(float64) float64 {
	return func(second float64) float64 {
		if second >= 5 && second < 15 {
			return times
		}
		return 0.5
	}
}

func (s *second) age(percent int) time.Duration {
	slices.Sort(s.ages)
	return s.ages[len(s.ages)*percent/100]
}

func TestAFloodIsServedAtNearlyTheBestRateAndSoonForgotten(t *testing.T) {
	for name, m := range map[string]model{
		"uneven tenants": {tenants: 2000, skew: 0.9, load: flood(4), promptFrom: 9},
		"many tenants":   {tenants: 9000, skew: 0.9, load: flood(4), promptFrom: 17},
		"even tenants":   {tenants: 500, load: flood(4), promptFrom: 8},
		"a few tenants":  {tenants: 3, load: flood(4), promptFrom: 8},
		"one tenant":     {tenants: 1, load: flood(4), promptFrom: 8},
		"a slight flood": {tenants: 2000, skew: 0.9, load: flood(1.2), promptFrom: 8},
		"a great flood":  {tenants: 2000, skew: 0.9, load: flood(10), promptFrom: 17},
	} {
		t.Run(name, func(t *testing.T) {
			served := 0
			for i, s := range m.run(22) {
				t.Logf("second %d: %d served, %d refused (%d of light tenants), unread for %v and %v", i, s.served, s.refused, s.lightRefused, s.age(50), s.age(99))
				if i >= 5 && i < 15 {
					served += s.served
				}
				if i >= m.promptFrom && s.age(99) > 100*time.Millisecond || (i < 5 || i >= 20) && s.refused > 0 {
					t.Errorf("second %d is wrong", i)
				}
			}
			if share := float64(served) / 10 / best; share < 0.9 {
				t.Errorf("it served %.2f of its best", share)
			}
		})
	}
}

func TestNothingIsRefusedForAStallABurstOrABacklog(t *testing.T) {
	steady := func(float64) float64 { return 0.8 }
	burst := func(second float64) float64 {
		if second >= 5 && second < 5.02 {
			return 20
		}
		return 0.2
	}
	for name, m := range map[string]model{
		"stall":   {tenants: 100, skew: 0.9, load: steady, stall: 900 * time.Millisecond},
		"burst":   {tenants: 100, skew: 0.9, load: burst},
		"backlog": {tenants: 100, skew: 0.9, load: flood(1.3), backlog: true},
	} {
		for i, s := range m.run(16) {
			if s.refused > 0 {
				t.Errorf("%s: %d were refused in second %d", name, s.refused, i)
			}
		}
	}
}

func TestClientsThatHeedNothingAreStillServed(t *testing.T) {
	for i, s := range (model{tenants: 100, skew: 0.9, load: flood(4), deaf: true}).run(15)[7:] {
		if float64(s.served) < 0.4*best {
			t.Errorf("%d were served in second %d", s.served, 7+i)
		}
	}
}

func TestATenantHasAQuarterOfShortProcessorsWhileAnotherWrites(t *testing.T) {
	for _, try := range []struct {
		runQueue time.Duration
		writer   id.Tenant
		limited  bool
	}{{0, 2, false}, {5 * time.Millisecond, 1, false}, {5 * time.Millisecond, 2, true}} {
		m := meter.New(meter.Config{Processors: 4, RunQueue: func() time.Duration { return try.runQueue }, Backlog: func() bool { return false }})
		m.NoteWrite(start, try.writer)
		served, now, paused := 0, start, time.Duration(0)
		for range 5000 { // four cores' worth, for five seconds
			now = now.Add(time.Millisecond)
			if !m.Admit(now, payer(0, 1), 4*time.Millisecond, 0).Refused {
				served++
			}
			paused = m.Waste(now, payer(0, 1).Holder, time.Millisecond)
		}
		if cores := float64(served) * 0.004 / 5; try.limited != (cores < 2) || cores < 1 || try.limited != (paused > 0) {
			t.Errorf("%+v: it had %.1f cores, and a pause of %v", try, cores, paused)
		}
		urgent := payer(0, 1)
		urgent.Kind = meter.Revocation
		for what, p := range map[string]meter.Payer{"another tenant": payer(1, 2), "its other token": payer(0, 3), "its revocation": urgent} {
			if v := m.Admit(now, p, meter.Request, 0); v.Refused {
				t.Errorf("%+v: %s got %+v", try, what, v)
			}
		}
	}
}
