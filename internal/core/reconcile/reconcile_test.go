package reconcile

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// scene is a host on which VM 1 runs boot 5 from disk 7, as the log wants.
type scene struct {
	want vm.Assignment
	seen Seen
}

func newScene() *scene {
	spec := vm.Spec{ID: 1, Tenant: 1, Serial: 7, Disk: 7, DiskMiB: 40, Boot: 5, CPUs: 1}
	return &scene{
		vm.Assignment{
			Specs: []vm.Spec{spec}, Store: vm.StoreSpec{ID: 3, Generation: 2},
			Disks: []vm.DiskSpec{{ID: 7, Tenant: 1, VM: 1, State: vm.DiskReady, Generation: 4, SizeMiB: 40}},
		},
		Seen{
			[]vm.Status{{ID: 1, Boot: 5, Phase: vm.Running, Instance: spec.Instance(), Size: spec.Size()}},
			&vm.Inventory{ID: 3, Generation: 2, Folders: []vm.Folder{{Disk: 7, Tenant: 1, VM: 1, Attached: true, Generation: 4, SizeMiB: 40}}},
		},
	}
}

type edit = func(*scene)

func off(s *scene)      { s.seen.VMs[0].Phase = vm.Stopped }
func stop(s *scene)     { s.want.Specs[0].Stopped, s.want.Specs[0].Boot = true, 6 }
func reboot(s *scene)   { s.want.Specs[0].Boot = 6 }
func force(s *scene)    { s.want.Specs[0].Force = true }
func unwanted(s *scene) { s.want.Specs = nil }
func unlisted(s *scene) { s.want.Specs, s.want.Disks = nil, nil }
func absent(s *scene)   { s.seen.VMs, s.seen.Store.Folders = nil, nil }
func detached(s *scene) { s.seen.VMs, s.seen.Store.Folders[0].Attached = nil, false }
func noStore(s *scene)  { s.seen.Store.ID = 0 }
func oldStore(s *scene) { s.seen.Store.Generation-- }
func adopting(s *scene) { s.want.Store = vm.StoreSpec{Adopt: vm.AdoptEarlier} }
func restored(s *scene) { s.want.Specs[0].Boot, s.want.Specs[0].Restored = 4, true }

func copiedInRun(s *scene) { s.seen.Store.Folders[0].CopiedInRun = true }
func accepted(s *scene)    { s.want.Disks[0].Accepted = true }

func givenUp(s *scene) { s.seen.Store.Folders[0].Verdict = vm.Verdict{On: 9, Left: true} }

func blank(s *scene) {
	s.seen.VMs, s.seen.Store.Folders[0] = nil, vm.Folder{Disk: 7, Tenant: 1, VM: 1, Blank: true}
}

func state(to vm.DiskState) edit { return func(s *scene) { s.want.Disks[0].State = to } }

// successor gives VM 1 a new disk, 9, and leaves the record of disk 7 as it is.
func successor(s *scene) {
	s.want.Specs[0].Disk, s.want.Specs[0].Serial = 9, 9
	s.want.Disks = append(s.want.Disks, vm.DiskSpec{ID: 9, Tenant: 1, VM: 1, State: vm.DiskNew})
}

func describe(actions []Action, r Report) string {
	var words []string
	for _, a := range actions {
		words = append(words, fmt.Sprintf("%s %d!", a.Task, a.Disk))
	}
	phases := map[vm.Phase]string{vm.Running: "running", vm.Stopped: "stopped", vm.Failed: "failed", vm.Crashed: "crashed", vm.Ignored: "ignored", vm.Paused: "paused"}
	for _, s := range r.VMs {
		words = append(words, phases[s.Phase])
	}
	for _, s := range r.Disks {
		words = append(words, map[bool]string{true: "stray-"}[s.Stray]+[...]string{"", "reserved", "present", "unusable", "absent"}[s.Condition])
	}
	if r.Store.Problem != "" {
		words = append(words, "problem")
	}
	return strings.Join(words, " ")
}

func TestDecide(t *testing.T) {
	unmeasured := func(s *scene) { s.want.Disks[0].Unmeasured = true }
	for name, c := range map[string]struct {
		edits []edit
		want  string
	}{
		"nothing to do":        {nil, "running present"},
		"a start":              {[]edit{off}, "start 7! present"},
		"a tenant yet to load": {[]edit{off, func(s *scene) { s.want.Unloaded = []id.Tenant{1} }}, "present"},
		"a stop":               {[]edit{stop}, "stop 7! present"},
		"a forced reboot":      {[]edit{reboot, force}, "cut power 7! present"},
		"a stop cut short":     {[]edit{stop, func(s *scene) { s.seen.VMs[0].Phase = vm.Failed }}, "stop 7! present"},
		"a stop called off":    {[]edit{reboot, func(s *scene) { s.want.Specs[0].Resumes = true }}, "running present"},
		"a backup's boot":      {[]edit{restored}, "running present"},
		"a backup's size":      {[]edit{restored, func(s *scene) { s.want.Specs[0].CPUs++ }}, "stop 7! present"},
		"a full store":         {[]edit{func(s *scene) { s.seen.VMs[0].Mark(vm.NoRoom) }}, "paused present"},
		"a larger disk":        {[]edit{func(s *scene) { s.want.Specs[0].DiskMiB++ }}, "grow 7! running present"},

		"a new disk":               {[]edit{absent, state(vm.DiskNew)}, "reserve 7!"},
		"a new disk that is off":   {[]edit{absent, state(vm.DiskNew), stop}, "stopped"},
		"no leave to make it":      {[]edit{blank, state(vm.DiskNew)}, "reserved"},
		"an image to measure":      {[]edit{blank, state(vm.DiskNew), unmeasured}, "reserve 7!"},
		"a claim that is refused":  {[]edit{blank, state(vm.DiskNew), func(s *scene) { s.want.Disks[0].Refusal = "no" }}, "failed reserved"},
		"leave to make it":         {[]edit{blank, state(vm.DiskClaimed)}, "make 7!"},
		"a claim that has no home": {[]edit{absent, state(vm.DiskClaimed)}, "failed absent"},
		"a blank after a restore":  {[]edit{blank}, "failed absent"},
		"a missing disk":           {[]edit{absent}, "failed absent"},
		"an old copy":              {[]edit{off, func(s *scene) { s.seen.Store.Folders[0].Generation-- }}, "failed unusable"},
		"a copy of a run":          {[]edit{off, copiedInRun}, "failed unusable"},
		"an accepted copy":         {[]edit{off, copiedInRun, accepted}, "accept 7! unusable"},
		"an acceptance unlogged":   {[]edit{off, accepted}, "present"},
		"a foreign file":           {[]edit{off, func(s *scene) { s.seen.Store.Folders[0].Damage = "foreign" }}, "failed unusable"},
		"a stopped VM's loss":      {[]edit{absent, stop}, "failed absent"},
		"a forgotten handover":     {[]edit{off, givenUp}, "failed unusable"},
		"a handover in hand":       {[]edit{off, givenUp, func(s *scene) { s.want.Disks[0].Departure.Offer = 9 }}, "present"},
		"a disk that is reclaimed": {[]edit{off, givenUp, func(s *scene) { s.want.Disks[0].Departure.Reclaim = true }}, "keep 7! present"},
		"a second restore":         {[]edit{detached}, "attach 7! present"},
		"a staged disk":            {[]edit{absent, unwanted, state(vm.DiskStaged)}, "fill 7!"},

		"absence":                  {[]edit{unlisted}, "set aside 7! stray-present"},
		"a stray that never ran":   {[]edit{blank, unlisted}, "delete 7!"},
		"a kept disk":              {[]edit{detached, unwanted, state(vm.DiskKept)}, "present"},
		"a kept disk that runs":    {[]edit{unwanted, state(vm.DiskKept)}, "set aside 7! present"},
		"an order":                 {[]edit{unwanted, state(vm.DiskDeleting)}, "destroy 7!"},
		"an order for a kept disk": {[]edit{detached, unwanted, state(vm.DiskDeleting)}, "delete 7!"},
		"an order carried out":     {[]edit{absent, unwanted, state(vm.DiskDeleting)}, "absent"},
		"a move away and back":     {[]edit{successor, state(vm.DiskDeleting)}, "destroy 7!"},
		"its id issued again":      {[]edit{successor, func(s *scene) { s.want.Disks = s.want.Disks[1:] }}, "set aside 7! stray-present"},

		"no store, and a guest runs": {[]edit{noStore}, "running problem"},
		"no store, and a new disk":   {[]edit{absent, noStore, state(vm.DiskNew)}, "failed problem"},
		"no store, and an order":     {[]edit{absent, noStore, unwanted, state(vm.DiskDeleting)}, "problem"},
		"an old store":               {[]edit{off, oldStore}, "failed problem"},
		"an old store, and a stray":  {[]edit{oldStore, unlisted}, "stop 0! problem"},
		"another store":              {[]edit{off, func(s *scene) { s.seen.Store.ID++ }}, "failed problem"},
		"a store in a new place":     {[]edit{func(s *scene) { s.seen.Store.Fresh = true }}, "raise 0! running present"},
		"an upgrade":                 {[]edit{noStore, adopting}, "adopt 0! running"},
		"an upgrade, and a stray":    {[]edit{noStore, adopting, unlisted}, "adopt 0!"},
		"an accepted store":          {[]edit{oldStore, adopting}, "running present"},

		"an image and no guests": {[]edit{off, func(s *scene) { s.seen.Store = nil }}, "failed"},
		"guests and no image":    {[]edit{absent, func(s *scene) { s.want.Specs[0].Disk, s.want.Disks = 0, nil }}, "failed"},
	} {
		s := newScene()
		for _, edit := range c.edits {
			edit(s)
		}
		plan := Decide(&s.want, s.seen, "")
		if got := describe(plan.Actions, plan.Report); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

// tracked plays a scene, in which time passes only as the test says.
type tracked struct {
	*scene
	Tracker
	t    *testing.T
	now  time.Time
	step Step
}

func (k *tracked) after(d time.Duration, want string, edits ...edit) {
	k.t.Helper()
	for _, edit := range edits {
		edit(k.scene)
	}
	k.now = k.now.Add(d)
	k.step = k.Next(k.now, &k.want, k.seen)
	if got := describe(k.step.Begin, Report{VMs: k.step.VMs}); got != want {
		k.t.Fatalf("got %q, want %q", got, want)
	}
}

func (k *tracked) end(f *Failure) { k.Finished(k.now, k.step.Begin[0], f) }

func TestAStopThatAFullStoreHoldsUpSaysSo(t *testing.T) {
	k := &tracked{scene: newScene(), t: t}
	k.after(0, "stop 7!", stop, func(s *scene) { s.seen.VMs[0].Mark(vm.NoRoom) })
	k.end(&Failure{Phase: vm.Ignored})
	k.after(0, "ignored")
	if got := k.step.VMs[0].Signs; got != vm.NoRoom {
		t.Errorf("the reason is %q", got)
	}
}

func TestOnlyForceCutsThePowerOfAGuestThatIgnoresItsButton(t *testing.T) {
	k, ignored := &tracked{scene: newScene(), t: t}, &Failure{Phase: vm.Ignored}
	k.after(0, "stop 7!", stop)
	k.end(ignored)
	k.after(time.Hour, "ignored")
	k.after(0, "stop 7!", func(s *scene) { s.want.Specs[0].Boot++ })
	k.end(ignored)
	k.after(0, "cut power 7!", force, func(s *scene) { s.want.Specs[0].Boot++ })
	k.end(nil)
	k.after(0, "stopped", off)
}

func TestAFailureIsReportedUntilARetrySucceeds(t *testing.T) {
	k := &tracked{scene: newScene(), t: t}
	k.after(0, "start 7!", off)
	k.end(&Failure{Phase: vm.Failed, Reason: "no"})
	k.after(Retry/2, "failed")
	k.after(Retry/2, "start 7! failed")
	k.end(nil)
	k.after(0, "running", func(s *scene) { s.seen.VMs[0].Phase = vm.Running })
}

func TestAStopThatFailsIsNotCalledStopped(t *testing.T) {
	k := &tracked{scene: newScene(), t: t}
	k.after(0, "stop 7!", stop)
	k.end(&Failure{Phase: vm.Failed, Reason: "stuck"})
	k.after(0, "")
}

func TestAStopCallsOffADownload(t *testing.T) {
	k := &tracked{scene: newScene(), t: t}
	k.after(0, "make 7!", blank, state(vm.DiskClaimed))
	making := k.step.Begin[0]
	k.after(time.Minute, "")
	if len(k.step.Cancel) > 0 {
		t.Fatal("the download was called off while it was wanted")
	}
	k.after(0, "", stop)
	if len(k.step.Cancel) != 1 || k.step.Cancel[0] != making {
		t.Fatalf("called off: %v", k.step.Cancel)
	}
	k.Finished(k.now, making, nil)
	k.after(0, "stopped")
}

func TestAGrowthThatFailsIsReportedUntilOneSucceeds(t *testing.T) {
	s, now := newScene(), time.Unix(1, 0)
	s.want.Specs[0].DiskMiB = 50
	var tracker Tracker
	grow := tracker.Next(now, &s.want, s.seen).Begin[0]
	tracker.Finished(now, grow, &Failure{Phase: vm.Failed, Reason: "no space left"})
	for _, at := range []time.Time{now, now.Add(Retry)} {
		step := tracker.Next(at, &s.want, s.seen)
		if step.Disks[0].GrowthFault != "no space left" || len(step.VMs) != 1 || step.VMs[0].Phase != vm.Running {
			t.Errorf("the report is %+v, want a running guest and the cause", step.Report)
		}
	}
	tracker.Finished(now.Add(Retry), grow, nil)
	s.seen.Store.Folders[0].SizeMiB = 50
	if step := tracker.Next(now.Add(Retry), &s.want, s.seen); step.Disks[0].GrowthFault != "" {
		t.Errorf("the report of the grown disk is %+v", step.Disks)
	}
}
