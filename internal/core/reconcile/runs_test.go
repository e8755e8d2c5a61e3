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
