package state

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

var allShortChanges = flag.Bool("short-changes.all", false, "try every change of three edits, and not a sample")

var dbRef = model.VMRef{Name: "db"}

func (f *fixture) stopsDB() {
	f.change(change.Edit{StopVM: &dbRef})
	f.report(f.vm("db"), vm.Stopped, "")
}

func (f *fixture) fillsDisk(d *model.Disk) {
	f.reportDisk(d, vm.DiskStatus{Condition: vm.DiskReserved, SizeMiB: imageMiB, BaseMiB: imageFileMiB})
	f.reportDisk(f.Disk(d.ID), vm.DiskStatus{Condition: vm.DiskPresent, Generation: 2, SizeMiB: imageMiB, BaseMiB: imageFileMiB})
}

// clonesDB replaces db with a running clone of the snapshot s, which has the snapshot "own".
func (f *fixture) clonesDB() {
	create := createFrom("db", "s")
	create.CreateVM.Host = f.hostIDs[0]
	f.change(deleteVM("db"))
	f.change(create)
	f.fillsDisk(f.disk("db"))
	f.report(f.vm("db"), vm.Running, "")
	f.clear(f.tenant)
	f.takeSnapshot("own")
}

func restoreDB(snapshot string) change.Edit {
	return change.Edit{ImportDisk: &change.ImportDisk{VM: dbRef, Snapshot: model.SnapshotRef{Name: snapshot}}}
}

// restoresClone leaves a clone of s off, with a disk that was made of its own snapshot.
func (f *fixture) restoresClone() {
	f.clonesDB()
	f.stopsDB()
	f.change(restoreDB("own"))
	f.report(f.vm("db"), vm.Stopped, "")
	f.fillsDisk(f.Disk(f.vm("db").NextDisk))
	f.report(f.vm("db"), vm.Stopped, "")
	equal(f.t, "it is restored", f.disk("db").Snapshot, f.shot("own").ID)
}

func discardDB(to id.Host) change.Edit {
	return change.Edit{MoveVM: &change.MoveVM{VM: dbRef, Host: to, LoseDisk: true}}
}

// savedFixture has the running guest db on the first of three hosts, and its snapshot s.
func savedFixture(t *testing.T) *fixture {
	f := snapshotFixture(t)
	f.addGuestHost(1000)
	f.takeSnapshot("s")
	f.clear(f.tenant)
	return f
}

var statesOfDB = map[string]func(f *fixture){
	"clone":                (*fixture).clonesDB,
	"clone off, dead":      func(f *fixture) { f.clonesDB(); f.report(f.vm("db"), vm.Stopped, ""); f.lose(f.hostIDs[0]) },
	"clone crashed, dead":  func(f *fixture) { f.clonesDB(); f.report(f.vm("db"), vm.Crashed, ""); f.lose(f.hostIDs[0]) },
	"clone restored":       (*fixture).restoresClone,
	"clone restored, dead": func(f *fixture) { f.restoresClone(); f.must(f.deletion("own")); f.lose(f.hostIDs[0]) },
	"running":              func(*fixture) {},
	"stopped":              (*fixture).stopsDB,
	"moving":               func(f *fixture) { f.change(moveTo("db", f.hostIDs[1])) },
	"moving live":          func(f *fixture) { f.change(moveLive("db", f.hostIDs[1])) },
	"rescue":               func(f *fixture) { f.change(change.Edit{RescueVM: &change.RescueVM{VM: dbRef, Image: "debian"}}) },
	"restoring":            func(f *fixture) { f.stopsDB(); f.change(restoreDB("s")) },
	"scheduled":            func(f *fixture) { f.change(hourly("db", 2)) },
	"capturing":            func(f *fixture) { f.must(f.snapshotOfDB("next")) },
	"dead":                 func(f *fixture) { f.change(hourly("db", 2)); f.lose(f.hostIDs[0]) },
	"recovering":           func(f *fixture) { f.lose(f.hostIDs[0]); f.change(recoverVM("db")) },
}

func editsOfDB(h []id.Host) map[string]change.Edit {
	update := func(u change.UpdateVM) change.Edit { u.VM = dbRef; return change.Edit{UpdateVM: &u} }
	return map[string]change.Edit{
		"start": {StartVM: &dbRef}, "stop": {StopVM: &dbRef}, "reboot": {RebootVM: &dbRef}, "delete": deleteVM("db"), "create": createGuest("db"),
		"move0": moveTo("db", h[0]), "move1": moveTo("db", h[1]), "move2": moveTo("db", h[2]), "moveAny": moveTo("db", 0), "live1": moveLive("db", h[1]),
		"discard0": discardDB(h[0]), "discard1": discardDB(h[1]), "discardAny": discardDB(0),
		"resize": update(change.UpdateVM{Size: &model.Size{CPUs: 3, MemoryMiB: 512}}), "grow": update(change.UpdateVM{DiskMiB: 300}),
		"spread": update(change.UpdateVM{Spread: &model.Spread{Group: "x"}}),
		"reset":  {ResetDisk: &dbRef}, "restore": restoreDB("s"), "recover": {RecoverVM: &dbRef},
		"rescue": {RescueVM: &change.RescueVM{VM: dbRef, Image: "debian"}}, "unrescue": {UnrescueVM: &dbRef, Force: true},
		"hourly": hourly("db", 1), "protect": protect("db", true), "suspend": {SuspendTenant: &change.SuspendTenant{}},
	}
}

// A change is refused, or else it does what its edits would do one by one, and leaves a state that loads as it ran.
func TestEveryShortChangeOfAGuest(t *testing.T) {
	t.Parallel()
	for name, reach := range statesOfDB {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := savedFixture(t)
			reach(f)
			edits, sample := editsOfDB(f.hostIDs), rand.New(rand.NewPCG(1, uint64(len(name))))
			trial := shortTrial{fixture: f, saved: snapshot(t, f.Live), edits: edits}
			names := slices.Sorted(maps.Keys(edits))
			for _, a := range names {
				for _, b := range names {
					trial.try(t, *allShortChanges || sample.IntN(4) == 0, a, b)
					for _, c := range names {
						trial.try(t, *allShortChanges || sample.IntN(100) == 0, a, b, c)
					}
				}
			}
		})
	}
}

type shortTrial struct {
	*fixture
	saved []byte
	edits map[string]change.Edit
}

// try plans a change, which must not panic. If it is accepted and chosen, it is applied to a copy of the state.
func (s *shortTrial) try(t *testing.T, chosen bool, names ...string) {
	defer func() {
		if cause := recover(); cause != nil {
			t.Fatalf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	defer func() {
		if t.Failed() {
			t.Fatal("after", names)
		}
	}()
	command := func(names ...string) *apply.Command {
		c := s.fixture.edits(each(names, func(name string) change.Edit { return s.edits[name] })...)
		c.At, c.Actor = s.now+1, s.operator
		return &c
	}
	c := command(names...)
	if _, err := c.DryRun(s.View); err != nil || !chosen {
		return
	}
	together, apart := must(Load(bytes.NewReader(s.saved))), must(Load(bytes.NewReader(s.saved)))
	equal(t, "the refusal", together.Apply(c).Err, nil)
	checkGuards(t, s.View, together.View, c)
	checkIndexes(t, together)
	checkLoadsAlike(t, together)
	if !slices.ContainsFunc(names, func(name string) bool { return apart.Apply(command(name)).Err != nil }) {
		equal(t, "the outcome, together and one by one", s.outcome(together), s.outcome(apart))
	}
}

// outcome is what db's owner and its host can tell.
func (s *shortTrial) outcome(after *Live) string {
	was, v := s.vm("db"), after.VM(s.tenant, dbRef)
	if v == nil {
		return "deleted"
	}
	d := after.Disk(v.Disk)
	restarts := v.ID == was.ID && !v.Stopped && v.Boot != was.Boot && !v.Resumes
	return fmt.Sprintf("new %v, stopped %v, restarts %v, size %v and %d MiB, rescue %v, lost %v, same disk %v, origin %v, refusal %q, staged %v, protected %v",
		v.ID != was.ID, v.Stopped, restarts, v.Size, v.DiskMiB, v.Rescue != nil, v.DiskLost, v.Disk == was.Disk, d.Snapshot, d.Refusal,
		cmp.Or(after.Disk(v.NextDisk), &model.Disk{}).SizeMiB, v.Safeguards.Protected)
}
