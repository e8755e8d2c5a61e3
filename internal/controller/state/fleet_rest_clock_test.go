package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

const undoneUse purpose = "what a restore has undone"

// newRest has lonePool's address at the start of its rest.
func newRest(t *testing.T, after purpose) *fixture {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.must(Command{RemovePool: &RemovePool{Prefix: prefix("10.0.0.0/24")}})
	if after == undoneUse {
		f.restoreClosed()
		f.rejoin()
	} else {
		equal(t, "it was used", f.use(after), true)
	}
	return f
}

func (f *fixture) stepClock(d time.Duration) { f.now += Time(d.Milliseconds()) }

// tickFor lets time pass under an idle leader, and counts its ticks.
func (f *fixture) tickFor(d time.Duration) (ticks int) {
	for range d / time.Second {
		if f.wait(time.Second); f.NeedsRestTick(f.now) {
			f.must(Command{RestTick: &struct{}{}})
			ticks++
		}
	}
	return ticks
}

func TestNoStepOfTheClocksChangesARest(t *testing.T) {
	for _, after := range []purpose{forVM, forFloating, forNAT, undoneUse} {
		for _, step := range []time.Duration{2 * time.Hour, 10 * time.Minute, -10 * time.Minute, -1000 * time.Hour} {
			for _, failover := range []bool{false, true} {
				t.Run(fmt.Sprint(after, " ", step, failover), func(t *testing.T) {
					f := newRest(t, after)
					f.tickFor(30 * time.Minute)
					f.stepClock(step)
					if failover {
						f.State, f.steady = reload(t, f.State), SteadyReading{Clock: 2, MS: 1 << 40}
					}
					f.tickFor(30*time.Minute - time.Second)
					equal(t, "it is taken early", f.use(forFloating), false)
					f.tickFor(3 * time.Second)
					equal(t, "it is taken", f.use(forFloating), true)
				})
			}
		}
	}
}

func TestTheFirstCommandAfterALeapFindsTheAddressResting(t *testing.T) {
	f := newRest(t, forFloating)
	f.tenant = f.newTenant("other")
	f.must(Command{AddPool: &AddPool{Prefix: lonePool, Floating: true}})
	f.clear(id.Fleet, f.tenant)
	f.stepClock(2 * DefaultFloatingRest)
	equal(t, "it is taken early", f.run(f.edits(Edit{Take: &Take{}})).Err == nil, false)
	f.wait(DefaultFloatingRest)
	f.change(Edit{Take: &Take{}})
}

func TestSmallStepsOfTheClocksAddUp(t *testing.T) {
	f := newRest(t, forFloating)
	for range 100 {
		f.now += leastLeap / 2
		f.must(Command{RestTick: &struct{}{}})
	}
	f.wait(DefaultFloatingRest - time.Second)
	equal(t, "it is taken early", f.use(forFloating), false)
}

func TestTicksEndWithTheLastRest(t *testing.T) {
	f := newRest(t, forFloating)
	equal(t, "ticks", f.tickFor(3*time.Hour), 60)
	f.steady.Clock++
	equal(t, "it is taken under the next leader", f.use(forFloating), true)
}
