package usage

import (
	"context"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

// observe has the host see a VM at a size for some seconds.
func (w *world) observe(v id.VM, cpus uint32, seconds int) {
	for range seconds {
		w.tally.Observe([]vm.Run{{Tenant: w.tenant, VM: v, Size: vm.Size{CPUs: cpus, MemoryMB: 256 * cpus}}})
		time.Sleep(time.Second)
	}
}

func (w *world) hours(n int, name string, in Period) (cpuAndUnknown [2]int) {
	totals, gaps := w.usage(n, Query{Period: in})
	if len(gaps) > 0 {
		w.t.Errorf("there are gaps: %v", gaps)
	}
	return [2]int{int(totals[name].Seconds[model.HeldCPUs]), int(totals[name].Unknown)}
}

func TestASilentHostsHoursAreUnknownUntilItTellsOfThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		db := w.run("db")
		w.startAll()
		all := Period{now(), now() + 50}
		w.observe(db, 2, 10)
		w.locked(func() { w.silent = true })
		w.observe(db, 2, 20)
		w.observe(db, 0, 11)
		time.Sleep(15 * time.Minute)                                              // It has lost power, and the sheets are merged.
		equal(t, "while it is silent", w.hours(1, "db", all), [2]int{2 * 11, 39}) // A change counts from the next whole second.
		w.change(change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{Name: "db"}, Name: new("renamed")}})
		w.locked(func() { w.silent, w.leader, w.term = false, 1, w.term+1 })
		for _, wait := range []int{40, 1500} {
			w.observe(db, 2, wait)
			for n := range w.nodes {
				equal(t, "once it is heard", w.hours(n, "db", all), [2]int{2 * 30, 10})
			}
			equal(t, "a part", w.hours(0, "db", Period{all.From + 25, all.From + 35}), [2]int{2 * 5, 0})
		}
	})
}

func TestHoursOnALeaseFromBeforeARestoreAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		db := w.run("db")
		w.operator = 0
		w.apply(apply.Command{Restore: &apply.Restore{Epoch: 2, Revision: revision.Current}})
		w.silent = true
		w.startAll()
		review := Period{now(), now() + 60}
		w.observe(db, 2, 60)
		w.locked(func() { w.silent = false })
		w.observe(db, 2, 30)
		equal(t, "the review", w.hours(1, "db", review), [2]int{2 * 60, 0})
		w.observe(db, 2, 30)
		equal(t, "the time in which it answers, and has yet to join", w.hours(1, "db", Period{review.To, review.To + 25}), [2]int{2 * 25, 0})
	})
}

// The log has db on another host, which never answers, and lacks the VM later.
func TestVMsThatCameToAHostAfterTheBackupHaveTheirHours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		db := w.run("db")
		w.dead, w.host, w.operator = w.host, w.addHost(1), 0
		w.apply(apply.Command{Restore: &apply.Restore{Epoch: 2, Revision: revision.Current}})
		w.silent = true
		w.startAll()
		review := Period{now(), now() + 60}
		for second := range 120 {
			w.locked(func() { w.silent = second < 60 })
			size := vm.Size{CPUs: 2, MemoryMB: 512}
			w.tally.Observe([]vm.Run{{Tenant: w.tenant, VM: db, Size: size, Name: "db"}, {Tenant: w.tenant, VM: db + 1, Size: size, Name: "later", DiskMiB: 10}})
			time.Sleep(time.Second)
		}
		untold := func() []Period {
			return must(must(w.nodes[1].keeper.View(t.Context())).Report(Query{Period: review, Tenant: w.tenant, Limit: 9})).Untold
		}
		for _, answers := range []bool{false, true} {
			totals, _ := w.usage(1, Query{Period: review})
			equal(t, "the rows", len(totals), 2)
			equal(t, "the one that moved", totals["db"].Seconds, [len(model.Holds{})]uint64{2 * 60, 512 * 60, 0, 60})
			equal(t, "its unknown time", totals["db"].Unknown, 0)
			equal(t, "the new one", totals["later"].Seconds, [len(model.Holds{})]uint64{2 * 60, 512 * 60, 10 * 60, 60})
			equal(t, "its tenant", totals["later"].TenantName, "acme")
			equal(t, "the other host's silence is named", slices.Equal(untold(), []Period{review}), !answers)
			w.locked(func() { w.dead = 0 }) // It tells of the same runs.
			time.Sleep(40 * time.Second)
		}
		equal(t, "untold times", len(untold()), 0)
	})
}

func TestBytesThatAHostLosesWithItsFileAreMarked(t *testing.T) {
	for name, c := range map[string]struct{ collected, wiped bool }{
		"an old copy": {collected: true}, "a copy with the last batch": {}, "no file": {true, true}, "no file before the first batch": {wiped: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1)
				w.unplugged = true
				_ = os.Remove(w.tallyFile)
				w.restartAgent()
				keeping, stop := context.WithCancel(t.Context())
				go w.tally.Keep(keeping)
				w.startAll()
				old := must(os.ReadFile(w.tallyFile))
				stop()
				all, db := Period{now(), now() + 70}, w.run("db")
				w.locked(func() { w.port, w.unplugged = filter.Reading{Port: 1, Tenant: w.tenant, VM: db}, false })
				if c.collected {
					w.locked(func() { w.port.Traffic[vm.SentOutside] = 1000 })
				}
				time.Sleep(32 * time.Second)
				totals, _ := w.usage(0, Query{Period: Period{all.From, all.From + 19}})
				equal(t, "marked on a new host", totals["db"].Incomplete, false)

				w.locked(func() { w.unplugged = true }) // It reboots between two calls.
				if c.wiped {
					old = nil
				}
				equal(t, "the write", os.WriteFile(w.tallyFile, old, 0o600), nil)
				w.restartAgent()
				time.Sleep(2 * time.Minute)
				totals, _ = w.usage(0, Query{Period: all})
				equal(t, "marked", totals["db"].Incomplete, true)
				totals, _ = w.usage(0, Query{Period: Period{all.To, all.To + 50}})
				equal(t, "marked again", totals["db"].Incomplete, false)
			})
		})
	}
}

func TestAStartThatIsHeldUpHasNoHours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, db := newWorld(t, 1), model.VMRef{Name: "db"}
		w.run("db")
		w.change(change.Edit{StopVM: &db})
		w.startAll()
		all := Period{now(), now() + 30}
		time.Sleep(4 * time.Second)
		w.report("db", vm.Stopped)
		w.change(change.Edit{StartVM: &db})
		time.Sleep(time.Minute)
		equal(t, "it counts only while it shuts down", w.hours(0, "db", all), [2]int{2 * 5, 0})
	})
}

func TestTheLastBytesOnAHostAreBookedOrMarked(t *testing.T) {
	for name, dies := range map[string]bool{"it is drained": false, "it dies": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1)
				w.port = filter.Reading{Tenant: w.tenant, VM: w.run("db")}
				w.startAll()
				all := Period{now(), now() + 60}
				time.Sleep(20 * time.Second) // A round has just passed.
				w.locked(func() { w.port.Traffic[vm.SentOutside], w.port.Last, w.silent = 7000, true, dies })
				w.change(change.Edit{DeleteVM: &model.VMRef{Name: "db"}})
				w.apply(apply.Command{DrainHost: &apply.DrainHost{Host: w.host}})
				time.Sleep(3 * time.Second)
				equal(t, "its agent may stop", w.tally.Settled(), !dies)
				w.locked(func() { w.silent = true })
				time.Sleep(time.Minute)
				totals, _ := w.usage(0, Query{Period: all})
				equal(t, "booked", totals["db"].Traffic == w.port.Traffic, !dies)
				equal(t, "marked", totals["db"].Incomplete, dies)
			})
		})
	}
}

func TestAGuestIsBilledForItsFormerSizeUntilItRestarts(t *testing.T) {
	w := newWorld(t, 1)
	db := model.Asset{Tenant: w.tenant, VM: w.run("db")}
	for _, cpus := range []int{6, 2, 8} {
		w.change(change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{ID: db.VM}, Size: &model.Size{CPUs: cpus}}})
		w.report("db", vm.Ignored)
		equal(t, "while it ignores its button", w.frozen.Holding(db).Holds[model.HeldCPUs], 2)
	}
	w.report("db", vm.Running)
	equal(t, "once it has restarted", w.frozen.Holding(db).Holds[model.HeldCPUs], 8)
}

func TestATimeInWhichAHostCouldNotListItsVMsStaysUntold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		db := w.run("db")
		w.operator = 0
		w.apply(apply.Command{Restore: &apply.Restore{Epoch: 2, Revision: revision.Current}})
		w.silent = true
		w.startAll()
		review := Period{now(), now() + 60}
		for second := range 120 {
			w.locked(func() { w.silent = second < 60 })
			if second/20 == 1 {
				w.tally.Observe([]vm.Run{{VM: vm.Unlisted}})
			} else {
				w.tally.Observe([]vm.Run{{Tenant: w.tenant, VM: db, Size: vm.Size{CPUs: 1}}})
			}
			time.Sleep(time.Second)
		}
		untold := must(must(w.nodes[1].keeper.View(t.Context())).Report(Query{Period: review, Tenant: w.tenant, Limit: 9})).Untold
		if want := []Period{{review.From + 20, review.From + 40}}; !slices.Equal(untold, want) {
			t.Errorf("the untold times are %v, want %v", untold, want)
		}
	})
}
