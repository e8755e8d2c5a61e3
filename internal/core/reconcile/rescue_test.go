package reconcile

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestARescue(t *testing.T) {
	rescue := func(s *scene) { s.want.Specs[0].Boot, s.want.Specs[0].Rescue = 6, &vm.Rescue{ID: 3} }
	granted := func(s *scene) { s.want.Specs[0].Rescue.Granted = true }
	refused := func(s *scene) { s.want.Specs[0].Rescue.Refusal = "no room" }
	resumes := func(s *scene) { s.want.Specs[0].Resumes = true }
	inRescue := func(s *scene) { s.seen.VMs[0].Rescue = 3 }
	made := func(rescue vm.RescueID) edit { return func(s *scene) { s.seen.Store.Folders[0].Rescue.ID = rescue } }
	for name, test := range map[string]struct {
		edits []edit
		want  string
	}{
		"the own guest stops first":           {[]edit{rescue}, "stop 7! present"},
		"the own guest is not taken for one":  {[]edit{rescue, resumes}, "stop 7! present"},
		"its disk is made":                    {[]edit{rescue, off}, "make rescue 7! present"},
		"it waits for its room":               {[]edit{rescue, off, made(3)}, "present"},
		"it fails without room":               {[]edit{rescue, refused, off, made(3)}, "failed present"},
		"it starts":                           {[]edit{rescue, granted, off, made(3)}, "start 7! present"},
		"an earlier one's disk never boots":   {[]edit{rescue, granted, off, made(5)}, "drop rescue 7! present"},
		"half a disk never boots":             {[]edit{rescue, granted, off, made(vm.UnfinishedRescue)}, "drop rescue 7! present"},
		"it is not taken for the own guest":   {[]edit{reboot, resumes, inRescue, made(3)}, "stop 7! present"},
		"its disk goes before the own boots":  {[]edit{reboot, off, made(3)}, "drop rescue 7! present"},
		"its disk goes while the VM is off":   {[]edit{stop, off, made(3)}, "drop rescue 7! stopped present"},
		"a restore does not boot the own one": {[]edit{restored, inRescue, made(3)}, "running present"},
		"nor does it after a power cut":       {[]edit{restored, off, made(3)}, "failed present"},
	} {
		s := newScene()
		for _, edit := range test.edits {
			edit(s)
		}
		plan := Decide(&s.want, s.seen, "")
		if got := describe(plan.Actions, plan.Report); got != test.want {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}

func TestAGuestSaysWhenARestoredBackupIsWrongAboutItsRescue(t *testing.T) {
	for want, in := range map[vm.Signs]struct {
		backup *vm.Rescue
		guest  vm.RescueID
	}{vm.RescueBegan: {nil, 3}, vm.RescueEnded: {&vm.Rescue{ID: 3}, 0}, 0: {&vm.Rescue{ID: 3}, 3}} {
		got := reached(&vm.Spec{Boot: 1, Restored: true, Rescue: in.backup}, vm.Status{Boot: 2, Phase: vm.Running, Rescue: in.guest})
		if got.Phase != vm.Running || got.Signs != want || got.Reason != want.String() {
			t.Errorf("got %v and %q, want %q", got.Phase, got.Reason, want)
		}
	}
}
