package usage

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// outages each begin one, and return what ends it.
var outages = map[string]func(*world) (end func()){
	"no quorum": func(w *world) func() {
		w.locked(func() { w.stalled = true })
		return func() { w.locked(func() { w.stalled, w.leader, w.term = false, 1, w.term+1 }) }
	},
	"all are stopped": func(w *world) func() {
		for n := range w.nodes {
			w.nodes[n].stop()
		}
		return func() {
			w.locked(func() { w.term++ })
			for n := range w.nodes {
				w.start(n)
			}
		}
	},
	"the leader cannot write": func(w *world) func() {
		dir := w.nodes[0].dir
		synctest.Wait()
		must(0, os.Rename(dir, dir+".away"))
		must(0, os.WriteFile(dir, nil, 0o600))
		return func() {
			synctest.Wait()
			must(0, os.Remove(dir))
			must(0, os.Rename(dir+".away", dir))
		}
	},
}

// see has the host see some VMs for some seconds.
func (w *world) see(seconds int, runs ...vm.Run) {
	for range seconds {
		w.tally.Observe(runs)
		time.Sleep(time.Second)
	}
}

func (w *world) guest(name string, v id.VM, cpus uint32) vm.Run {
	return vm.Run{Tenant: w.tenant, VM: v, Name: name, Size: vm.Size{CPUs: cpus, MemoryMB: 256 * cpus}}
}

func (w *world) untold(in Period) []Period {
	return must(must(w.nodes[1].keeper.View(w.t.Context())).Report(Query{Period: in, Limit: 9})).Untold
}

func TestAnOutageIsBilledOnceFromTheHostsRecords(t *testing.T) {
	for name, begin := range outages {
		for _, length := range []int{40, 400, 4000} {
			t.Run(name+" for "+(time.Duration(length)*time.Second).String(), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					w := newWorld(t, 1)
					db, idle := w.guest("db", w.run("db"), 2), w.guest("idle", w.run("idle"), 0)
					w.change(change.Edit{StopVM: &model.VMRef{Name: "idle"}}, change.Edit{Take: new(change.Take)})
					w.report("idle", vm.Stopped)
					deleted := w.guest("deleted", db.VM+1, 0) // The host has yet to clear it away.
					w.startAll()
					all := Period{now(), now() + Second(length) + 45}
					w.see(25, db, idle, deleted)
					end := begin(w)
					w.see(length, db, idle, deleted)
					end()
					for _, wait := range []int{60, length / 4} { // After the longest, the sheets are then merged.
						w.see(wait, db, idle)
						totals, gaps := w.usage(2, Query{Period: all})
						n := uint64(all.length())
						equal(t, "the rows, gaps and untold times", []int{len(totals), len(gaps), len(w.untold(all))}, []int{3, 0, 0})
						equal(t, "db", totals["db"].Seconds, [len(model.Holds{})]uint64{2 * n, 512 * n, 0, n})
						equal(t, "the stopped VM", totals["idle"].Seconds, [len(model.Holds{})]uint64{0, 0, 0, n})
						equal(t, "the spare address", totals[""].Seconds, [len(model.Holds{})]uint64{0, 0, 0, 0, n})
						equal(t, "a part of the outage", w.hours(0, "db", Period{all.From + 30, all.From + 50}), [2]int{2 * 20, 0})
					}
				})
			})
		}
	}
}

func TestWhatChangesUnwatchedIsBilledAsItsHostSawIt(t *testing.T) {
	for name, begin := range outages {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1)
				db, old := w.guest("db", w.run("db"), 2), w.guest("old", w.run("old"), 2)
				w.startAll()
				all := Period{now(), now() + 200}
				w.see(25, db, old)
				end := begin(w)
				w.see(25, db, old)
				w.change(change.Edit{DeleteVM: &model.VMRef{Name: "old"}})
				young := w.guest("young", w.run("young"), 2)
				w.see(50, db, young)
				w.see(400, w.guest("db", db.VM, 0), young) // It has crashed.
				w.locked(func() { w.dead = w.host })
				end()
				w.see(60, young)
				equal(t, "until the host tells", w.hours(1, "db", all), [2]int{2 * 19, 181})
				w.locked(func() { w.dead = 0 })
				w.see(60, young)
				for name, ran := range map[string]int{"db": 100, "old": 50, "young": 150} {
					equal(t, name, w.hours(1, name, all), [2]int{2 * ran, 0})
				}
				equal(t, "it says that the hosts may not know all", w.untold(all), []Period{{all.From + 19, all.To}})
			})
		})
	}
}

func TestALongTimeThatOnlyWallClocksToldIsBilledOnlyAsHostsSawIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		db := w.guest("db", w.run("db"), 2)
		w.startAll()
		began := now()
		w.see(25, db)
		end := outages["all are stopped"](w)
		time.Sleep(48 * time.Hour)
		w.see(100, db)
		all, rebooted := Period{began, now()}, model.SteadyReading{Clock: 7}
		w.apply(apply.Command{Steady: rebooted, StartClock: model.DateOf(time.Now())})
		end()
		w.see(60, db)
		totals, _ := w.usage(1, Query{Period: all})
		equal(t, "db", totals["db"].Seconds, [len(model.Holds{})]uint64{2 * 124, 512 * 124, 0, 124})
		equal(t, "the untold times", len(w.untold(all)), 1)
	})
}
