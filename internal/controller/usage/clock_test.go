package usage

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func TestClocksThatWereWrongMisdateNoUsage(t *testing.T) {
	for _, wrong := range []time.Duration{50 * time.Second, -50 * time.Second, 100 * 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1)
			w.startAll()
			created := time.Now()
			w.run("old")
			for _, offset := range []time.Duration{0, wrong, 0} {
				w.apply(apply.Command{SetClock: &apply.SetClock{After: w.state.Clock().Set, Offset: offset}})
				time.Sleep(20 * time.Second)
			}
			w.change(change.Edit{DeleteVM: &model.VMRef{Name: "old"}})
			time.Sleep(2 * time.Minute)
			for i, want := range []uint64{20, 20, 20, 0, 0} {
				from, cal := created.Add(time.Second+time.Duration(i)*20*time.Second), w.state.Calendar()
				totals, gaps := w.usage(1, Query{Period: Period{When(cal, from), When(cal, from.Add(20*time.Second))}, TenantName: "acme"})
				if got := totals["old"].Seconds[model.HeldAddresses]; got != want || len(gaps) > 0 {
					t.Errorf("with clocks %v off, period %d has %d s and the gaps %v", wrong, i, got, gaps)
				}
			}
		})
	}
}

func TestAStallOfTheControllersChangesNoBill(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed)
			w.startAll()
			began, lives := now(), map[string]uint64{}
			for i := range 5 {
				name := fmt.Sprint("vm-", i)
				var at [2]Second
				for j, change := range []func(){func() { w.run(name) }, func() { w.change(change.Edit{DeleteVM: &model.VMRef{Name: name}}) }} {
					var before, after time.Duration
					w.locked(func() {
						before, after, w.stalled = time.Duration(w.rand.IntN(4))*time.Second, time.Duration(w.rand.IntN(7))*time.Second, true
					})
					time.Sleep(before)
					change()
					at[j] = now()
					time.Sleep(after)
					w.locked(func() { w.stalled = false })
					time.Sleep(2 * time.Second)
				}
				lives[name] = uint64(at[1] - at[0])
			}
			ended := now()
			time.Sleep(time.Minute)
			totals, _ := w.usage(1, Query{Period: Period{began, ended}, TenantName: "acme"})
			for name, life := range lives {
				if got := totals[name].Seconds[model.HeldAddresses]; got != life {
					t.Errorf("seed %d: %s lived for %d s, and is billed for %d s", seed, name, life, got)
				}
			}
		})
	}
}
