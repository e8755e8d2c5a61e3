package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestARecoveredCloneCannotBeResetInTheSameChange(t *testing.T) {
	f := savedFixture(t)
	statesOfDB["clone crashed, dead"](f)
	f.refused(f.edits(recoverVM("db"), change.Edit{ResetDisk: &dbRef}), model.CodeConflict, "a change of its own")
	f.change(recoverVM("db"), recoverVM("db"))
	equal(t, "the snapshot of its next disk", f.disk("db").Snapshot, f.shot("own").ID)
}

func TestADiscardedCloneDoesNotKeepItsCrash(t *testing.T) {
	f := savedFixture(t)
	statesOfDB["clone crashed, dead"](f)
	f.change(discardDB(0))
	f.refused(f.edits(change.Edit{RebootVM: &dbRef}), model.CodeConflict, "its data is gone")
}

func TestDiscardResetAndStartGiveACloneItsOrigin(t *testing.T) {
	for _, state := range []string{"clone restored", "clone restored, dead"} {
		f := savedFixture(t)
		statesOfDB[state](f)
		f.change(discardDB(0), change.Edit{ResetDisk: &dbRef}, change.Edit{StartVM: &dbRef})
		equal(t, "the snapshot of its blank disk", f.disk("db").Snapshot, f.shot("s").ID)
		equal(t, "what keeps it from being made", f.disk("db").Refusal, "")
		equal(t, "it is to run", f.vm("db").Stopped || f.vm("db").DiskLost, false)
	}
}

func TestNoDiskIsDiscardedForAResetThatCannotBeMade(t *testing.T) {
	f := savedFixture(t)
	f.restoresClone()
	f.refused(f.edits(change.Edit{ResetDisk: &dbRef}, moveTo("db", f.hostIDs[1])), model.CodeConflict, "a change of its own")
	f.must(f.deletion("s"))
	f.refused(f.edits(discardDB(0), change.Edit{ResetDisk: &dbRef}), model.CodeConflict, change.OriginGone)
}

func TestAMoveCannotBeCalledOffForAResizeAndBegunAgain(t *testing.T) {
	f := savedFixture(t)
	f.change(moveTo("db", f.hostIDs[1]))
	edits := editsOfDB(f.hostIDs)
	f.refused(f.edits(edits["move0"], edits["resize"], edits["move1"]), model.CodeConflict, "a change of its own")
}

// No edit does this, and the store must not rest on that.
func TestAMovesTargetReservesTheSizeThatItsVMHasNow(t *testing.T) {
	f := savedFixture(t)
	f.change(moveTo("db", f.hostIDs[1]))
	was, now := f.vm("db"), f.vm("db")
	now.Size.CPUs = 3
	f.txn.Begin()
	f.txn.StoreVM(model.Diff[model.VM]{Before: was, After: now})
	equal(t, "the target's use", f.HostEntry(f.hostIDs[1]).Used, now.Size.WithOverhead())
	checkLoadsAlike(t, f.Live)
}

func TestAForcedUnrescueCallsNoRebootOff(t *testing.T) {
	reboot, unrescue := change.Edit{RebootVM: &dbRef}, change.Edit{UnrescueVM: &dbRef, Force: true}
	for _, changes := range [][][]change.Edit{{{reboot, unrescue}}, {{reboot}, {unrescue}}} {
		f := savedFixture(t)
		boot := f.vm("db").Boot
		for _, edits := range changes {
			equal(t, "the hosts that are told", len(f.change(edits...).Reassigned), 1)
		}
		spec := f.Assignment(f.hostIDs[0]).Specs[0]
		equal(t, "a new boot, by force, that the guest cannot run on into", [3]bool{spec.Boot != boot, spec.Force, spec.Resumes}, [3]bool{true, true, false})
		f.report(f.vm("db"), vm.Running, "")
		equal(t, "an unrescue with nothing to end", len(f.change(unrescue).Reassigned), 0)
	}
}

func TestAPoolGivesANewVMTheAddressOfARangedOneThatGoes(t *testing.T) {
	f := newFixture(t, 2, "10.64.0.0/16")
	over := prefix("10.64.0.0/24")
	f.change(change.Edit{AddRange: &over}, createVM("old"))
	f.clear(f.tenant)
	addr := f.vm("old").Addr
	f.change(createVM("new-1"), createVM("new-2"), deleteVM("old"), change.Edit{RemoveRange: &over})
	equal(t, "the second's address", f.vm("new-2").Addr, addr)
	checkIndexes(t, f.Live)
	f.clear(f.tenant)
	checkLoadsAlike(t, f.Live)
	f.change(deleteVM("new-1"), deleteVM("new-2"))
	f.clear(f.tenant)
	equal(t, "addresses that have not returned", f.Counts().AddressesWaiting, 0)
}

func TestAVMThatIsRescuedAsItsTenantResumesIsNoLongerSuspended(t *testing.T) {
	f := savedFixture(t)
	edits := editsOfDB(f.hostIDs)
	f.change(edits["suspend"])
	f.change(edits["rescue"], change.Edit{ResumeTenant: &change.ResumeTenant{}})
	equal(t, "it is stopped, or suspended", f.vm("db").Stopped || f.vm("db").Suspended, false)
}

func TestARecoveryEndsWhenItsGuestIsHandedOver(t *testing.T) {
	f := savedFixture(t)
	statesOfDB["recovering"](f)
	f.reportDisk(f.disk("db"), vm.DiskStatus{Condition: vm.DiskReserved, SizeMiB: imageMiB, BaseMiB: imageFileMiB})
	f.report(f.vm("db"), vm.Running, "") // The report on its disk is still to come.
	f.change(moveLive("db", 0))
	to := f.vm("db").Transfer.To
	f.prepared("db")
	f.clear(f.tenant)
	f.decided(f.staged("db"), true)
	equal(t, "its host", f.vm("db").Host, to)
	equal(t, "the snapshot that it is still to be made of", f.vm("db").Recovering, 0)
}
