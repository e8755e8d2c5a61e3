package state

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func moveLive(name string, h id.Host) change.Edit {
	return change.Edit{MoveVM: &change.MoveVM{VM: model.VMRef{Name: name}, Host: h, Live: true}}
}

// handoverFixture has allowed the handover of db.
func handoverFixture(t *testing.T) (f *fixture, from, to id.Host, move id.Version) {
	f, from, to = moveFixture(t)
	move = f.change(moveLive("db", to)).Version
	f.prepared("db")
	f.clear(f.tenant)
	equal(t, "the step", f.vm("db").Transfer.Step, model.TransferMirroring)
	return f, from, to, move
}

func (f *fixture) decided(by *model.Disk, left bool) {
	f.reportDisk(by, vm.DiskStatus{Condition: vm.DiskPresent, SizeMiB: imageMiB, Verdict: vm.Verdict{On: by.Handover, Left: left}})
}

func (f *fixture) bound(name string) [2]id.Host {
	v := f.Ledger().Table(f.tenant).Newest(f.vm(name).Addr)
	return [2]id.Host{v.Host, v.Second}
}

func TestALiveMoveBindsOffersFollowsAndUnbinds(t *testing.T) {
	f, from, to := moveFixture(t)
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("203.0.113.0/28"), Floating: true}})
	f.clear(id.Fleet)
	f.change(change.Edit{Take: &change.Take{VM: &model.VMRef{Name: "db"}}})
	old, boot, move := f.disk("db"), f.vm("db").Boot, f.change(moveLive("db", to)).Version
	f.prepared("db")
	equal(t, "its hosts", f.bound("db"), [2]id.Host{from, to})
	equal(t, "the order before they are enforced", f.Departure(f.disk("db")), vm.Departure{})
	f.clear(f.tenant)
	equal(t, "the order", f.Departure(f.disk("db")), vm.Departure{Offer: f.staged("db").ID, To: f.staged("db").Host, At: f.staged("db").Since})
	equal(t, "what the target expects", f.order("db").Guest.Addr, f.vm("db").Addr)

	f.decided(f.staged("db"), true)
	f.report(f.vm("db"), vm.Running, "")
	status, _ := f.Status(f.vm("db"))
	equal(t, "its status and its boot", fmt.Sprint(status, f.vm("db").Boot), fmt.Sprint(model.StatusRunning, boot))
	again := f.change(moveLive("db", to)).Version
	f.clear(f.tenant)
	equal(t, "its hosts while the source relays", f.bound("db"), [2]id.Host{to, from})
	equal(t, "the old disk's order", f.Departure(f.Disk(old.ID)), vm.Departure{Linger: true})
	f.reportDisk(old, vm.DiskStatus{Condition: vm.DiskAbsent})
	equal(t, "its hosts", f.bound("db"), [2]id.Host{to})
	equal(t, "both commands before that is enforced", f.outcome(move)+" "+f.outcome(again), "open open")
	f.clear(f.tenant)
	equal(t, "both commands", f.outcome(move)+" "+f.outcome(again), "done done")
}

func TestOnlyTheSourcesVerdictEndsAHandover(t *testing.T) {
	for want, end := range map[string]func(f *fixture, from, to id.Host){
		"called off": func(f *fixture, from, _ id.Host) { f.change(moveLive("db", from)) },
		"cordoned": func(f *fixture, _, to id.Host) {
			f.must(apply.Command{CordonHost: &apply.CordonHost{Host: to, Cordoned: true}})
		},
		"is down":         func(f *fixture, _, to id.Host) { f.lose(to); f.join(to) },
		"lost each other": func(f *fixture, _, _ id.Host) { f.filled("db") },
		"CPUs differ": func(f *fixture, _, _ id.Host) {
			f.reportDisk(f.staged("db"), vm.DiskStatus{Condition: vm.DiskReserved, Reason: "CPUs differ"})
		},
	} {
		for _, left := range []bool{false, true} {
			f, from, to, move := handoverFixture(t)
			boot := f.vm("db").Boot
			end(f, from, to)
			equal(t, want+": the order", f.Departure(f.disk("db")), vm.Departure{Recall: f.staged("db").ID})
			equal(t, "the move", f.outcome(move), "open")
			f.decided(f.disk("db"), left)
			if left && f.staged("db") != nil {
				f.filled("db")
			}
			f.report(f.vm("db"), vm.Running, "")
			f.clear(f.tenant)
			f.clear(f.tenant)
			equal(t, "its hosts", f.bound("db"), [2]id.Host{map[bool]id.Host{false: from, true: to}[left]})
			equal(t, "its boot", f.vm("db").Boot, boot)
			f.outcomeHas(move, map[bool]string{false: want, true: "done"}[left])
		}
	}
}

func TestCallingAHandoverOffFailsIfTheGuestHasLeft(t *testing.T) {
	for left, want := range map[bool]string{false: "done", true: "failed: the guest of VM db had already left"} {
		f, from, _, _ := handoverFixture(t)
		f.refused(f.edits(moveLive("db", f.addGuestHost(1000))), model.CodeConflict, "call it off")
		stay := f.change(moveLive("db", from)).Version
		f.filled("db")
		equal(t, "the command before the verdict", f.outcome(stay), "open")
		f.decided(f.disk("db"), left)
		f.outcomeHas(stay, want)
	}
}

func TestAMoveGoesOnColdIfTheOwnerStopsTheGuest(t *testing.T) {
	f, _, to, move := handoverFixture(t)
	first := f.staged("db")
	f.change(change.Edit{StopVM: &model.VMRef{Name: "db"}})
	f.decided(f.disk("db"), false)
	equal(t, "the disk of the handover", f.stateOf(first), vm.DiskDeleting)
	for _, step := range moveSteps {
		f.clear(f.tenant)
		equal(t, "the move", f.outcome(move), "open")
		step(f, "db")
	}
	f.clear(f.tenant)
	f.report(f.vm("db"), vm.Stopped, "")
	equal(t, "the move, and its hosts", fmt.Sprint(f.outcome(move), f.bound("db")), fmt.Sprint("done", [2]id.Host{to}))
}

func TestTheDiskThatTheLogTurnsAwayFromUnsureIsKept(t *testing.T) {
	f, from, to, _ := handoverFixture(t)
	old := f.disk("db")
	f.filled("db")
	f.must(apply.Command{DeclareHostOff: &apply.HostCommand{Host: from}})
	equal(t, "with the source off, its host and old disk", fmt.Sprint(f.vm("db").Host, f.stateOf(old)), fmt.Sprint(to, vm.DiskKept))

	f, from, to, move := handoverFixture(t)
	staged := f.staged("db")
	f.decided(f.disk("db"), true)
	f.lose(to)
	f.outcomeHas(move, "open: the guest of VM db has been handed to a host that is down")
	f.must(apply.Command{DeclareHostOff: &apply.HostCommand{Host: to}})
	equal(t, "with the target off, its host and new disk", fmt.Sprint(f.vm("db").Host, f.stateOf(staged)), fmt.Sprint(from, vm.DiskKept))
	equal(t, "the order", f.Departure(f.disk("db")), vm.Departure{Reclaim: true})
	status, _ := f.Status(f.vm("db"))
	equal(t, "its status until it has booted", status, model.StatusStarting)
}

func TestOneCommandChangesATenantsBindingsOnce(t *testing.T) {
	f, from, to := moveFixture(t)
	f.must(apply.Command{CordonHost: &apply.CordonHost{Host: to, Cordoned: true}})
	f.runGuest("web")
	f.must(apply.Command{CordonHost: &apply.CordonHost{Host: to}})
	f.must(apply.Command{DrainHost: &apply.DrainHost{Host: from, Live: true}})
	prepared := func(name string) model.DiskReport {
		return model.DiskReport{Host: to, Status: vm.DiskStatus{ID: f.staged(name).ID, Condition: vm.DiskReserved}}
	}
	f.must(apply.Command{DiskReports: []model.DiskReport{prepared("db"), prepared("web")}})
	equal(t, "how many have a second host", model.CountTrue(f.bound("db")[1] != 0)+model.CountTrue(f.bound("web")[1] != 0), 1)
	f.clear(f.tenant)
	equal(t, "their second hosts, a round later", [...]id.Host{f.bound("db")[1], f.bound("web")[1]}, [...]id.Host{to, to})
	checkIndexes(t, f.Live)
}

func TestALiveMoveOfAPausedGuestFailsAtOnce(t *testing.T) {
	f, from, to := moveFixture(t)
	f.reportSigns(f.vm("db"), vm.Paused, vm.NoRoom)
	for _, c := range []apply.Command{f.edits(moveLive("db", to)), {DrainHost: &apply.DrainHost{Host: from, Live: true}}} {
		result := f.must(c)
		equal(t, "its answer depends on its VMs", result.WaitsForVMs, true)
		f.outcomeHas(result.Version, "failed: VM db stays where it is, with its disk: its guest is paused")
	}
}

func TestNoTenantStartsAVMOnAHostInMaintenance(t *testing.T) {
	f, from, to := moveFixture(t)
	db := &model.VMRef{Name: "db"}
	start := f.edits(change.Edit{StartVM: db})
	start.Actor = f.tenantToken(f.tenant)
	maintain := apply.Command{DrainHost: &apply.DrainHost{Host: from, Live: true, Maintenance: true}}
	f.change(change.Edit{StopVM: db})
	f.report(f.vm("db"), vm.Stopped, "")
	f.must(maintain)
	f.reportDisk(f.staged("db"), vm.DiskStatus{Condition: vm.DiskReserved, Reason: "no route"})
	f.refused(start, model.CodeConflict, "is in maintenance")

	f.must(maintain)
	started := f.must(start).Version
	for _, step := range moveSteps[1:] {
		equal(t, "it is held off, and the start", fmt.Sprint(f.spec("db").Stopped, f.outcome(started)), "trueopen")
		step(f, "db")
	}
	f.clear(f.tenant)
	f.report(f.vm("db"), vm.Running, "")
	equal(t, "its host, and the start", fmt.Sprint(f.vm("db").Host, f.outcome(started)), fmt.Sprint(to, "done"))
	f.must(apply.Command{CordonHost: &apply.CordonHost{Host: from}})
	equal(t, "its maintenance, once it is uncordoned", f.HostEntry(from).Maintenance, false)
}

func TestADeletionFailsAMoveButNoDrain(t *testing.T) {
	f, from, _, move := handoverFixture(t)
	drain := f.must(apply.Command{DrainHost: &apply.DrainHost{Host: from, Live: true}}).Version
	f.change(deleteVM("db"))
	f.clear(f.tenant)
	equal(t, "the move and the drain", f.outcome(move)+"; "+f.outcome(drain), "failed: VM db was deleted before it had moved; done")
}

func TestATargetThatMayHaveTheGuestCannotBeRemoved(t *testing.T) {
	f, _, to, _ := handoverFixture(t)
	f.decided(f.disk("db"), true)
	f.lose(to)
	f.clear(f.tenant)
	f.clear(id.Fleet)
	f.refused(apply.Command{RemoveHost: &apply.HostCommand{Host: to}}, model.CodeInUse)
}

func TestADiskIsKeptEvenOnAHostThatHasCeasedToRunGuests(t *testing.T) {
	f, from, to, _ := handoverFixture(t)
	staged := f.staged("db")
	f.decided(f.disk("db"), true)
	f.must(apply.Command{Note: &model.HostNote{Host: to, Kind: vm.Processes}})
	f.must(apply.Command{DeclareHostOff: &apply.HostCommand{Host: to}})
	equal(t, "with the target off, its host and new disk", fmt.Sprint(f.vm("db").Host, f.stateOf(staged)), fmt.Sprint(from, vm.DiskKept))

	f, from, to, _ = handoverFixture(t)
	old := f.disk("db")
	f.filled("db")
	f.must(apply.Command{Note: &model.HostNote{Host: from, Kind: vm.Processes}})
	f.must(apply.Command{DeclareHostOff: &apply.HostCommand{Host: from}})
	equal(t, "with the source off, its host and old disk", fmt.Sprint(f.vm("db").Host, f.stateOf(old)), fmt.Sprint(to, vm.DiskKept))
}

func TestOnlyTheOperatorLetsAGivenUpDiskBootAfterARestore(t *testing.T) {
	f, from, to, _ := handoverFixture(t)
	accept, source := apply.Command{AcceptDisk: f.disk("db").ID}, folderOf(f.disk("db"), 3)
	source.Verdict = f.Departure(f.disk("db")).Verdict()
	f.refused(accept, model.CodeConflict, "handed to another host")
	equal(t, "the order in the handover", f.Departure(f.disk("db")), vm.Departure{Offer: f.staged("db").ID, To: f.staged("db").Host, At: f.staged("db").Since})
	f.restore()
	equal(t, "after the restore", f.Departure(f.disk("db")), vm.Departure{})
	f.rejoin()
	f.refused(accept, model.CodeConflict, "once every host has reported")
	f.declareOff(to)
	equal(t, "it boots", f.survey(from, source), false)
	equal(t, "after the census", f.Departure(f.disk("db")), vm.Departure{})
	f.must(accept)
	equal(t, "at the operator's word", f.Departure(f.disk("db")), vm.Departure{Reclaim: true})
}

func TestAStopSaysThatItsGuestHasLeftForADeadHost(t *testing.T) {
	f, _, to, _ := handoverFixture(t)
	stop := f.change(change.Edit{StopVM: &model.VMRef{Name: "db"}}).Version
	f.decided(f.disk("db"), true)
	f.lose(to)
	f.outcomeHas(stop, "handed to a host that is down")
}

func TestAMoveSaysThatItsRecallWaitsForAMissingDisk(t *testing.T) {
	f, from, _, move := handoverFixture(t)
	f.change(moveLive("db", from))
	f.reportDisk(f.disk("db"), vm.DiskStatus{Condition: vm.DiskAbsent})
	f.outcomeHas(move, "once that disk is back")
}
