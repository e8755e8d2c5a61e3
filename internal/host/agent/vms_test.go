package agent

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const running, destroyed = "running", "destroyed"

type fates = map[id.VM]string

// fateDriver notes what became of each VM.
type fateDriver struct {
	driver.Driver
	mu    sync.Mutex
	fates fates
	takes map[id.VM]time.Duration // to start or destroy
	looks int                     // at one VM
}

func (d *fateDriver) List() (list []vm.Status) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for v, fate := range d.fates {
		d.looks++
		if fate == running {
			list = append(list, vm.Status{ID: v, Phase: vm.Running})
		}
	}
	return list
}

func (d *fateDriver) Find(v id.VM) (vm.Status, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.looks++
	return vm.Status{ID: v, Phase: vm.Running}, d.fates[v] == running
}

func (d *fateDriver) set(ctx context.Context, v id.VM, fate string) error {
	if takes := d.takes[v]; takes > 0 && pause.For(ctx, takes) != nil {
		return ctx.Err()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fates[v] = fate
	return nil
}

func (d *fateDriver) Start(ctx context.Context, spec vm.Spec) error {
	return d.set(ctx, spec.ID, running)
}
func (d *fateDriver) Destroy(ctx context.Context, v id.VM) error { return d.set(ctx, v, destroyed) }

func of(vms ...id.VM) *vm.Amendment {
	a := &vm.Amendment{Whole: true}
	for _, v := range vms {
		a.Specs = append(a.Specs, vm.Spec{ID: v})
	}
	return a
}

func TestStartsWaitOnlySoLongForDestroys(t *testing.T) {
	const brief, hung, hungLater, first, second, third id.VM = 1, 2, 3, 4, 5, 6
	synctest.Test(t, func(t *testing.T) {
		driver := &fateDriver{
			fates: fates{brief: running, hung: running, hungLater: running},
			takes: map[id.VM]time.Duration{brief: time.Second / 2, hung: time.Hour, hungLater: time.Hour},
		}
		k := newReconciler(driver, func(reconcile.Report) {}, slog.New(slog.DiscardHandler))
		go k.run(t.Context())
		assign := func(vms ...id.VM) { k.assign(of(vms...)) }
		after := func(d time.Duration, v id.VM, want bool, when string) {
			t.Helper()
			time.Sleep(d)
			synctest.Wait()
			if runs := slices.ContainsFunc(driver.List(), func(s vm.Status) bool { return s.ID == v }); runs != want {
				t.Errorf("%s, %s runs: %v", when, v, runs)
			}
		}
		assign(hung, hungLater, first)
		after(time.Second/4, first, false, "while another may hold its memory")
		after(time.Second/4, first, true, "once that one has gone")

		after(time.Second/2, first, true, "at the next poll")
		assign(hungLater, first, second)
		after(reconcile.ClearPatience/2, second, false, "before a destroy seems stuck")
		assign(first, second)
		after(reconcile.ClearPatience/2, second, true, "after one destroy has hung and another has begun")

		after(reconcile.ClearPatience/2, hungLater, true, "while its destroy hangs")
		assign(first, second, third)
		after(0, third, true, "beside destroys that have long hung")
	})
}

func TestAVMStartsOnlyOnceItsTenantIsLoaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		driver := &fateDriver{fates: fates{}}
		k := newReconciler(driver, func(reconcile.Report) {}, slog.New(slog.DiscardHandler))
		go k.run(t.Context())
		specs := []vm.Spec{{ID: 1, Tenant: 1}, {ID: 2, Tenant: 2}}
		for _, unloaded := range [][]id.Tenant{{2}, nil} {
			m := &vm.Amendment{Assignment: vm.Assignment{Unloaded: unloaded}}
			if unloaded != nil {
				m.Specs, m.Whole = specs, true
			}
			k.assign(m)
			time.Sleep(time.Minute)
			synctest.Wait()
			if got := len(driver.List()); got != len(specs)-len(unloaded) {
				t.Errorf("with tenants %v still to load, %d VMs run", unloaded, got)
			}
		}
	})
}

func TestAnAmendmentCostsALookAtItsOwnVMsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const old, late, fresh, tenant = 1, 600, 601, 7
		driver, all := &fateDriver{fates: fates{}}, of()
		for v := id.VM(old); v < late; v++ {
			all.Specs = append(all.Specs, vm.Spec{ID: v})
		}
		var last reconcile.Report
		k := newReconciler(driver, func(r reconcile.Report) { last = r }, slog.New(slog.DiscardHandler))
		go k.run(t.Context())
		k.assign(all)
		synctest.Wait()
		driver.looks = 0
		for _, m := range []vm.Amendment{
			{VMs: []id.VM{late}, Assignment: vm.Assignment{Specs: []vm.Spec{{ID: late, Tenant: tenant}}, Unloaded: []id.Tenant{tenant}}},
			{VMs: []id.VM{old, fresh}, Assignment: vm.Assignment{Specs: []vm.Spec{{ID: fresh}}, Unloaded: []id.Tenant{tenant}}},
			{},
		} {
			k.assign(&m)
			synctest.Wait()
			if runs := driver.fates[late] == running; runs != (m.Unloaded == nil) {
				t.Errorf("with tenants %v unloaded, their VM runs: %v", m.Unloaded, runs)
			}
		}
		if driver.fates[old] != destroyed || driver.fates[fresh] != running || driver.looks > 20 || len(last.VMs) != 1 || !last.Partial {
			t.Errorf("it looked at %d VMs, left the old %s and the new %s, and reports %+v", driver.looks, driver.fates[old], driver.fates[fresh], last)
		}
	})
}

// hungStore takes an hour over its first survey.
type hungStore struct {
	driver.Disks
	first sync.Once
}

func (s *hungStore) Survey(*vm.Assignment) *vm.Inventory {
	s.first.Do(func() { time.Sleep(time.Hour) })
	return &vm.Inventory{ID: 1}
}

func TestAStoreThatHangsIsReportedUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var problems []string
		k := newReconciler(new(fateDriver), func(r reconcile.Report) { problems = append(problems, r.Store.Problem) }, slog.New(slog.DiscardHandler))
		k.disks, k.want.Store.ID = new(hungStore), 1
		k.reconcile(t.Context())
		if !slices.Equal(problems, []string{vm.StoreHangs, ""}) {
			t.Errorf("its problems were %q", problems)
		}
	})
}
