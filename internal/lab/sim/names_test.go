package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

var (
	nameSeeds = flag.Uint64("name-seeds", 24, "how many seeds to run with names")
	nameSeed  = flag.Uint64("name-seed", 0, "run only this seed with names, and print its trace")
)

func TestNamesKeepThePromises(t *testing.T) {
	t.Parallel()
	runKind(t, RunNames, *nameSeeds, *nameSeed, NameFromBook, NameInDoubt)
}

// A slow load has the tenant shed first.
func TestASnapshotPutsANameInDoubtOnlyIfItHidesARename(t *testing.T) {
	for _, loadTime := range []time.Duration{timing.Late, 6 * time.Second} {
		for renames, want := range map[bool]names.Outcome{false: names.Present, true: names.Unknown} {
			t.Run(fmt.Sprint(loadTime, renames), func(t *testing.T) {
				scriptOn(t, func(w *world) { twoTenants(w); w.history, w.names = 2*time.Second, newNaming() }, func(w *world) {
					l := w.newHeavy(1)
					v, book := w.vmsOf(l.tenant.id)[0], w.names.books[l.host.machine]
					name := names.Name{Text: "db"}
					rename := func(to string) {
						w.send(l.tenant, draft{edits: []change.Edit{{UpdateVM: &change.UpdateVM{VM: model.VMRef{ID: v.ID}, Name: &to}}}})
					}
					rename(name.Text)
					w.pass(timing.Renew)
					ticket, _ := book.BeginAsking(0, v.Tenant)
					book.Learn(ticket, name, w.truth.LookUpName(v.Tenant, name))
					defer w.begin(slowLoads, false, l.host)()
					if renames {
						w.after(timing.Renew/2, func() { rename("retired") })
					}
					l.host.loadTime = loadTime
					l.missChanges()
					l.expectLit(3 * timing.Lease)
					l.expectShed(loadTime > timing.Lease)
					if got := book.Resolve(v.Tenant, name, 1, book.Head()); got.Outcome != want || !w.outcome.Paths[TenantReplaced] {
						w.fail(TrueNames, "no snapshot came, or the name then gave %+v, and not the outcome %d", got, want)
					}
					l.host.loadTime = 0
				})
			})
		}
	}
}

func TestAnAgentTrustsItsSavedNamesOnlyIfTheyHaveEveryRename(t *testing.T) {
	for last, want := range map[string]names.Outcome{"db": names.Present, "retired": names.Unknown} {
		t.Run(last, func(t *testing.T) {
			scriptOn(t, func(w *world) { twoTenants(w); w.names = newNaming() }, func(w *world) {
				l := w.newHeavy(1)
				v, m, name := w.vmsOf(l.tenant.id)[0], l.host.machine, names.Name{Text: "db"}
				rename := func(to string) {
					w.send(l.tenant, draft{edits: []change.Edit{{UpdateVM: &change.UpdateVM{VM: model.VMRef{ID: v.ID}, Name: &to}}}})
					w.pass(timing.Renew)
				}
				rename(name.Text)
				book := w.names.books[m]
				ticket, _ := book.BeginAsking(0, v.Tenant)
				book.Learn(ticket, name, w.truth.LookUpName(v.Tenant, name))
				w.names.saved[m] = book.Save()
				rename(last)
				m.stopAgent()()
				w.pass(timing.Renew)
				book = w.names.books[m]
				if got := book.Resolve(v.Tenant, name, 1, book.Head()); got.Outcome != want {
					w.fail(TrueNames, "the next agent gives %+v, and not the outcome %d", got, want)
				}
			})
		})
	}
}
