package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/release"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// guestFixture has an image, and one host whose agent runs that release.
func guestFixture(t *testing.T, agent string) *fixture {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.must(Command{AddImage: &Image{"debian", "https://images.example/debian", HashToken("debian")}})
	f.must(Command{Note: &HostNote{Host: f.hostIDs[0], Release: agent}})
	return f
}

func createGuest(name string) Edit { return Edit{CreateVM: &CreateVM{Name: name, Image: "debian"}} }

func (f *fixture) spec(name string) vm.Spec {
	v := f.vm(name)
	specs, _ := f.Assignments(v.Host)
	return specs[slices.IndexFunc(specs, func(s vm.Spec) bool { return s.ID == v.ID })]
}

func TestARolledBackLogNamesNoDiskAgain(t *testing.T) {
	f := guestFixture(t, release.Number)
	var specs []vm.Spec
	for nonce := range uint64(2) {
		history := *f
		history.State = reload(t, f.State)
		create := history.edits(createGuest("db"))
		create.Request = RequestID{After: f.ledger.Version(), Nonce: nonce + 1}
		history.must(create)
		specs = append(specs, history.spec("db"))
	}
	equal(t, "the id", specs[0].ID, specs[1].ID)
	equal(t, "the disks fit", specs[0].Disk().Fits(specs[1].Disk()), false)
}

func TestOnlyAGuestThatCannotHaveRunIsMovedUnasked(t *testing.T) {
	nothing := func(*fixture) {}
	for name, test := range map[string]struct {
		agent string
		then  func(*fixture)
		moves bool
	}{
		"unclaimed":           {release.Number, nothing, true},
		"claimed":             {release.Number, func(f *fixture) { f.report(f.vm("db"), vm.Claimed, "") }, false},
		"on an earlier agent": {"0.3.0", nothing, false},
		"placed on one":       {"0.3.0", func(f *fixture) { f.must(Command{Note: &HostNote{Host: f.hostIDs[0], Release: release.Number}}) }, false},
		"from a backup": {release.Number, func(f *fixture) {
			f.must(Command{Restore: &Restore{Epoch: 8, Revision: revision.Current}})
			f.join(f.hostIDs[0])
		}, false},
	} {
		for how, fault := range map[string]func(*fixture, id.Host){
			"lost": func(f *fixture, h id.Host) { f.lose(h) },
			"cut off": func(f *fixture, h id.Host) {
				f.must(Command{Note: &HostNote{Host: h, Release: test.agent, CutOff: true}})
			},
		} {
			f := guestFixture(t, test.agent)
			f.change(createGuest("db"))
			test.then(f)
			f.join(f.enrol(Size{4, 4096}))
			fault(f, f.hostIDs[0])
			equal(t, fmt.Sprintf("%s and %s: moved", name, how), f.vm("db").Host != f.hostIDs[0], test.moves)
			equal(t, "orders to delete a disk", len(f.Discards(f.hostIDs[0])), 0)
		}
	}
}

func TestAClaimIsLeaveToRun(t *testing.T) {
	f := guestFixture(t, release.Number)
	f.change(createGuest("db"), createVM("plain"))
	equal(t, "unclaimed", fmt.Sprint(f.spec("db").Unclaimed, f.spec("db").HasDisk, f.spec("plain").Unclaimed), "true false false")
	f.report(f.vm("db"), vm.Claimed, "")
	_, changedAt := f.Assignments(f.hostIDs[0])
	equal(t, "the host is told", changedAt, f.ledger.Version())
	equal(t, "claimed", fmt.Sprint(f.spec("db").Unclaimed, f.spec("db").HasDisk), "false true")
	equal(t, "status", f.status("db"), StatusStarting)
}

func TestAHostIsToldThatAGuestWithNoClaimHasADisk(t *testing.T) {
	f := guestFixture(t, "0.3.0")
	f.change(createGuest("db"), createVM("plain"))
	told := func(name string, phase vm.Phase) bool {
		f.report(f.vm(name), phase, "")
		_, changedAt := f.Assignments(f.hostIDs[0])
		return changedAt == f.ledger.Version()
	}
	equal(t, "told at its first run", told("db", vm.Running), true)
	equal(t, "it has a disk", f.spec("db").HasDisk, true)
	equal(t, "told again", told("db", vm.Failed), false)
	equal(t, "told of a VM with no image", told("plain", vm.Running), false)
}

func TestAHostIsToldOfAnEarlierFirstRunAtTheRevision(t *testing.T) {
	f := &fixture{State: New(), t: t}
	f.operator = f.must(Command{Genesis: &Genesis{Epoch: 7, OperatorToken: HashToken("operator")}}).Token
	f.join(f.enrol(Size{4, 4096}))
	f.must(Command{AddPool: &AddPool{Prefix: prefix("10.0.0.0/24")}})
	f.must(Command{AddImage: &Image{"debian", "https://images.example/debian", HashToken("debian")}})
	f.tenant = f.newTenant("acme")
	f.clear(id.Fleet, f.tenant)
	f.change(createGuest("db"))
	_, placedAt := f.Assignments(f.hostIDs[0])
	f.report(f.vm("db"), vm.Running, "")
	_, changedAt := f.Assignments(f.hostIDs[0])
	equal(t, "by the rules of 0.3.0", changedAt, placedAt)
	f.must(Command{Revision: revision.Release031})
	_, changedAt = f.Assignments(f.hostIDs[0])
	equal(t, "the host is told", changedAt, f.ledger.Version())
}

func TestAGuestThatABackupHasAsUnclaimedGetsNoBlankDisk(t *testing.T) {
	for _, agent := range []string{release.Number, "0.3.0"} {
		f := guestFixture(t, agent)
		f.change(createGuest("db"))
		f.must(Command{Restore: &Restore{Epoch: 8, Revision: revision.Current}})
		equal(t, "it may have a disk on "+agent, f.spec("db").HasDisk, true)
	}
}

func TestAnOrderToDeleteADiskLastsUntilItIsCarriedOut(t *testing.T) {
	f := guestFixture(t, release.Number)
	host := f.hostIDs[0]
	f.change(createGuest("deleted"), createGuest("moved"), createGuest("last"), createVM("plain"))
	var want []vm.Discard
	for _, name := range []string{"deleted", "moved", "last"} {
		want = append(want, vm.Discard{Stored: vm.Stored{VM: f.vm(name).ID, Disk: f.spec(name).Disk()}, LastBoot: f.spec(name).Boot})
	}
	f.join(f.enrol(Size{4, 4096}))
	f.change(deleteVM("deleted"), deleteVM("plain"))
	f.change(Edit{MoveVM: &MoveVM{VM: VMRef{Name: "moved"}, LoseDisk: true}})
	equal(t, "a moved VM's disk fits its old one", f.spec("moved").Disk().Fits(want[1].Disk), false)
	equal(t, "its next boot is above the order's", f.spec("moved").Boot > want[1].LastBoot, true)
	f.must(Command{DeleteTenant: &DeleteTenant{Tenant: f.tenant}})
	equal(t, "orders", fmt.Sprint(reload(t, f.State).Discards(host)), fmt.Sprint(want))

	done := vm.Status{ID: want[0].VM, Disk: want[0].Disk, Phase: vm.Discarded}
	f.must(Command{Reports: []VMReport{{Host: f.hostIDs[1], Status: done}}})
	equal(t, "after another host's word", len(f.Discards(host)), 3)
	f.must(Command{Reports: []VMReport{{Host: host, Status: done}}})
	equal(t, "orders left", fmt.Sprint(f.Discards(host)), fmt.Sprint(want[1:]))
	_, changedAt := f.Assignments(host)
	equal(t, "the host is told", changedAt, f.ledger.Version())
}

func TestARestoreOrdersNoDiskDeleted(t *testing.T) {
	f := guestFixture(t, release.Number)
	f.change(createGuest("db"))
	f.change(deleteVM("db"))
	equal(t, "orders in the backup", len(f.Discards(f.hostIDs[0])), 1)
	f.must(Command{Restore: &Restore{Epoch: 8, Revision: revision.Current}})
	equal(t, "orders after it is restored", len(f.Discards(f.hostIDs[0])), 0)
}

func TestARebootAfterARestoreHasANumberOfItsOwn(t *testing.T) {
	f := guestFixture(t, release.Number)
	f.change(createGuest("db"))
	f.report(f.vm("db"), vm.Running, "")
	before := f.spec("db")
	f.must(Command{Restore: &Restore{Epoch: 8, Revision: revision.Current}})
	equal(t, "restored", fmt.Sprint(f.spec("db").Restored, f.spec("db").Boot, f.spec("db").Disk(), f.vm("db").Reported), fmt.Sprint(true, before.Boot, before.Disk(), 0))
	f.change(Edit{RebootVM: &VMRef{Name: "db"}})
	equal(t, "rebooted", fmt.Sprint(f.spec("db").Restored, f.spec("db").Boot > before.Boot+10), "false true")
}

func TestARestoredGuestGetsNoBlankDiskUntilItIsPlacedAgain(t *testing.T) {
	f := guestFixture(t, release.Number)
	f.change(createGuest("db"))
	equal(t, "before", f.spec("db").DiskRestored, false)
	f.must(Command{Restore: &Restore{Epoch: 8, Revision: revision.Current}})
	f.change(Edit{RebootVM: &VMRef{Name: "db"}})
	f.State = reload(t, f.State)
	equal(t, "after a reboot", f.spec("db").DiskRestored, true)
	f.join(f.enrol(Size{4, 4096}))
	f.change(Edit{MoveVM: &MoveVM{VM: VMRef{Name: "db"}, LoseDisk: true}})
	equal(t, "after a move", f.spec("db").DiskRestored, false)
}

func TestAHostIsToldWhichCrashWasShown(t *testing.T) {
	f := guestFixture(t, release.Number)
	f.change(createGuest("db"))
	reboot := func(after vm.Phase) (boot uint32) {
		boot = f.vm("db").Boot
		f.report(f.vm("db"), after, "")
		f.change(Edit{RebootVM: &VMRef{Name: "db"}})
		f.State = reload(t, f.State)
		return boot
	}
	overtaken := reboot(vm.Running)
	equal(t, "a crash that a reboot overtook", f.spec("db").ShowedCrash(overtaken), false)
	logged := reboot(vm.Crashed)
	equal(t, "one that was logged", f.spec("db").ShowedCrash(logged), true)
	overtaken = reboot(vm.Running)
	equal(t, "a boot later", fmt.Sprint(f.spec("db").ShowedCrash(logged), f.spec("db").ShowedCrash(overtaken)), "true false")
	equal(t, "the present boot", f.spec("db").ShowedCrash(f.spec("db").Boot), false)
}

func TestARestoredGuestsCrashIsShownWhateverBootItRanUnder(t *testing.T) {
	for _, phase := range []vm.Phase{vm.Running, vm.Crashed} {
		f := guestFixture(t, release.Number)
		f.change(createGuest("db"))
		lost := f.vm("db").Boot + 2 // of the history that the restore undoes
		f.must(Command{Restore: &Restore{Epoch: 8, Revision: revision.Current}})
		f.report(f.vm("db"), phase, "")
		f.change(Edit{RebootVM: &VMRef{Name: "db"}})
		spec := f.spec("db")
		equal(t, fmt.Sprint("after ", phase), fmt.Sprint(spec.ShowedCrash(lost), spec.ShowedCrash(spec.Boot)), fmt.Sprint(phase == vm.Crashed, false))
	}
}

func TestAnOldReportChangesNothing(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("a"))
	v := f.vm("a")
	sent := func(at int64) Sent { return Sent{f.ledger.Host(v.Host).Latest, at} }
	report := func(at int64, phase vm.Phase, reason string) VMReport {
		return VMReport{v.Host, vm.Status{ID: v.ID, Boot: v.Boot, Disk: v.Disk(), Phase: phase, Reason: reason, Since: at}, sent(at)}
	}
	after := func(what string, phase vm.Phase, reports ...VMReport) {
		t.Helper()
		for _, r := range reports {
			f.must(Command{Reports: []VMReport{r}})
			f.State = reload(t, f.State)
		}
		equal(t, what, fmt.Sprint(f.vm("a").Reported, f.vm("a").Reason), fmt.Sprint(phase, ""))
	}
	after("a limit that came and went", vm.Running, report(1, vm.Running, ""), report(3, vm.Running, ""), report(2, vm.Running, vm.AtFlowLimit))
	again := report(3, vm.Running, "")
	again.Sent.At++
	equal(t, "the same status, sent again, is logged", f.ReportChanges(again), false)
	after("a failure", vm.Failed, report(5, vm.Failed, ""), report(4, vm.Running, ""))
	another := report(6, vm.Running, "")
	another.Status.Disk.Serial++
	after("another VM of the same id", vm.Failed, another)

	f.must(Command{Note: &HostNote{Host: v.Host, Kept: new(2), Sent: sent(8)}})
	f.must(Command{Note: &HostNote{Host: v.Host, Kept: new(1), CutOff: true, Sent: sent(7)}})
	equal(t, "the host", fmt.Sprint(f.hosts.Get(v.Host).Kept, f.hosts.Get(v.Host).CutOff), "2 false")

	late := report(9, vm.Running, "")
	f.lose(v.Host)
	f.join(v.Host)
	after("a lost session", vm.Failed, late)
	after("a clock that began again", vm.Running, report(1, vm.Running, ""))
}
