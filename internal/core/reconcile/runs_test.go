package reconcile

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestOnlyAGuestThatRunsOnALeaseIsBilled(t *testing.T) {
	for name, c := range map[string]struct {
		edit   edit
		leased bool
		cpus   uint32
	}{
		"it has yet to obey a resize": {func(s *scene) { s.want.Specs[0].CPUs = 8 }, true, 1},
		"its host has no lease":       {reboot, false, 0},
		"it is off":                   {off, true, 0},
		"it is paused":                {func(s *scene) { s.seen.VMs[0].Mark(vm.NoRoom) }, true, 0},
		"another is in its place":     {successor, true, 0},
	} {
		s := newScene()
		c.edit(s)
		if runs := Runs(&s.want, s.seen.VMs, c.leased); len(runs) != 1 || runs[0].Size.CPUs != c.cpus {
			t.Errorf("%s: %+v", name, runs)
		}
	}
}

// With no controller, the log still has the guest on its source.
func TestAGuestThatHasArrivedIsBilledBeforeTheLogKnows(t *testing.T) {
	for name, c := range map[string]struct {
		edit edit
		cpus uint32
	}{
		"it runs here":             {reboot, 1},
		"it waits for its source":  {func(s *scene) { s.seen.VMs[0].Mark(vm.Arriving) }, 0},
		"another is in its place":  {func(s *scene) { s.seen.VMs[0].Instance.Serial++ }, 0},
		"the move has been undone": {func(s *scene) { s.want.Disks = nil }, 0},
	} {
		s := newScene()
		s.want.Disks[0].State, s.want.Disks[0].Source = vm.DiskStaged, &vm.Source{Disk: 9, Guest: vm.Arrival{Addr: 1}}
		c.edit(s)
		unwanted(s)
		var cpus uint32
		for _, run := range Runs(&s.want, s.seen.VMs, true) {
			cpus += run.Size.CPUs
		}
		if cpus != c.cpus {
			t.Errorf("%s: it is billed for %d CPUs", name, cpus)
		}
	}
}
