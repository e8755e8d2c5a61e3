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
	openbug "github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// diskDriver notes all that is done to its VMs and their disks.
type diskDriver struct {
	driver.Driver
	mu       sync.Mutex
	vms      map[id.VM]vm.Status
	late     []vm.Status // listed only after a rescan
	kept     []vm.Stored
	obeyed   []vm.Discard
	did      map[id.VM][]string
	download time.Duration
	deaf     bool // guests ignore their power buttons
	stuck    bool // nothing can be stopped or set aside
}

func (d *diskDriver) do(what string, v id.VM, serial uint64, act func()) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	act()
	d.did[v] = append(d.did[v], fmt.Sprint(what, " ", serial))
	return nil
}

func (d *diskDriver) List() []vm.Status {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Values(d.vms))
}

func (d *diskDriver) Rescan() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.late {
		d.vms[s.ID] = s
	}
	d.late = nil
	return nil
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
	return d.do("claim", spec.ID, spec.Serial, func() { d.vms[spec.ID] = s; d.unkeep(stored(spec)) })
}

func (d *diskDriver) Start(ctx context.Context, spec vm.Spec) error {
	if d.download > 0 && pause.For(ctx, d.download) != nil {
		return ctx.Err()
	}
	return d.do("start", spec.ID, spec.Serial, func() { d.vms[spec.ID] = runs(spec); d.unkeep(stored(spec)) })
}

func (d *diskDriver) Stop(_ context.Context, v id.VM) error {
	if d.stuck {
		return errors.New("stuck")
	}
	if d.deaf && d.find(v).Phase == vm.Running {
		return errors.Join(d.do("press", v, 0, func() {}), driver.ErrIgnored)
	}
	s := d.find(v)
	s.Phase = vm.Stopped
	return d.do("stop", v, s.Disk.Serial, func() { d.vms[v] = s })
}

func (d *diskDriver) Destroy(_ context.Context, v id.VM) error {
	return d.do("destroy", v, d.find(v).Disk.Serial, func() { delete(d.vms, v) })
}

func (d *diskDriver) SetAside(_ context.Context, v id.VM) error {
	if d.stuck {
		return errors.New("stuck")
	}
	disk := d.find(v).Disk
	return d.do("set aside", v, disk.Serial, func() { delete(d.vms, v); d.kept = append(d.kept, vm.Stored{VM: v, Disk: disk}) })
}

func (d *diskDriver) Discard(disk vm.Stored) error {
	return d.do("discard", disk.VM, disk.Disk.Serial, func() { d.unkeep(disk) })
}

func (d *diskDriver) SaveObeyed(orders []vm.Discard) error {
	d.obeyed = orders
	return nil
}

func (d *diskDriver) Obeyed() ([]vm.Discard, error) { return d.obeyed, nil }

func newDiskDriver(has ...vm.Status) *diskDriver {
	d := &diskDriver{vms: map[id.VM]vm.Status{}, did: map[id.VM][]string{}}
	for _, s := range has {
		if s.ID != 0 {
			d.vms[s.ID] = s
		}
	}
	return d
}

// live runs one agent, which gets the assignments in turn, until it has nothing left to do. It returns its last report.
func (d *diskDriver) live(t *testing.T, steps []vm.Assignment) (statuses []vm.Status, kept int) {
	r := newReconciler(d, func(s []vm.Status, n int) { statuses, kept = s, n }, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(t.Context())
	go r.run(ctx)
	for _, a := range steps {
		r.assign(a)
		synctest.Wait()
	}
	time.Sleep(2*time.Minute + vmPoll/2)
	synctest.Wait()
	cancel()
	synctest.Wait()
	return statuses, kept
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
		return vm.Assignment{Specs: specs, Discards: []vm.Discard{{Stored: stored(spec(serial)), LastBoot: 5}}}
	}
	type steps = []vm.Assignment
	first, unnamed := runs(spec(1)), runs(spec(0))
	later := func(s *vm.Spec) { s.Boot += 2 }
	successor, unrecorded := runs(spec(0, later)), vm.Status{ID: 1, Phase: vm.Stopped}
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
		"an upgrade after a move":     {has: successor, steps: steps{discard(1, spec(2, later))}, did: "claim 2", says: []vm.Phase{vm.Running, vm.Discarded}},
		"a move during the upgrade":   {has: unnamed, steps: steps{discard(1, spec(2, later))}, did: "destroy 0, start 2", says: []vm.Phase{vm.Running, vm.Discarded}},
		"an order older than it":      {has: successor, steps: steps{discard(1)}, did: "set aside 0", says: []vm.Phase{vm.Discarded}, kept: 1},
		"an order, and no record":     {has: unrecorded, steps: steps{discard(1)}, did: "set aside 0", says: []vm.Phase{vm.Discarded}, kept: 1},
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
			d := newDiskDriver(test.has)
			d.download, d.stuck = test.download, test.stuck
			statuses, kept := d.live(t, test.steps)
			var says []vm.Phase
			for _, s := range statuses {
				says = append(says, s.Phase)
			}
			if did := strings.Join(d.did[1], ", "); did != test.did || !slices.Equal(says, test.says) || kept != test.kept {
				t.Errorf("%s: did %q, says %v and keeps %d; want %q, %v and %d", name, did, says, kept, test.did, test.says, test.kept)
			}
		})
	}
}

// Two VMs run at first, with named disks or with those of 0.3.0. An order for one must never reach the other.
func TestOnlyADeleteRemovesADisk(t *testing.T) {
	spec := func(v id.VM) vm.Spec { return vm.Spec{ID: v, Tenant: 1, Serial: 7, Boot: 1} }
	of := func(vms ...id.VM) (a vm.Assignment) {
		for _, v := range vms {
			a.Specs = append(a.Specs, spec(v))
		}
		return a
	}
	deleted := func(v id.VM, rest ...id.VM) vm.Assignment {
		a := of(rest...)
		a.Discards = []vm.Discard{{Stored: stored(spec(v)), LastBoot: 1}}
		return a
	}
	type life = []vm.Assignment // of one agent
	for name, test := range map[string]struct {
		lives     []life
		stuckLife int // counted from 1
		want      string
	}{
		"a delete":                          {[]life{{of(1, 2), deleted(2, 1)}}, 0, "[] [destroy]"},
		"a delete while the host is down":   {[]life{{of(1, 2)}, {deleted(2, 1)}}, 0, "[] [destroy]"},
		"a delete before the upgrade":       {[]life{{deleted(2, 1)}}, 0, "[] [destroy]"},
		"a delete beside a stray":           {[]life{{deleted(2)}}, 0, "[set aside] [destroy]"},
		"a restore":                         {[]life{{of(1, 2), of(1)}}, 0, "[] [set aside]"},
		"a restore while the host is down":  {[]life{{of(1, 2)}, {of()}}, 0, "[set aside] [set aside]"},
		"a delete after a restore":          {[]life{{of(1, 2), of(1)}, {deleted(1)}}, 0, "[destroy] [set aside]"},
		"a restart in the midst of restore": {[]life{{of(1, 2), of(1)}, {of(1)}}, 1, "[] [set aside]"},
		"a delete in the midst of restore":  {[]life{{of(1, 2), of(1)}, {deleted(1)}}, 1, "[destroy] [set aside]"},
	} {
		for _, disk := range []vm.Disk{{}, spec(1).Disk()} {
			synctest.Test(t, func(t *testing.T) {
				d := newDiskDriver(vm.Status{ID: 1, Boot: 1, Phase: vm.Running, Disk: disk}, vm.Status{ID: 2, Boot: 1, Phase: vm.Running, Disk: disk})
				for i, steps := range test.lives {
					d.stuck = i+1 == test.stuckLife
					d.live(t, steps)
				}
				fate := func(v id.VM) (acts []string) {
					for _, did := range d.did[v] {
						if act := strings.TrimRight(did, " 07"); act != "claim" {
							acts = append(acts, act)
						}
					}
					return acts
				}
				if got := fmt.Sprint(fate(1), fate(2)); got != test.want {
					t.Errorf("%s, with the disks %v: did %s, want %s", name, disk, got, test.want)
				}
			})
		}
	}
}

func TestADiskThatCameLateIsDeletedOrKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, disk := newDiskDriver(), vm.Disk{Tenant: 1, Serial: 7}
		d.late = []vm.Status{{ID: 1, Phase: vm.Stopped, Disk: disk}, {ID: 2, Phase: vm.Stopped, Disk: disk}}
		d.live(t, []vm.Assignment{{Discards: []vm.Discard{{Stored: vm.Stored{VM: 1, Disk: disk}}}}})
		if got := fmt.Sprint(d.did[1], d.did[2]); got != "[destroy 7] [set aside 7]" {
			t.Errorf("did %s", got)
		}
	})
}

// The assignment keeps the order, as on a host that has lost the controllers.
func TestADiskThatIsPutBackIsNotDeletedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		has := vm.Status{ID: 1, Phase: vm.Stopped, Disk: vm.Disk{Tenant: 1, Serial: 7}}
		d := newDiskDriver(has)
		time.AfterFunc(time.Minute, func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.late = []vm.Status{has}
		})
		says, _ := d.live(t, []vm.Assignment{{Discards: []vm.Discard{{Stored: vm.Stored{VM: 1, Disk: has.Disk}}}}})
		if got := fmt.Sprint(d.did[1]); got != "[destroy 7 set aside 7]" || len(says) != 1 || says[0].Phase != vm.Discarded {
			t.Errorf("did %s, and says %v", got, says)
		}
	})
}

func TestADiskThatIsPutBackIsNotDeletedByTheNextAgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		has := vm.Status{ID: 1, Phase: vm.Stopped, Disk: vm.Disk{Tenant: 1, Serial: 7}}
		d, order := newDiskDriver(has), vm.Assignment{Discards: []vm.Discard{{Stored: vm.Stored{VM: 1, Disk: has.Disk}}}}
		d.live(t, []vm.Assignment{order})
		d.late = []vm.Status{has}
		d.live(t, []vm.Assignment{order})
		says, kept := d.live(t, []vm.Assignment{order})
		if got := fmt.Sprint(d.did[1]); got != "[destroy 7 set aside 7]" || kept != 1 || len(says) != 1 || says[0].Phase != vm.Discarded {
			t.Errorf("did %s, keeps %d, and says %v", got, kept, says)
		}
		if d.live(t, []vm.Assignment{{}}); len(d.obeyed) > 0 {
			t.Errorf("an order that has ended is still noted: %v", d.obeyed)
		}
	})
}

// Controllers of 0.3.0 give no orders, and this is also all that they say when they have been rolled back.
func TestKnownADeleteBeforeTheControllersUpgradeKeepsTheDisk(t *testing.T) {
	var kept int
	synctest.Test(t, func(t *testing.T) {
		spec := vm.Spec{ID: 1, Tenant: 1, Boot: 1}
		_, kept = newDiskDriver(runs(spec)).live(t, []vm.Assignment{{Specs: []vm.Spec{spec}}, {}})
	})
	openbug.Issue(t, kept > 0)
}
