package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// diskDriver notes all that is done to its VMs and their disks.
type diskDriver struct {
	driver.Driver
	mu       sync.Mutex
	vms      map[id.VM]vm.Status
	kept     []vm.Stored
	did      []string
	download time.Duration
	stuck    bool // nothing can be stopped
}

func (d *diskDriver) do(what string, serial uint64, act func()) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	act()
	d.did = append(d.did, fmt.Sprint(what, " ", serial))
	return nil
}

func (d *diskDriver) List() []vm.Status {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Values(d.vms))
}

func (d *diskDriver) Kept() ([]vm.Stored, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.kept), nil
}

func (d *diskDriver) find(v id.VM) vm.Status {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.vms[v]
}

func (d *diskDriver) unkeep(disk vm.Stored) {
	d.kept = slices.DeleteFunc(d.kept, func(k vm.Stored) bool { return k == disk })
}

func (d *diskDriver) Claim(_ context.Context, spec vm.Spec) error {
	s := d.find(spec.ID)
	if s.Disk = spec.Disk(); s.Phase == 0 {
		s.ID, s.Phase = spec.ID, vm.Stopped
	}
	return d.do("claim", spec.Serial, func() { d.vms[spec.ID] = s; d.unkeep(stored(spec)) })
}

func (d *diskDriver) Start(ctx context.Context, spec vm.Spec) error {
	if d.download > 0 && pause.For(ctx, d.download) != nil {
		return ctx.Err()
	}
	return d.do("start", spec.Serial, func() { d.vms[spec.ID] = runs(spec); d.unkeep(stored(spec)) })
}

func (d *diskDriver) Stop(_ context.Context, v id.VM) error {
	if d.stuck {
		return errors.New("stuck")
	}
	s := d.find(v)
	s.Phase = vm.Stopped
	return d.do("stop", s.Disk.Serial, func() { d.vms[v] = s })
}

func (d *diskDriver) Destroy(_ context.Context, v id.VM) error {
	return d.do("destroy", d.find(v).Disk.Serial, func() { delete(d.vms, v) })
}

func (d *diskDriver) SetAside(_ context.Context, v id.VM) error {
	disk := d.find(v).Disk
	return d.do("set aside", disk.Serial, func() { delete(d.vms, v); d.kept = append(d.kept, vm.Stored{VM: v, Disk: disk}) })
}

func (d *diskDriver) Discard(disk vm.Stored) error {
	return d.do("discard", disk.Disk.Serial, func() { d.unkeep(disk) })
}

func runs(spec vm.Spec) vm.Status {
	return vm.Status{ID: spec.ID, Boot: spec.Boot, Phase: vm.Running, Disk: spec.Disk(), Size: spec.Size()}
}

// Every VM here has the same id, and is told by its disk's serial.
func TestWhatAnAssignmentDoesToADisk(t *testing.T) {
	spec := func(serial uint64, edits ...func(*vm.Spec)) vm.Spec {
		s := vm.Spec{ID: 1, Tenant: 1, Serial: serial, Boot: 5, CPUs: 1}
		for _, edit := range edits {
			edit(&s)
		}
		return s
	}
	stopped := func(s *vm.Spec) { s.Stopped, s.Boot = true, s.Boot+1 }
	unclaimed := func(s *vm.Spec) { s.Unclaimed = true }
	earlier := func(s *vm.Spec) { s.Boot-- }
	restored := func(s *vm.Spec) { s.Restored = true }
	resized := func(s *vm.Spec) { s.CPUs++ }
	only := func(s vm.Spec) vm.Assignment { return vm.Assignment{Specs: []vm.Spec{s}} }
	discard := func(serial uint64, specs ...vm.Spec) vm.Assignment {
		return vm.Assignment{Specs: specs, Discards: []vm.Stored{stored(spec(serial))}}
	}
	type steps = []vm.Assignment
	first, unnamed := runs(spec(1)), runs(spec(0))
	lingering := first
	lingering.Phase = vm.Failed
	for name, test := range map[string]struct {
		has      vm.Status
		download time.Duration
		stuck    bool
		steps    steps
		did      string
		says     []vm.Phase
		kept     int
	}{
		"absence":                     {has: first, steps: steps{{}}, did: "set aside 1", kept: 1},
		"an order":                    {has: first, steps: steps{discard(1)}, did: "destroy 1", says: []vm.Phase{vm.Discarded}},
		"an order for another":        {has: first, steps: steps{discard(2)}, did: "set aside 1", says: []vm.Phase{vm.Discarded}, kept: 1},
		"an order for a kept disk":    {has: first, steps: steps{{}, discard(1)}, did: "set aside 1, discard 1", says: []vm.Phase{vm.Discarded}},
		"an order for an unnamed one": {has: unnamed, steps: steps{discard(1)}, did: "destroy 0", says: []vm.Phase{vm.Discarded}},
		"its id issued again":         {has: first, steps: steps{only(spec(2))}, did: "set aside 1, start 2", says: []vm.Phase{vm.Running}, kept: 1},
		"a move away and back":        {has: first, steps: steps{discard(1, spec(2))}, did: "destroy 1, start 2", says: []vm.Phase{vm.Running, vm.Discarded}},
		"a second restore":            {has: first, steps: steps{{}, only(spec(1, stopped))}, did: "set aside 1, claim 1", says: []vm.Phase{vm.Stopped}},
		"an upgrade":                  {has: unnamed, steps: steps{only(spec(1))}, did: "claim 1", says: []vm.Phase{vm.Running}},
		"an upgrade after a move":     {has: unnamed, steps: steps{discard(1, spec(2))}, did: "claim 2", says: []vm.Phase{vm.Running, vm.Discarded}},
		"a new VM on an unnamed disk": {has: unnamed, steps: steps{only(spec(2, unclaimed))}, did: "set aside 0, claim 2", says: []vm.Phase{vm.Claimed}, kept: 1},
		"no leave to run":             {steps: steps{only(spec(1, unclaimed))}, did: "claim 1", says: []vm.Phase{vm.Claimed}},
		"leave to run":                {steps: steps{only(spec(1, unclaimed)), only(spec(1))}, did: "claim 1, start 1", says: []vm.Phase{vm.Running}},
		"a backup's boot":             {has: first, steps: steps{only(spec(1, earlier, restored))}, says: []vm.Phase{vm.Running}},
		"a backup's size":             {has: first, steps: steps{only(spec(1, earlier, restored, resized))}, did: "stop 1, start 1", says: []vm.Phase{vm.Running}},
		"a stop during a download":    {download: time.Minute, steps: steps{only(spec(1)), only(spec(1, stopped))}, says: []vm.Phase{vm.Stopped}},
		"a stop that was cut short":   {has: lingering, steps: steps{only(spec(1, stopped))}, did: "stop 1", says: []vm.Phase{vm.Stopped}},
		"a stop that fails":           {has: first, stuck: true, steps: steps{only(spec(1, stopped))}},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := &diskDriver{vms: map[id.VM]vm.Status{}, download: test.download, stuck: test.stuck}
			if test.has.ID != 0 {
				d.vms[test.has.ID] = test.has
			}
			var says []vm.Phase
			var kept int
			r := newReconciler(d, func(statuses []vm.Status, n int) {
				says, kept = nil, n
				for _, s := range statuses {
					says = append(says, s.Phase)
				}
			}, slog.New(slog.DiscardHandler))
			go r.run(t.Context())
			for _, a := range test.steps {
				r.assign(a)
				synctest.Wait()
			}
			time.Sleep(2*time.Minute + vmPoll/2)
			synctest.Wait()
			if did := strings.Join(d.did, ", "); did != test.did || !slices.Equal(says, test.says) || kept != test.kept {
				t.Errorf("%s: did %q, says %v and keeps %d; want %q, %v and %d", name, did, says, kept, test.did, test.says, test.kept)
			}
		})
	}
}
