package usage

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

var seeds = flag.Uint64("seeds", 3, "how many histories of faults to try")

func equal[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s: got %+v, want %+v", what, got, want)
	}
}

func TestHoursFollowWhatIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.startAll()
		began, db := now(), model.VMRef{Name: "db"}
		after := func(seconds int) { time.Sleep(time.Duration(seconds) * time.Second) }
		w.run("db")
		w.run("brief")
		after(2)
		w.change(change.Edit{DeleteVM: &model.VMRef{Name: "brief"}}, change.Edit{Take: new(change.Take)})
		after(13)
		for a := range w.frozen.Assets() {
			if a.Addr != 0 {
				w.change(change.Edit{Attach: &change.Attach{VM: db, Addr: a.Addr}}, change.Edit{StopVM: &db})
			}
		}
		w.report("db", vm.Stopped)
		after(20)
		w.change(change.Edit{StartVM: &db})
		w.report("db", vm.Running)
		after(5)
		w.apply(apply.Command{Rollout: &rollout.Command{Fences: []rollout.SessionRef{{Host: w.host, Session: w.state.Ledger().Host(w.host).Latest}}}})
		after(7)
		w.apply(apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: w.tenant}})
		for _, wait := range []int{30, 1000} { // The sheets are merged by the second time.
			after(wait)
			totals, gaps := w.usage(1, Query{Period: Period{began, began + 50}, TenantName: "acme"})
			equal(t, "the gaps", len(gaps), 0)
			equal(t, "db", totals["db"].Seconds, [len(model.Holds{})]uint64{2 * 20, 512 * 20, 0, 47, 32})
			equal(t, "brief", totals["brief"].Seconds, [len(model.Holds{})]uint64{2 * 2, 512 * 2, 0, 2, 0})
			equal(t, "the spare address", totals[""].Seconds, [len(model.Holds{})]uint64{0, 0, 0, 0, 13})
			totals, _ = w.usage(2, Query{Period: Period{began + 12, began + 37}, Tenant: w.tenant})
			equal(t, "a part of db", totals["db"].Seconds, [len(model.Holds{})]uint64{2 * 5, 512 * 5, 0, 25, 21})
			for _, other := range []Query{{Tenant: w.tenant - 1}, {Tenant: w.tenant + 1}, {TenantName: "rival"}} {
				other.Period = Period{began, began + 50}
				totals, _ = w.usage(0, other)
				equal(t, "another tenant's rows", len(totals), 0)
			}
		}
		equal(t, "the first sheet's end", tile(must(w.nodes[0].keeper.list()))[0].To%(10*minute), 0)
	})
}

func TestNothingIsCountedTwiceOrLostUnnamed(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { playFaults(t, seed) })
		})
	}
}

func playFaults(t *testing.T, seed uint64) {
	w, r := newWorld(t, seed), rand.New(rand.NewPCG(seed, 1))
	w.port = filter.Reading{Tenant: w.tenant, VM: w.run("steady")}
	w.startAll()
	all := Period{From: now()}
	pass := func() { w.locked(func() { w.port.Traffic[vm.SentOutside] += 1 + r.Uint64N(1e9) }) }
	pass()
	time.Sleep(30 * time.Second)
	w.locked(func() { w.loss = 0.15 })
	for range 40 {
		n := r.IntN(3)
		wait := func() {
			for range r.IntN(30) {
				pass()
				time.Sleep(time.Duration(r.IntN(2000)) * time.Millisecond)
			}
		}
		elect := func() { w.locked(func() { w.leader, w.term = (n+1+r.IntN(2))%3, w.term+1 }) }
		switch r.IntN(5) {
		case 0:
			w.restartAgent()
		case 1:
			w.nodes[n].stop()
			elect()
			wait()
			w.start(n)
		case 2:
			for i := range w.nodes {
				w.nodes[i].stop()
			}
			wait()
			elect()
			for i := range w.nodes {
				w.start(i)
			}
		case 3:
			n = w.leader
			w.locked(func() { w.nodes[n].doomed = true })
			time.Sleep(12 * time.Second)
			elect()
			wait()
			wait()
			w.locked(func() { w.nodes[n].doomed, w.nodes[n].cut = false, false })
		default:
			n = w.leader
			w.locked(func() { w.nodes[n].cut = true })
			elect()
			wait()
			w.locked(func() { w.nodes[n].cut = false })
		}
		wait()
	}
	w.locked(func() { w.loss = 0 })
	time.Sleep(90 * time.Second)
	all.To = now() - 30

	totals, gaps := w.usage(0, Query{Period: all})
	equal(t, "the gaps", len(gaps), 0)
	watched := all.length() - totals["steady"].Unknown // Its host keeps no record of runs.
	equal(t, "most of it is watched", watched > all.length()/2, true)
	equal(t, "the CPU seconds", totals["steady"].Seconds[model.HeldCPUs], 2*uint64(watched))
	equal(t, "the address's seconds", totals["steady"].Seconds[model.HeldAddresses], uint64(all.length()))
	equal(t, "the bytes", totals["steady"].Traffic, w.port.Traffic)
	for n := range w.nodes {
		others, otherGaps := w.usage(n, Query{Period: all})
		equal(t, "another controller's report", []any{others, otherGaps}, []any{totals, gaps})
	}
	middle := all.From + Second(r.Int64N(int64(all.length())))
	first, _ := w.usage(1, Query{Period: Period{all.From, middle}})
	second, _ := w.usage(1, Query{Period: Period{middle, all.To}})
	equal(t, "the bytes of two halves", first["steady"].Traffic.Plus(second["steady"].Traffic), w.port.Traffic)
}

func TestUsageOutlivesEveryDiskAndDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.run("db")
		w.startAll()
		q := Query{Period: Period{now(), now() + 150}}
		for n := range w.nodes {
			time.Sleep(time.Minute)
			w.nodes[n].stop()
			w.locked(func() { w.leader, w.term = (n+1)%3, w.term+1 })
			must(0, os.RemoveAll(w.nodes[n].dir))
			w.start(n)
			if _, err := must(w.nodes[n].keeper.View(t.Context())).Report(Query{Period: Period{q.From, q.From + 20}}); err == nil {
				t.Error("a controller answers before it has copied the sheets")
			}
		}
		time.Sleep(10 * time.Second)
		k := w.nodes[0].keeper
		path := k.path(tile(must(k.list()))[2])
		sound := must(os.ReadFile(path))
		for at := range sound {
			damaged := bytes.Clone(sound)
			damaged[at] ^= 0x10
			must(0, os.WriteFile(path, damaged, 0o600))
			page, err := must(k.View(t.Context())).Report(q)
			if err == nil && page.Totals[0].Seconds[model.HeldAddresses] != 150 {
				t.Fatalf("damage at byte %d gives %+v", at, page)
			}
		}
		time.Sleep(10 * time.Second)
		totals, gaps := w.usage(0, q)
		equal(t, "the seconds and the gaps", fmt.Sprint(totals["db"].Seconds[model.HeldAddresses], gaps), "150 []")

		var backup bytes.Buffer
		restored := Open(t.TempDir(), quiet)
		must(0, k.Export(t.Context(), &backup, 1<<20))
		must(0, restored.Import(&backup))
		equal(t, "a backup's sheets", tile(must(restored.list()))[:15], tile(must(k.list()))[:15])
	})
}

func TestThirteenMonthsAreKeptWhateverTheClockSays(t *testing.T) {
	s := Open(t.TempDir(), quiet)
	const month = 31 * day
	for i := range Second(15) {
		must(0, s.write(sheet{Period: Period{i * month, (i + 1) * month}, recorded: month}, nil, handover{}, func(func(*row)) error { return nil }))
	}
	must(0, s.tidy(t.Context(), 1000*month, true))
	equal(t, "what is kept", holes(tile(must(s.list())), Period{0, 15 * month}), []Period{{0, 2 * month}})
}
