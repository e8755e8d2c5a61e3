package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// feed is a tenant that keeps replacing the rules of some groups, at 6 KB each, and the bytes a second that its host's link takes.
type feed struct {
	groups int
	every  time.Duration
	link   int
}

func (f feed) play(w *world) {
	l, feeds := w.newHeavy(f.groups), true
	end := w.begin("scripted", true, l.host)
	w.unscheduled, l.host.byteTime = true, time.Second/time.Duration(f.link)
	w.every(func() time.Duration { return f.every }, func() bool { l.replaceRules(); return feeds })
	l.expectLit(3 * timing.Lease)
	feeds, l.host.byteTime = false, 0
	w.pass(timing.Lease)
	end()
}

func TestAFeedThatFillsASlowLinkCostsOnlyItsTenant(t *testing.T) {
	for name, f := range map[string]feed{
		"of changes that chases repeat": {1, 300 * time.Millisecond, 25_000},
		"of full updates":               {4, time.Second, 25_000},
		"of small pulls":                {5, time.Second, 25_000},
		"of what a round could carry":   {14, 4 * time.Second, 25_000},
	} {
		t.Run(name, func(t *testing.T) { scriptOn(t, twoTenants, f.play) })
	}
}

func TestASmallChangeOfAShedTenantGetsNoHostFenced(t *testing.T) {
	scriptOn(t, func(w *world) { twoTenants(w); w.maxUpdate = 2000 }, func(w *world) {
		l := w.newHeavy(80)
		defer w.begin("scripted", true, l.host)()
		l.host.byteTime = 20 * time.Second / 512_000
		l.replaceRules()
		w.await(timing.Lease, "the tenant to be shed", func() bool { return !l.host.holds(l.tenant.id) })
		w.pass(timing.Renew)
		l.host.pullTime = timing.Lease
		w.unscheduled = true
		w.send(l.tenant, bulk(l.tenant, 150, true))
		l.expectLit(2 * timing.Lease)
		l.host.byteTime, l.host.pullTime = 0, 0
		w.await(2*timing.Lease, "the tenant to be loaded again", func() bool { return l.host.holds(l.tenant.id) })
	})
}
