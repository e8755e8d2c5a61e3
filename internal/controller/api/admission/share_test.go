package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestATenantUnderItsShareIsNeitherRefusedNorHeldUpByHugeChanges(t *testing.T) {
	t.Parallel()
	simulate(t, 50*peak, func(t *testing.T, p *plant) {
		p.commit.Store(int64(50 * time.Millisecond))
		its := p.loop(32, 10*time.Second, Request{Tenant: 1, Edits: 5000, Bytes: 200_000, Hosts: 1, Revokes: true})
		revocations := p.offer(100, 10*time.Second, always(Request{Tenant: 2, Edits: 1, Bytes: 150, Hosts: 1, Revokes: true}))
		grants := p.offer(200, 10*time.Second, always(Request{Tenant: 2, Edits: 1, Bytes: 150, Hosts: 1}))
		p.all.Wait()
		want(t, "the busy tenant", its, len(its.served) > 100 && len(its.refused) > 0)
		want(t, "revocations", revocations, len(revocations.refused) == 0 && slices.Max(revocations.served) < timing.Retry)
		want(t, "grants", grants, len(grants.refused) == 0)
	})
}

func TestALineThatOthersMadeLongRefusesNoTenantUnderItsShare(t *testing.T) {
	t.Parallel()
	simulate(t, peak, func(t *testing.T, p *plant) {
		var busy *tally
		for tenant := range id.Tenant(100) { // each has a share of 7 a second
			busy = p.offer(30, 8*time.Second, always(Request{Tenant: 1 + tenant, Edits: 1, Hosts: 1, Revokes: true}))
			time.Sleep(300 * time.Microsecond)
		}
		time.Sleep(time.Second)
		light := p.offer(3, 6*time.Second, always(Request{Tenant: 1000, Edits: 1, Hosts: 1, Revokes: true}))
		p.all.Wait()
		want(t, "a busy tenant", busy, len(busy.refused) > 0)
		want(t, "the light one", light, len(light.refused) == 0)
	})
}

// The fair share is then 1.4 requests a second, so chance alone takes a tenant that keeps to it over that in many a second.
func TestAFloodFromThousandsOfTenantsCostsALightOneNoRefusal(t *testing.T) {
	t.Parallel()
	simulate(t, 7*peak, func(t *testing.T, p *plant) {
		flood := p.offer(15*peak, 8*time.Second, p.kestrel)
		steady := p.offer(2, 8*time.Second, always(Request{Tenant: 10_001, Edits: 1, Hosts: 5, Revokes: true}))
		chance := rand.New(rand.NewPCG(2, 2))
		uneven := p.offer(20, 8*time.Second, func() Request {
			return Request{Tenant: 10_002 + id.Tenant(chance.IntN(40)), Edits: 1, Hosts: 5, Revokes: chance.IntN(2) == 0}
		})
		p.all.Wait()
		want(t, "the flood", flood, len(flood.refused) > 0)
		want(t, "a steady tenant", steady, len(steady.refused) == 0)
		want(t, "forty uneven ones", uneven, len(uneven.refused) == 0)
	})
}

func TestASlowControllerSendsItsLineToTheOthers(t *testing.T) {
	t.Parallel()
	simulate(t, 10*peak, func(t *testing.T, p *plant) {
		all := p.offer(peak, 7*time.Second, p.kestrel)
		time.Sleep(time.Second)
		p.commit.Store(int64(300 * time.Millisecond))
		p.faulty.Store(true)
		p.all.Wait()
		want(t, "all", all, len(all.refused) == 0 && len(all.sentOn) > 0 && p99(all.sentOn) <= timing.Retry)
	})
}

// flood is a tenant whose changes come through other controllers, 20 a second. They keep a line in the log, as far as those let them.
func (p *plant) flood(length time.Duration, r Request) {
	p.all.Go(func() {
		for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			p.line(&p.logFree, 60*time.Millisecond-p.line(&p.logFree, 0))
			p.apply(r, true)
		}
	})
}

func TestAFloodThroughOtherControllersCostsALoneTenantNoRefusal(t *testing.T) {
	t.Parallel()
	for _, flooder := range []id.Tenant{1, 2} {
		simulate(t, 50*peak, func(t *testing.T, p *plant) {
			p.commit.Store(int64(150 * time.Millisecond))
			p.flood(10*time.Second, Request{Tenant: flooder, Edits: 4000, Bytes: 160_000, Hosts: 1, Revokes: true})
			lone := p.offer(200, 10*time.Second, always(Request{Tenant: 2, Edits: 1, Bytes: 150, Hosts: 1, Revokes: true}))
			p.all.Wait()
			if flooder == 2 {
				want(t, "the tenant that floods the others itself", lone, len(lone.refused) > 0)
			} else {
				want(t, "the lone tenant", lone, len(lone.refused) == 0 && p99(lone.served) < 3*timing.Retry)
			}
		})
	}
}

func TestALoneTenantThatMustWaitForAFloodElsewhereIsStillUnderItsShare(t *testing.T) {
	t.Parallel()
	simulate(t, 50*peak, func(t *testing.T, p *plant) {
		p.commit.Store(int64(300 * time.Millisecond))
		p.flood(10*time.Second, Request{Tenant: 1, Edits: 4000, Bytes: 160_000, Hosts: 1, Revokes: true})
		lone := p.offer(200, 5*time.Second, always(Request{Tenant: 2, Edits: 1, Bytes: 150, Hosts: 1, Revokes: true}))
		p.all.Wait()
		want(t, "the lone tenant", lone, len(lone.refused) == 0 && p99(lone.served) > timing.Turn)
	})
}

func TestASwampedHostHoldsBackNoTenantWithinItsAllowance(t *testing.T) {
	t.Parallel()
	for rate, refused := range map[int]bool{1: false, 10: true} {
		simulate(t, 50*peak, func(t *testing.T, p *plant) {
			p.mu.Lock()
			p.swampers = []scheduler.Swamper{{Tenant: 1}}
			p.mu.Unlock()
			its := p.offer(rate, 20*time.Second, always(Request{Tenant: 1, Edits: 200, Hosts: 3}))
			p.all.Wait()
			want(t, "changes of 200 edits", its, (len(its.refused) > 0) == refused && len(its.served) >= 20)
		})
	}
}

// Other controllers' work takes this tenant's savings, though it is within its allowance at each.
func TestASwampedHostLetsATenantWithNoSavingsUseItsAllowance(t *testing.T) {
	t.Parallel()
	for _, edits := range []int{60, 200} {
		simulate(t, 50*peak, func(t *testing.T, p *plant) {
			const length = 20 * time.Second
			p.mu.Lock()
			p.swampers = []scheduler.Swamper{{Tenant: 1}}
			p.mu.Unlock()
			r := Request{Tenant: 1, Edits: edits, Hosts: 3}
			its := p.offer(200/edits, length, always(r))
			for range length / timing.Retry {
				p.apply(Request{Tenant: 1, Edits: 40, Hosts: 3}, true)
				time.Sleep(timing.Retry)
			}
			p.all.Wait()
			want(t, fmt.Sprint("changes of ", edits), its, len(its.refused) == 0 && p99(its.served) < timing.Retry)

			for range 10 {
				p.apply(Request{Tenant: 1, Edits: 200, Hosts: 3}, true)
			}
			three := p.offer(5, 600*time.Millisecond, always(Request{Tenant: 1, Edits: 300, Hosts: 3, Swaps: true}))
			p.all.Wait()
			want(t, "three larger ones in a row", three, len(three.served) == 3)

			flood := p.offer(20, length, always(r))
			p.all.Wait()
			want(t, "a flood of them", flood, len(flood.served)*edits < 300*int(length.Seconds()))
		})
	}
}

// A swap takes access away too, and the bench allows a revocation 250 ms.
func TestKnownASwampedHostHoldsBackTheSwapsOfATenantPastItsAllowance(t *testing.T) {
	t.Parallel()
	var swaps *tally
	simulate(t, 50*peak, func(_ *testing.T, p *plant) {
		p.mu.Lock()
		p.swampers = []scheduler.Swamper{{Tenant: 1}}
		p.mu.Unlock()
		swaps = p.offer(5, 10*time.Second, always(Request{Tenant: 1, Edits: 200, Hosts: 3, Swaps: true}))
		p.all.Wait()
	})
	known.Issue(t, p99(swaps.served) > 250*time.Millisecond)
}
