package agent

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const running, destroyed, setAside = "running", "destroyed", "set aside"

type fates = map[id.VM]string

// fateDriver notes what became of each VM.
type fateDriver struct {
	driver.Driver
	mu    sync.Mutex
	fates fates
	stuck bool                    // nothing can be set aside
	takes map[id.VM]time.Duration // to start or destroy
}

func (d *fateDriver) List() (list []vm.Status) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for v, fate := range d.fates {
		if fate == running {
			list = append(list, vm.Status{ID: v, Phase: vm.Running})
		}
	}
	return list
}

func (d *fateDriver) set(ctx context.Context, v id.VM, fate string) error {
	if takes := d.takes[v]; takes > 0 && pause.For(ctx, takes) != nil {
		return ctx.Err()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.stuck && fate == setAside {
		return errors.New("stuck")
	}
	d.fates[v] = fate
	return nil
}

func (d *fateDriver) Start(ctx context.Context, spec vm.Spec) error {
	return d.set(ctx, spec.ID, running)
}
func (d *fateDriver) Destroy(ctx context.Context, v id.VM) error  { return d.set(ctx, v, destroyed) }
func (d *fateDriver) SetAside(ctx context.Context, v id.VM) error { return d.set(ctx, v, setAside) }

func of(epoch id.Epoch, vms ...id.VM) assignment {
	a := assignment{epoch: epoch}
	for _, v := range vms {
		a.specs = append(a.specs, vm.Spec{ID: v})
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
		k := newReconciler(driver, t.TempDir(), func([]vm.Status) {}, slog.New(slog.DiscardHandler))
		go k.run(t.Context())
		assign := func(vms ...id.VM) { k.assign(1, of(1, vms...).specs) }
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
		after(clearPatience/2, second, false, "before a destroy seems stuck")
		assign(first, second)
		after(clearPatience/2, second, true, "after one destroy has hung and another has begun")

		after(clearPatience/2, hungLater, true, "while its destroy hangs")
		assign(first, second, third)
		after(0, third, true, "beside destroys that have long hung")
	})
}

func TestOnlyADeleteRemovesADisk(t *testing.T) {
	const before, restored id.Epoch = 1, 2
	type life []assignment // of one agent
	for name, test := range map[string]struct {
		lives     []life
		stuckLife int // counted from 1
		want      fates
	}{
		"a delete":                          {[]life{{of(before, 1, 2), of(before, 1)}}, 0, fates{1: running, 2: destroyed}},
		"a delete while the host is down":   {[]life{{of(before, 1, 2)}, {of(before, 1)}}, 0, fates{1: running, 2: destroyed}},
		"a restore":                         {[]life{{of(before, 1, 2), of(restored, 1)}}, 0, fates{1: running, 2: setAside}},
		"a restore while the host is down":  {[]life{{of(before, 1, 2)}, {of(restored)}}, 0, fates{1: setAside, 2: setAside}},
		"a delete after a restore":          {[]life{{of(before, 1, 2), of(restored, 1)}, {of(restored)}}, 0, fates{1: destroyed, 2: setAside}},
		"a restart in the midst of restore": {[]life{{of(before, 1, 2), of(restored, 1)}, {of(restored, 1)}}, 1, fates{1: running, 2: setAside}},
	} {
		synctest.Test(t, func(t *testing.T) {
			driver, dir := &fateDriver{fates: fates{}}, t.TempDir()
			for i, assignments := range test.lives {
				driver.stuck = i+1 == test.stuckLife
				k := newReconciler(driver, dir, func([]vm.Status) {}, slog.New(slog.DiscardHandler))
				ctx, cancel := context.WithCancel(t.Context())
				go k.run(ctx)
				for _, a := range assignments {
					k.assign(a.epoch, a.specs)
					synctest.Wait()
				}
				cancel()
				synctest.Wait()
			}
			if !maps.Equal(driver.fates, test.want) {
				t.Errorf("after %s the VMs are %v, want %v", name, driver.fates, test.want)
			}
		})
	}
}
