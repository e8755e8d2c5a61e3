package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// grantIsLate gives a grant the audit's 250 ms, behind the load of a tenant with so many more groups of 200 rules.
// Two lost packets stop TCP for 400 ms. The simulation's streams lose nothing, so with loss this one is stopped instead, while datagrams pass.
func grantIsLate(t *testing.T, groups int, loss bool) bool {
	return inAnySeed(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) bool {
		h, tenant := w.alone()
		for i := range groups {
			g := &state.CreateGroup{Name: fmt.Sprint("unused-", i)}
			for _, e := range bulk(tenant, 200, true).edits {
				g.Rules = append(g.Rules, e.AddRule.Rule)
			}
			w.send(tenant, draft{edits: []state.Edit{{CreateGroup: g}}})
			w.pass(timing.Retry)
		}
		w.evict(tenant, h)
		h.noStreams = loss
		w.bring(tenant, h)
		w.pass(20 * time.Millisecond)
		grant := w.barrier()
		w.pass(250 * time.Millisecond)
		return !w.truth.Enforced(tenant.id, grant)
	})
}

func TestAGrantDoesNotWaitForALoadThatLostPackets(t *testing.T) {
	for _, groups := range []int{0, 5} {
		if grantIsLate(t, groups, true) {
			t.Errorf("with %d more groups it is late", groups)
		}
	}
}

func TestKnownAGrantWaitsForALargeLoadThatLostPackets(t *testing.T) {
	if grantIsLate(t, 25, false) {
		t.Fatal("it is late with no loss too")
	}
	known.Issue(t, grantIsLate(t, 25, true))
}

func TestALoadOnASlowLinkIsNotFetchedToo(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		h, tenant := w.alone()
		w.evict(tenant, h)
		end := w.begin("scripted", true, h)
		h.noStreams, h.lag = true, 60*time.Millisecond
		clear(w.outcome.Paths)
		w.bring(tenant, h)
		if w.pass(timing.Renew * 3 / 4); w.outcome.Paths[Fetched] {
			w.fail(Progress, "it was fetched")
		}
		h.noStreams, h.lag = false, 0
		end()
	})
}

func TestUserDataDoesNotMakeALoadTooLargeToHedge(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		h, tenant := w.alone()
		w.evict(tenant, h)
		end := w.begin("scripted", true, h)
		h.noStreams = true
		create := &state.CreateVM{Host: h.id, Groups: []state.GroupRef{{ID: tenant.groups[0]}}, UserData: strings.Repeat("x", state.MaxUserData)}
		w.send(tenant, draft{edits: []state.Edit{{CreateVM: create}}})
		w.await(250*time.Millisecond, "the tenant to be loaded", func() bool { return h.holds(tenant.id) })
		h.noStreams = false
		end()
	})
}
