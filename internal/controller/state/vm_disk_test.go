package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

var debian = model.Image{Name: "debian", URL: "https://images.example/debian", SHA256: model.HashToken("debian")}

// The disk in debian has imageMiB, and its file takes imageFileMiB.
const imageMiB, imageFileMiB = 100, 20

// guestFixture has an image, and one host of real guests that offers 900 MiB of disk.
func guestFixture(t *testing.T) *fixture {
	f := newFixture(t, 0, "10.0.0.0/24")
	f.must(apply.Command{AddImage: new(debian)})
	f.addGuestHost(1000)
	return f
}

func (f *fixture) addGuestHost(holdsMiB uint64) id.Host {
	h := f.enrol(model.Size{CPUs: 8, MemoryMiB: 8192})
	f.join(h)
	f.noteStore(h, vm.StoreStatus{ID: id.Store(h), Generation: 1, HoldsMiB: holdsMiB})
	return h
}

func (f *fixture) noteStore(h id.Host, status vm.StoreStatus) {
	f.must(apply.Command{Note: &model.HostNote{Host: h, Kind: vm.Guests, Store: status}})
}

func createGuest(name string) change.Edit { return createSized(name, 0) }

func createSized(name string, diskMiB int) change.Edit {
	return change.Edit{CreateVM: &change.CreateVM{Name: name, Image: "debian", DiskMiB: diskMiB}}
}

func (f *fixture) spec(name string) vm.Spec {
	v := f.vm(name)
	specs, _ := f.Assignments(v.Host)
	return specs[slices.IndexFunc(specs, func(s vm.Spec) bool { return s.ID == v.ID })]
}

func (f *fixture) disk(name string) *model.Disk { return f.Disk(f.vm(name).Disk) }

func (f *fixture) reportDisk(d *model.Disk, status vm.DiskStatus) {
	status.ID = d.ID
	f.must(apply.Command{DiskReports: []model.DiskReport{{Host: d.Host, Status: status}}})
}

func (f *fixture) claim(name string) {
	f.reportDisk(f.disk(name), vm.DiskStatus{Condition: vm.DiskReserved, SizeMiB: imageMiB, BaseMiB: imageFileMiB})
}

// runGuest creates a guest, and has its host claim, make and boot its disk.
func (f *fixture) runGuest(name string) *model.Disk {
	f.change(createGuest(name))
	f.claim(name)
	f.reportDisk(f.disk(name), vm.DiskStatus{Condition: vm.DiskPresent, Generation: 2, SizeMiB: imageMiB, BaseMiB: imageFileMiB, Shared: debian.BaseFile().Image})
	f.report(f.vm(name), vm.Running, "")
	return f.disk(name)
}

// stateOf is zero for a disk that has no record. It also checks that a snapshot has the same.
func (f *fixture) stateOf(d *model.Disk) vm.DiskState {
	f.t.Helper()
	now, loaded := f.Disk(d.ID), reload(f.t, f.Live)
	equal(f.t, "the record in a snapshot", fmt.Sprint(loaded.Disk(d.ID)), fmt.Sprint(now))
	equal(f.t, "the room in a snapshot", loaded.HostEntry(d.Host).ReservedMiB, f.HostEntry(d.Host).ReservedMiB)
	if now == nil {
		return 0
	}
	return now.State
}

func (f *fixture) restore() {
	f.must(apply.Command{Restore: &apply.Restore{Epoch: f.Ledger().Epoch() + 1, Revision: revision.Current}})
	for _, h := range f.hostIDs {
		f.join(h)
	}
}

func TestARolledBackLogNamesNoDiskAgain(t *testing.T) {
	f := guestFixture(t)
	var specs []vm.Spec
	for nonce := range uint64(2) {
		history := *f
		history.Live = reload(t, f.Live)
		create := history.edits(createGuest("db"))
		create.Request = model.RequestID{After: f.Ledger().Version(), Nonce: nonce + 1}
		history.must(create)
		specs = append(specs, history.spec("db"))
	}
	equal(t, "the id", specs[0].ID, specs[1].ID)
	equal(t, "the disks are the same", specs[0].Disk == specs[1].Disk || specs[0].Instance().Fits(specs[1].Instance()), false)
}

func TestOnlyAGuestThatCannotHaveRunIsMovedUnasked(t *testing.T) {
	for name, test := range map[string]struct {
		then  func(*fixture)
		moves bool
	}{
		"unclaimed":     {func(*fixture) {}, true},
		"claimed":       {func(f *fixture) { f.claim("db") }, false},
		"from a backup": {(*fixture).restore, false},
	} {
		for how, fault := range map[string]func(*fixture, id.Host){
			"lost":    func(f *fixture, h id.Host) { f.lose(h) },
			"cut off": func(f *fixture, h id.Host) { f.must(apply.Command{Note: &model.HostNote{Host: h, CutOff: true}}) },
			"full": func(f *fixture, h id.Host) {
				f.noteStore(h, vm.StoreStatus{ID: id.Store(h), HoldsMiB: 1000, Problem: "full"})
			},
		} {
			f := guestFixture(t)
			f.change(createGuest("db"))
			first := f.disk("db")
			test.then(f)
			f.addGuestHost(1000)
			fault(f, f.hostIDs[0])
			equal(t, fmt.Sprintf("%s and %s: moved", name, how), f.vm("db").Host != f.hostIDs[0], test.moves)
			equal(t, "an order to delete its disk", f.stateOf(first) == vm.DiskDeleting, false)
		}
	}
}

func TestADiskIsClaimedAndThenMade(t *testing.T) {
	f := guestFixture(t)
	f.change(createGuest("db"))
	told := func() string {
		equal(t, "the host is told", f.HostEntry(f.hostIDs[0]).Reassigned, f.Ledger().Version())
		d := f.Assignment(f.hostIDs[0]).Disks[0]
		return fmt.Sprint(d.State, d.Unmeasured, d.SizeMiB, d.Generation)
	}
	equal(t, "new", told(), fmt.Sprint(vm.DiskNew, true, 0, 0))
	f.claim("db")
	equal(t, "claimed", told(), fmt.Sprint(vm.DiskClaimed, false, imageMiB, 0))
	equal(t, "the tenant's usage", f.TenantEntry(f.tenant).Usage.DiskMiB, imageMiB)
	f.reportDisk(f.disk("db"), vm.DiskStatus{Condition: vm.DiskPresent, Generation: 3, SizeMiB: imageMiB})
	equal(t, "made", told(), fmt.Sprint(vm.DiskReady, false, imageMiB, 3))
	f.reportDisk(f.disk("db"), vm.DiskStatus{Condition: vm.DiskPresent, Generation: 2, SizeMiB: imageMiB})
	equal(t, "the generation after a late report", f.disk("db").Generation, 3)
	f.change(createGuest("next"))
	equal(t, "the size of the next disk on that image", f.vm("next").DiskMiB, imageMiB)
}

func TestTheCreateOfAStoppedVMWaitsForItsDisk(t *testing.T) {
	f := guestFixture(t)
	h, stop := f.hostIDs[0], change.Edit{StopVM: &model.VMRef{Name: "db"}}
	create := f.change(createGuest("db"), stop).Version
	f.clear(f.tenant)
	f.Live = reload(t, f.Live)
	f.survey(h)
	f.outcomeHas(create, "open")
	f.report(f.vm("db"), vm.Failed, "its image cannot be fetched")
	f.outcomeHas(create, "its image cannot be fetched")
	f.claim("db")
	equal(t, "it boots", f.survey(h, folderOf(f.disk("db"), 2)), false)
	f.outcomeHas(create, "done")
	equal(t, "its disk", f.disk("db").State, vm.DiskReady)

	// A later stop asks only that it be off.
	stop.StopVM.Name = "other"
	f.change(createGuest("other"), stop)
	again := f.change(stop).Version
	f.clear(f.tenant)
	f.survey(h, folderOf(f.disk("db"), 2))
	f.outcomeHas(again, "done")
}

func TestAClaimIsJudgedOnceTheImagesSizeIsKnown(t *testing.T) {
	f := guestFixture(t)
	f.must(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Patch: &apply.QuotaPatch{}, PatchDiskMiB: new(imageMiB + 10)}})
	f.change(createSized("small", 50), createGuest("over"))
	f.claim("small")
	f.claim("over")
	equal(t, "too small", f.disk("small").Refusal, "a disk of 50 MiB is too small for image debian, which needs 100 MiB")
	equal(t, "over the quota", fmt.Sprint(f.disk("over").State, f.disk("over").Refusal != ""), fmt.Sprint(vm.DiskNew, true))
	f.change(change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{Name: "small"}, DiskMiB: imageMiB}})
	f.claim("small")
	equal(t, "once it is large enough", f.disk("small").State, vm.DiskClaimed)

	f = guestFixture(t)
	f.noteStore(f.hostIDs[0], vm.StoreStatus{ID: id.Store(f.hostIDs[0]), HoldsMiB: imageMiB})
	f.change(createGuest("db"))
	roomy := f.addGuestHost(1000)
	f.claim("db")
	equal(t, "the host of a VM that proved too large for its first", f.vm("db").Host, roomy)
	equal(t, "the room that it leaves reserved there", f.HostEntry(f.hostIDs[0]).ReservedMiB, 0)
}

func TestSizeIsAResource(t *testing.T) {
	f := guestFixture(t)
	f.runGuest("db")
	grow := func(to int) apply.Command {
		return f.edits(change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{Name: "db"}, DiskMiB: to}})
	}
	boot := f.vm("db").Boot
	f.must(grow(500))
	equal(t, "grown", fmt.Sprint(f.disk("db").SizeMiB, f.spec("db").DiskMiB, f.vm("db").Boot), fmt.Sprint(500, 500, boot))
	h := f.HostEntry(f.hostIDs[0])
	equal(t, "reserved", fmt.Sprint(h.ReservedMiB, h.Used.MemoryMiB), fmt.Sprint(vm.LayerRoomMiB(500)+imageFileMiB, 512+vm.OverheadMiB(1, 512)))
	f.refused(grow(499), model.CodeInvalid, "can only grow")
	f.refused(grow(900), model.CodeNoCapacity, "disk")
	f.refused(f.edits(createSized("large", 400)), model.CodeNoCapacity, "disk")
	f.refused(f.edits(createSized("small", imageMiB-1)), model.CodeInvalid, "too small")
	f.refused(f.edits(change.Edit{CreateVM: &change.CreateVM{Name: "plain", DiskMiB: 10}}), model.CodeInvalid, "image")

	f.refused(apply.Command{UpdateHost: &apply.UpdateHost{Host: h.ID, DiskMiB: new(2000)}}, model.CodeInvalid, "holds only 1000")
	f.must(apply.Command{UpdateHost: &apply.UpdateHost{Host: h.ID, DiskMiB: new(2000), Overcommit: true, Capacity: model.Size{MemoryMiB: 1}}})
	f.must(grow(1500)) // though the host now lacks memory
	f.must(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Patch: &apply.QuotaPatch{}, PatchDiskMiB: new(1600)}})
	f.refused(grow(1601), model.CodeQuota, "MiB of disks")
	equal(t, "the problem of an overcommitted store", f.HostEntry(h.ID).StoreProblem(), "")
	f.must(apply.Command{UpdateHost: &apply.UpdateHost{Host: h.ID, DiskMiB: new(0)}})
	equal(t, "a store that cannot keep its promises has a problem", f.HostEntry(h.ID).StoreProblem() != "", true)
}

func TestDisksOnOneImageReserveItsRoomOnce(t *testing.T) {
	f := guestFixture(t)
	both := 2*vm.LayerRoomMiB(imageMiB) + imageFileMiB
	f.must(apply.Command{UpdateHost: &apply.UpdateHost{Host: f.hostIDs[0], DiskMiB: new(both)}})
	f.runGuest("a")
	f.runGuest("b")
	equal(t, "reserved", f.HostEntry(f.hostIDs[0]).ReservedMiB, both)
	f.change(deleteVM("a"))
	equal(t, "reserved for the one that is left", f.HostEntry(f.hostIDs[0]).ReservedMiB, both-vm.LayerRoomMiB(imageMiB))
}

func TestADrainCountsAnImageOnceOnEachHostThatItComesTo(t *testing.T) {
	f := guestFixture(t)
	old := f.hostIDs[0]
	f.runGuest("a")
	f.runGuest("b")
	empty, both := f.addGuestHost(1000), 2*vm.LayerRoomMiB(imageMiB)+imageFileMiB
	f.must(apply.Command{UpdateHost: &apply.UpdateHost{Host: empty, DiskMiB: new(both - 1)}})
	f.refused(apply.Command{DrainHost: &apply.DrainHost{Host: old}}, model.CodeNoCapacity)
	f.must(apply.Command{UpdateHost: &apply.UpdateHost{Host: empty, DiskMiB: new(both)}})
	f.must(apply.Command{DrainHost: &apply.DrainHost{Host: old}})
	equal(t, "reserved", f.HostEntry(empty).ReservedMiB, both)
}

func TestPlacementObeysAHostsKind(t *testing.T) {
	f := guestFixture(t)
	guests := f.hostIDs[0]
	f.refused(f.edits(createVM("plain")), model.CodeNoCapacity, "needs an image")
	others := f.enrol(model.Size{CPUs: 64, MemoryMiB: 64 << 10})
	f.join(others)
	f.must(apply.Command{Note: &model.HostNote{Host: others, Kind: vm.Namespaces}})
	f.change(createGuest("a"), createGuest("b"), createVM("plain"))
	equal(t, "hosts", fmt.Sprint(f.vm("a").Host, f.vm("b").Host, f.vm("plain").Host), fmt.Sprint(guests, guests, others))
	f.refused(f.edits(change.Edit{CreateVM: &change.CreateVM{Image: "debian", Host: others}}), model.CodeConflict, "netns")
	f.refused(apply.Command{DrainHost: &apply.DrainHost{Host: others}}, model.CodeNoCapacity, "no other host is open to VMs without an image")
	f.refused(apply.Command{DrainHost: &apply.DrainHost{Host: guests}}, model.CodeNoCapacity, "no other host that is open to new VMs can start a real guest")
	f.noteStore(guests, vm.StoreStatus{Problem: "its store is away"})
	f.refused(f.edits(createGuest("c")), model.CodeNoCapacity, "real guest")
	f.refused(f.edits(change.Edit{CreateVM: &change.CreateVM{Image: "debian", Host: guests}}), model.CodeConflict, "its store is away")
}

func TestAnOrderToDeleteADiskLastsUntilItIsCarriedOut(t *testing.T) {
	f := guestFixture(t)
	deleted, moved, last := f.runGuest("deleted"), f.runGuest("moved"), f.runGuest("last")
	other := f.addGuestHost(1000)
	f.change(deleteVM("deleted"))
	f.change(change.Edit{MoveVM: &change.MoveVM{VM: model.VMRef{Name: "moved"}, LoseDisk: true}})
	equal(t, "a moved VM's disk", fmt.Sprint(f.disk("moved").Host, f.disk("moved").State), fmt.Sprint(other, vm.DiskNew))
	f.must(apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: f.tenant}})
	for _, d := range []*model.Disk{deleted, moved, last} {
		f.reportDisk(&model.Disk{ID: d.ID, Host: other}, vm.DiskStatus{Condition: vm.DiskAbsent})
		equal(t, "after another host's word", f.stateOf(d), vm.DiskDeleting)
		f.reportDisk(d, vm.DiskStatus{Condition: vm.DiskAbsent})
		f.reportDisk(d, vm.DiskStatus{Condition: vm.DiskPresent}) // a late report
		equal(t, "after its own host's", f.stateOf(d), 0)
	}
	equal(t, "room left reserved", f.HostEntry(last.Host).ReservedMiB+f.HostEntry(other).ReservedMiB, 0)
}

func TestADiskThatIsDiscardedOnAnAbsentHostIsKept(t *testing.T) {
	drain := func(f *fixture) {
		f.must(apply.Command{DrainHost: &apply.DrainHost{Host: f.hostIDs[0], LoseDisks: true}})
	}
	lose := func(f *fixture) { f.lose(f.hostIDs[0]) }
	unmount := func(f *fixture) { f.noteStore(f.hostIDs[0], vm.StoreStatus{Problem: "away"}) }
	for name, steps := range map[string][]func(*fixture){"dead": {lose, drain}, "just dead": {drain, lose}, "unmounted": {unmount, drain}} {
		f := guestFixture(t)
		d := f.runGuest("db")
		f.addGuestHost(1000)
		f.refused(apply.Command{DeleteDisk: &apply.DeleteDisk{Disk: d.ID}}, model.CodeInUse, "db")
		for _, step := range steps {
			step(f)
		}
		equal(t, name, f.stateOf(d), vm.DiskKept)
		f.must(apply.Command{DeleteDisk: &apply.DeleteDisk{Disk: d.ID}})
		f.join(d.Host)
		lose(f)
		equal(t, "at the operator's word", f.stateOf(d), vm.DiskDeleting)
	}
}

func TestARestoreDeletesNoDiskAndMakesNoneBlank(t *testing.T) {
	f := guestFixture(t)
	gone := f.runGuest("gone")
	f.change(deleteVM("gone"), createGuest("new"), createGuest("claimed"))
	f.claim("claimed")
	f.restore()
	equal(t, "states", fmt.Sprint(f.stateOf(gone), f.disk("new").State, f.disk("claimed").State), fmt.Sprint(vm.DiskKept, vm.DiskReady, vm.DiskReady))
	f.reportDisk(gone, vm.DiskStatus{Condition: vm.DiskPresent, Stray: true, SizeMiB: imageMiB, VM: gone.VM})
	equal(t, "a disk that its host still has", f.stateOf(gone), vm.DiskKept)
	equal(t, "kept", f.HostEntry(gone.Host).KeptDisks, 1)
}

func TestAResetEndsAMissingDiskInPlace(t *testing.T) {
	f := guestFixture(t)
	d, reset := f.runGuest("db"), f.edits(change.Edit{ResetDisk: &model.VMRef{Name: "db"}})
	f.refused(reset, model.CodeConflict, "stopped")
	f.change(change.Edit{StopVM: &model.VMRef{Name: "db"}})
	f.report(f.vm("db"), vm.Ignored, "")
	f.refused(reset, model.CodeConflict, "stopped")
	f.change(change.Edit{StartVM: &model.VMRef{Name: "db"}})
	f.report(f.vm("db"), vm.Failed, "its disk is missing")
	f.noteStore(d.Host, vm.StoreStatus{Problem: "away"})
	f.refused(reset, model.CodeConflict, "lacks its store")
	f.noteStore(d.Host, vm.StoreStatus{ID: id.Store(d.Host), HoldsMiB: 1000})
	r := f.must(reset)
	equal(t, "after it", fmt.Sprint(f.stateOf(d), f.disk("db").State, f.vm("db").Host), fmt.Sprint(vm.DiskDeleting, vm.DiskNew, d.Host))
	equal(t, "the trail's erased disk", r.Records[slices.IndexFunc(r.Records, func(r model.Record) bool { return r.VMs != nil })].VMs[0].Disk.Erased, d.ID)
}

func TestOnlyTheOperatorGivesAHostAnotherStore(t *testing.T) {
	f := guestFixture(t)
	d := f.runGuest("db")
	own := vm.StoreSpec{ID: id.Store(d.Host), Generation: 5}
	f.noteStore(d.Host, vm.StoreStatus{ID: own.ID, Generation: 5})
	f.noteStore(d.Host, vm.StoreStatus{ID: own.ID, Generation: 4})
	f.noteStore(d.Host, vm.StoreStatus{ID: 99, Generation: 9})
	equal(t, "the store", f.Assignment(d.Host).Store, own)
	f.refused(apply.Command{EnrolHost: &apply.EnrolHost{Name: "twin", Capacity: model.Size{CPUs: 1, MemoryMiB: 1}, Store: own.ID}}, model.CodeConflict, "host-0")
	f.must(apply.Command{UpdateHost: &apply.UpdateHost{Host: d.Host, AcceptStore: true}})
	f.noteStore(d.Host, vm.StoreStatus{ID: 99, Generation: 1, Accepted: f.HostEntry(d.Host).Store.Accepted})
	equal(t, "the accepted store", f.Assignment(d.Host).Store, vm.StoreSpec{ID: 99, Generation: 1, Accepted: f.HostEntry(d.Host).Store.Accepted})
	equal(t, "the generation of its disk", f.disk("db").Generation, d.Generation)
}

func TestEnrollingAgainGivesAHostWithVMsNoOtherStore(t *testing.T) {
	f := guestFixture(t)
	d := f.runGuest("db")
	empty := f.addGuestHost(1000)
	for h, want := range map[id.Host]id.Store{d.Host: id.Store(d.Host), empty: id.Store(empty) + 1} {
		f.must(apply.Command{RevokeHost: &apply.HostCommand{Host: h}})
		f.must(apply.Command{EnrolHost: &apply.EnrolHost{Name: f.HostEntry(h).Name, Key: model.HashToken(h.String()), Capacity: model.Size{CPUs: 8, MemoryMiB: 8192}, Store: id.Store(h) + 1}})
		equal(t, "the store", f.Assignment(h).Store.ID, want)
	}
}

func TestAHostIsNotRemovedWithDisksThatCouldBeSaved(t *testing.T) {
	for _, returns := range []bool{false, true} {
		f := guestFixture(t)
		d := f.runGuest("db")
		f.addGuestHost(1000)
		f.lose(d.Host)
		f.must(apply.Command{DrainHost: &apply.DrainHost{Host: d.Host, LoseDisks: true}})
		if returns {
			f.join(d.Host)
		}
		f.clear(f.tenant)
		remove := apply.Command{RemoveHost: &apply.HostCommand{Host: d.Host}}
		if returns {
			f.refused(remove, model.CodeInUse, d.ID.String())
			f.must(apply.Command{DeleteDisk: &apply.DeleteDisk{Disk: d.ID}})
		}
		f.must(remove)
	}
}

func TestAPausedGuestStaysPausedWhenItIsToldToStop(t *testing.T) {
	f := guestFixture(t)
	f.runGuest("db")
	f.change(change.Edit{StopVM: &model.VMRef{Name: "db"}})
	f.reportSigns(f.vm("db"), vm.Ignored, vm.NoRoom)
	equal(t, "its status", f.status("db"), model.StatusPaused)
}

func TestGrowingADiskWaitsForTheGuestToSeeIt(t *testing.T) {
	f := guestFixture(t)
	d := f.runGuest("db")
	grow := func(sizeMiB int) id.Version {
		v := f.change(change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{Name: "db"}, DiskMiB: sizeMiB}}).Version
		f.clear(f.tenant)
		return v
	}
	first, again := grow(imageMiB+1), grow(imageMiB+1)
	equal(t, "before the host's word", f.stands(first)+" "+f.stands(again), "open open")
	f.reportDisk(d, vm.DiskStatus{Condition: vm.DiskPresent, SizeMiB: imageMiB + 1})
	equal(t, "after it", f.stands(first)+" "+f.stands(again), "done done")
	f.change(change.Edit{StopVM: &model.VMRef{Name: "db"}})
	f.report(f.vm("db"), vm.Stopped, "")
	equal(t, "of a guest that is off", f.stands(grow(imageMiB+2)), "done")
}

func TestADiskThatDoesNotGrowGivesTheCause(t *testing.T) {
	for cause, status := range map[string]vm.DiskStatus{
		"no space left":   {Condition: vm.DiskPresent, SizeMiB: imageMiB, GrowthFault: "no space left"},
		"it is cut short": {Condition: vm.DiskUnusable, Reason: "it is cut short"},
		"it is missing":   {Condition: vm.DiskAbsent},
		"lacks its store": {},
	} {
		f := guestFixture(t)
		d := f.runGuest("db")
		grow := f.change(change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{Name: "db"}, DiskMiB: imageMiB + 1}}).Version
		f.clear(f.tenant)
		if status.Condition == 0 {
			f.must(apply.Command{Note: &model.HostNote{Host: d.Host, Store: vm.StoreStatus{Problem: "gone"}}})
		} else {
			f.reportDisk(d, status)
			equal(t, "the disk gives the cause", strings.Contains(f.Disk(d.ID).Problem(), cause), true)
		}
		f.outcomeHas(grow, cause)
		_, reason := f.Status(f.vm("db"))
		equal(t, "the VM's status gives the cause", strings.Contains(reason, cause), true)
		f.reportDisk(d, vm.DiskStatus{Condition: vm.DiskPresent, SizeMiB: imageMiB + 1})
		equal(t, "the write, once the disk has grown", f.outcome(grow), "done")
	}
}

func TestADrainFindsRoomWhereThereIsSome(t *testing.T) {
	for _, c := range []struct {
		cpus []int
		fits bool
	}{{[]int{1, 1, 10, 12}, true}, {[]int{3, 3, 4, 4, 4, 6}, true}, {[]int{7, 7, 7}, false}} {
		f := newFixture(t, 1, "10.0.0.0/24")
		for _, cpus := range c.cpus {
			f.change(change.Edit{CreateVM: &change.CreateVM{Size: model.Size{CPUs: cpus}}})
		}
		f.join(f.enrol(model.Size{CPUs: 12, MemoryMiB: 64 << 10}))
		f.join(f.enrol(model.Size{CPUs: 12, MemoryMiB: 64 << 10}))
		drain := apply.Command{DrainHost: &apply.DrainHost{Host: f.hostIDs[0]}}
		if !c.fits {
			f.refused(drain, model.CodeNoCapacity, "room for each")
			continue
		}
		f.must(drain)
		equal(t, "the CPUs in use", fmt.Sprint(f.HostEntry(f.hostIDs[1]).Used.CPUs, f.HostEntry(f.hostIDs[2]).Used.CPUs), "12 12")
	}
}

func TestARebootAfterARestoreHasANumberOfItsOwn(t *testing.T) {
	f := guestFixture(t)
	f.runGuest("db")
	before := f.spec("db")
	f.restore()
	equal(t, "restored", fmt.Sprint(f.spec("db").Restored, f.spec("db").Boot, f.spec("db").Disk, f.vm("db").Reported), fmt.Sprint(true, before.Boot, before.Disk, 0))
	f.change(change.Edit{RebootVM: &model.VMRef{Name: "db"}})
	equal(t, "rebooted", fmt.Sprint(f.spec("db").Restored, f.spec("db").Boot > before.Boot+10), "false true")
}

func TestAnOldReportChangesNothing(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("a"))
	v := f.vm("a")
	sent := func(at int64) model.Sent { return model.Sent{Session: f.Ledger().Host(v.Host).Latest, At: at} }
	report := func(at int64, phase vm.Phase, reason string) model.VMReport {
		return model.VMReport{Host: v.Host, Status: vm.Status{ID: v.ID, Boot: v.Boot, Instance: v.Instance(), Phase: phase, Reason: reason, Since: at}, Sent: sent(at)}
	}
	after := func(what string, phase vm.Phase, reports ...model.VMReport) {
		t.Helper()
		for _, r := range reports {
			f.must(apply.Command{Reports: []model.VMReport{r}})
			f.Live = reload(t, f.Live)
		}
		equal(t, what, fmt.Sprint(f.vm("a").Reported, f.vm("a").Reason), fmt.Sprint(phase, ""))
	}
	after("a limit that came and went", vm.Running, report(1, vm.Running, ""), report(3, vm.Running, ""), report(2, vm.Running, vm.AtFlowLimit.String()))
	again := report(3, vm.Running, "")
	again.Sent.At++
	equal(t, "the same status, sent again, is logged", f.ReportChanges(again), false)
	after("a late crash", vm.Running, report(2, vm.Crashed, ""))
	equal(t, "it has made the VM wanted off", f.vm("a").Stopped, false)
	after("a failure", vm.Failed, report(5, vm.Failed, ""), report(4, vm.Running, ""))
	another := report(6, vm.Running, "")
	another.Status.Instance.Serial++
	after("another VM of the same id", vm.Failed, another)

	f.must(apply.Command{Note: &model.HostNote{Host: v.Host, Kind: vm.Namespaces, Sent: sent(8)}})
	f.must(apply.Command{Note: &model.HostNote{Host: v.Host, Kind: vm.Processes, CutOff: true, Sent: sent(7)}})
	equal(t, "the host", fmt.Sprint(f.HostEntry(v.Host).Kind, f.HostEntry(v.Host).CutOff), "netns false")

	late := report(9, vm.Running, "")
	f.lose(v.Host)
	f.join(v.Host)
	after("a lost session", vm.Failed, late)
	after("a clock that began again", vm.Running, report(1, vm.Running, ""))
	after("a crash", vm.Crashed, report(5, vm.Crashed, ""), report(4, vm.Running, ""), report(6, vm.Running, ""))
}

func TestAStoppedVMThatHasLostItsDiskIsFailed(t *testing.T) {
	f := guestFixture(t)
	f.runGuest("db")
	stop := f.change(change.Edit{StopVM: &model.VMRef{Name: "db"}}).Version
	f.report(f.vm("db"), vm.Failed, "its disk is missing")
	f.clear(f.tenant)
	status, reason := f.Status(f.vm("db"))
	equal(t, "its status", string(status)+": "+reason, "failed: its disk is missing")
	equal(t, "the failed VMs", len(f.FailedVMs("", 10).Items), 1)
	equal(t, "its stop", f.outcome(stop), "done")

	f.change(change.Edit{ResetDisk: &model.VMRef{Name: "db"}})
	if _, err := f.Exportable(&model.VM{Disk: f.vm("db").Disk, Reported: vm.Stopped}); err == nil || !strings.Contains(err.Message, "reset") {
		t.Errorf("after a reset, an export gives %v", err)
	}
}
