package agent

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/palisade-cloud/palisade/internal/id"
	"github.com/palisade-cloud/palisade/internal/vm"
)

const running, destroyed, setAside = "running", "destroyed", "set aside"

type fates = map[id.VM]string

// fateDriver notes what became of each VM.
type fateDriver struct {
	vm.Driver
	mu    sync.Mutex
	fates fates
	stuck bool // nothing can be set aside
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

func (d *fateDriver) set(v id.VM, fate string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.stuck && fate == setAside {
		return errors.New("stuck")
	}
	d.fates[v] = fate
	return nil
}

func (d *fateDriver) Start(_ context.Context, spec vm.Spec) error { return d.set(spec.ID, running) }
func (d *fateDriver) Destroy(_ context.Context, v id.VM) error    { return d.set(v, destroyed) }
func (d *fateDriver) SetAside(_ context.Context, v id.VM) error   { return d.set(v, setAside) }

func TestOnlyADeleteRemovesADisk(t *testing.T) {
	const before, restored id.Epoch = 1, 2
	of := func(epoch id.Epoch, vms ...id.VM) assignment {
		a := assignment{epoch: epoch}
		for _, v := range vms {
			a.specs = append(a.specs, vm.Spec{ID: v})
		}
		return a
	}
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
				k := newKeeper(driver, dir, func([]vm.Status) {}, slog.New(slog.DiscardHandler))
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
