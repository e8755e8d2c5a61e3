package admission

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// vary draws a delay afresh at each beat, as separate machines do whatever their load.
func (p *plant) vary(delay *atomic.Int64, least, most, length time.Duration) {
	chance := rand.New(rand.NewPCG(uint64(least), uint64(most)))
	p.all.Go(func() {
		for range length / timing.Beat {
			delay.Store(int64(least) + chance.Int64N(int64(most-least)))
			time.Sleep(timing.Beat)
		}
	})
}

func TestDelaysThatNoLoadCausesFormNoLine(t *testing.T) {
	t.Parallel()
	const ms, length = time.Millisecond, 5 * time.Second
	for _, most := range []struct{ commit, trip time.Duration }{{80 * ms, 3 * ms}, {6 * ms, 120 * ms}, {80 * ms, 120 * ms}} {
		simulate(t, 50*peak, func(t *testing.T, p *plant) {
			p.perHostEdit = 10 * time.Nanosecond
			others := p.offer(5*peak, length, p.kestrel)
			busiest := p.offer(650, length, always(Request{Tenant: 10_000, Edits: 1, Hosts: 2000, Revokes: true}))
			p.vary(&p.commit, 2*ms, most.commit, length)
			p.vary(&p.trip, 2*ms, most.trip, length)
			p.all.Wait()
			for name, c := range map[string]*tally{"the others": others, "the busiest": busiest} {
				want(t, fmt.Sprint(name, " with ", most.commit, " and ", most.trip), c, len(c.refused) == 0 && p99(c.served) < most.commit+most.trip+timing.Beat)
			}
		})
	}
}

// A zone's cold return takes most of the controllers' processors for some seconds.
func TestTheUsualLoadIsRefusedOnlyOnceALossOfCapacityHasLasted(t *testing.T) {
	t.Parallel()
	for lasts, refused := range map[time.Duration]bool{timing.Lease: false, 3 * timing.Lease: true} {
		simulate(t, 5*peak, func(t *testing.T, p *plant) {
			all := p.offer(peak, lasts+4*time.Second, p.kestrel)
			time.Sleep(3 * time.Second)
			p.runQueue.Store(int64(timing.Retry))
			for range lasts / timing.Batch {
				p.line(&p.logFree, timing.Batch*85/100)
				time.Sleep(timing.Batch)
			}
			p.runQueue.Store(0)
			p.all.Wait()
			want(t, lasts.String(), all, all.stalled == 0 && (len(all.refused) > 0) == refused)
		})
	}
}

func TestASmallBurstIsNotRefusedWhileHostsAreSilent(t *testing.T) {
	t.Parallel()
	simulate(t, 50*peak, func(t *testing.T, p *plant) {
		p.trip.Store(int64(timing.Late))
		burst := p.offer(600, 400*time.Millisecond, always(Request{Tenant: 1, Edits: 1, Hosts: 5, Revokes: true}))
		p.all.Wait()
		want(t, "the burst", burst, len(burst.refused) == 0)
	})
}

func TestAWriteThatIsOvertakenWidensNoTenantsPart(t *testing.T) {
	t.Parallel()
	simulate(t, 200, func(t *testing.T, p *plant) {
		r := Request{Tenant: 1, Edits: 1}
		first, _ := p.Enter(t.Context(), r.forScheduler())
		p.offer(5000, time.Second/4, always(r))
		time.Sleep(timing.Retry)
		p.Leave(first, true, 0)
		p.all.Wait()
		if p.longestLogLine > 3*timing.Retry {
			t.Errorf("another write could have waited %v", p.longestLogLine)
		}
	})
}
