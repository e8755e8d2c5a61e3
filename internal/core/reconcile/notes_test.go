package reconcile

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestAHostSaysWhetherItHasANote(t *testing.T) {
	note := vm.Note{Tenant: 1, VM: 2, Disk: 9, Host: 3, Version: 5}
	for name, c := range map[string]struct {
		then func(*Tracker, *scene, time.Time)
		want vm.DiskCondition
	}{
		"it is synced": {func(tr *Tracker, s *scene, now time.Time) {
			s.seen.Store.Notes = vm.Notes{note.Disk: note}
			tr.Finished(now, Action{Task: NoteSwitches}, nil)
		}, vm.DiskNoted},
		"its write fails": {func(tr *Tracker, _ *scene, now time.Time) {
			tr.Finished(now, Action{Task: NoteSwitches}, FailureOf(errors.New("read-only")))
		}, vm.DiskUnnoted},
		"its write hangs": {func(*Tracker, *scene, time.Time) {}, vm.DiskUnnoted},
	} {
		s, tracker, now := newScene(), new(Tracker), time.Unix(1, 0)
		noStore(s)
		s.want.Notes = []vm.Note{note}
		if first := tracker.Next(now, &s.want, s.seen); !slices.Equal(first.Begin, []Action{{Task: NoteSwitches}}) || first.Disks != nil {
			t.Fatalf("its first step is %+v", first)
		}
		c.then(tracker, s, now)
		if said := tracker.Next(now.Add(vm.StorePatience), &s.want, s.seen).Disks; !slices.Equal(said, []vm.DiskStatus{{ID: note.Disk, Condition: c.want, Note: note}}) {
			t.Errorf("if %s, the host says %+v", name, said)
		}
	}
}

func TestACensusWaitsForAllThatTheHostKnows(t *testing.T) {
	s, tracker, now := newScene(), new(Tracker), time.Unix(1, 0)
	s.want.Disks[0].Departure.Offer = 9
	handOver := tracker.Next(now, &s.want, s.seen).Begin[0]
	s.want.Disks[0].Departure, s.want.Store.Census = vm.Departure{}, 8
	isComplete := func() bool { return tracker.Next(now, &s.want, s.seen).Store.Census == 8 }
	if isComplete() {
		t.Error("it is complete while a handover may yet store its verdict")
	}
	tracker.Finished(now, handOver, nil)
	if s.seen.Store.NotesUnread = "damaged"; isComplete() {
		t.Error("it is complete without the host's notes")
	}
	if s.seen.Store.NotesUnread = ""; !isComplete() {
		t.Error("it is never complete")
	}
}

func TestNothingRunsOnADiskOrIsDeletedForItUntilItIsNoted(t *testing.T) {
	for name, edits := range map[string][]edit{
		"start":   {off, func(s *scene) { s.want.Disks[0].Unnoted = true }},
		"resume":  {func(s *scene) { s.seen.VMs[0].Signs, s.want.Disks[0].Unnoted = vm.Arriving, true }},
		"destroy": {off, unwanted, state(vm.DiskDeleting), func(s *scene) { s.want.Disks[0].Spared = true }},
	} {
		s := newScene()
		for _, e := range edits {
			e(s)
		}
		s.want.Notes = []vm.Note{{Disk: 9, Version: 5}}
		early := new(Tracker).Next(time.Unix(1, 0), &s.want, s.seen).Begin
		s.want.Disks[0].Unnoted, s.seen.Store.Notes = false, vm.Notes{9: s.want.Notes[0]}
		if late := new(Tracker).Next(time.Unix(1, 0), &s.want, s.seen).Begin; len(early) != 1 || early[0].Task != NoteSwitches || len(late) != 1 || late[0].Task.String() != name {
			t.Errorf("for a %s, the host begins %v before the note, and %v after it", name, early, late)
		}
	}
}
