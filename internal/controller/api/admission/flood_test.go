package admission

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// holder keeps to holds as the Go client does.
type holder struct {
	mu    sync.Mutex
	until map[heldKind]time.Time
}

type heldKind struct {
	tenant         id.Tenant
	revokes, swaps bool
}

func (h *holder) holds(r Request) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Now().Before(h.until[heldKind{r.Tenant, r.Revokes, r.Swaps}])
}

func (h *holder) note(r Request, held scheduler.Hold) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if held.For > 0 {
		h.until[heldKind{r.Tenant, r.Revokes, r.Swaps}] = time.Now().Add(held.For)
	}
	if held.All {
		for _, kind := range []heldKind{{r.Tenant, false, false}, {r.Tenant, true, false}, {r.Tenant, false, true}} {
			h.until[kind] = time.Now().Add(held.For)
		}
	}
}

// Three controllers share 9,000 tenants, and a refusal costs three tenths of a write.
func TestClientsThatKeepToHoldsLeaveAFloodedClusterMostOfItsCapacity(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const each, length = 2700, 10 * time.Second
		plants := []*plant{newPlant(t, each), newPlant(t, each), newPlant(t, each)}
		tallies, client := make([]tally, len(plants)), holder{until: map[heldKind]time.Time{}}
		for _, p := range plants {
			p.perHostEdit = 0
			p.commit.Store(int64(30 * time.Millisecond))
		}
		var all sync.WaitGroup
		sent, rate := 0, 4*each*len(plants)
		for i := range int(length.Seconds()) * rate {
			if i%(rate/1000) == 0 {
				time.Sleep(time.Second * time.Duration(rate/1000) / time.Duration(rate))
			}
			r := plants[0].kestrel()
			if r.Hosts = min(r.Hosts, 1000); r.Revokes && i%3 == 0 {
				r.Revokes, r.Swaps = false, true
			}
			if client.holds(r) {
				continue
			}
			sent++
			p, c := plants[sent%len(plants)], &tallies[sent%len(plants)]
			all.Go(func() {
				if held, refused := p.write(r, c); refused {
					p.line(&p.logFree, p.perCommand*3/10)
					client.note(r, held)
				}
			})
		}
		served := 0
		for i, p := range plants {
			p.mu.Lock()
			served += len(tallies[i].served)
			p.mu.Unlock()
		}
		all.Wait()
		for _, c := range tallies {
			if late := slices.DeleteFunc(c.refused, func(d time.Duration) bool { return d < time.Second }); len(late) > each/8 {
				t.Errorf("a controller took over a second for %d refusals", len(late))
			}
		}
		percent := float64(served) * 100 / (each * length.Seconds()) / float64(len(plants))
		if t.Logf("%.1f%% of the capacity was served, and %d writes were sent", percent, sent); percent < 85 {
			t.Error("that is too little")
		}
	})
}
