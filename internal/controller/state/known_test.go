package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// No change here grants anything, and no host acknowledges any.
func TestKnownNarrowingIsRefusedInAVeryLongWindow(t *testing.T) {
	const perGroup = 200
	narrowed := func(by int) []model.RuleSpec {
		rules := make([]model.RuleSpec, perGroup)
		for i := range rules {
			rules[i] = tcp(1, fmt.Sprintf("192.0.2.%d/32", i))
			rules[i].Rule.Hi = uint16(60_000 - by)
		}
		return rules
	}
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createGroup("a", narrowed(0)...), createVM("web", "a"))
	f.clear(f.tenant)
	var err *model.Error
	for by := 1; err == nil && by <= rollout.WindowCap/perGroup+10; by++ {
		err = f.run(f.edits(change.Edit{SetRules: &change.SetRules{Group: named("a"), Rules: narrowed(by)}})).Err
	}
	equal(t, "the window is twice the cap", f.Ledger().Edits(f.tenant) >= 2*rollout.WindowCap, true)
	known.Issue(t, err != nil && err.Code == model.CodeWindowFull)
}

func TestKnownNoSnapshotIsTakenWhileALiveMoveMirrorsTheDisk(t *testing.T) {
	f := snapshotFixture(t)
	f.clear(f.tenant)
	f.change(hourly("db", 9))
	f.save("db")
	f.change(moveLive("db", f.otherHosts(f.vm("db").Host)[0]))
	f.prepared("db")
	f.clear(f.tenant)
	equal(t, "the step", f.vm("db").Transfer.Step, model.TransferMirroring)
	known.Issue(t, f.turn("db") == nil)
}

// The host has the rescue's disk, and the backup has no rescue.
func TestKnownARebootAfterARestoreEndsARescueThatTheBackupLacks(t *testing.T) {
	f := snapshotFixture(t)
	f.restoreAndSettle()
	folder := folderOf(f.disk("db"), f.disk("db").Generation)
	folder.Rescue.ID = 3
	drops := func() bool {
		want := f.Assignment(f.vm("db").Host)
		seen := reconcile.Seen{Store: &vm.Inventory{ID: want.Store.ID, Generation: 99, HoldsMiB: 1000, Folders: []vm.Folder{folder}, Notes: f.notes[f.vm("db").Host]}}
		return slices.ContainsFunc(reconcile.Decide(&want, seen, "").Actions, func(a reconcile.Action) bool { return a.Task == reconcile.DropRescue })
	}
	equal(t, "the rescue ends with no command", drops(), false)
	f.change(change.Edit{RebootVM: &model.VMRef{Name: "db"}})
	known.Issue(t, drops())
}

// Nothing but `snapshot-repository contents` reads what the repository has beyond the backup's list.
func TestKnownARecoveryAfterARestorePassesOverSnapshotsNewerThanTheBackup(t *testing.T) {
	f := snapshotFixture(t)
	f.takeSnapshot("older")
	backup := reload(t, f.Live)
	f.takeSnapshot("newer")
	f.Live = backup
	f.restoreAndSettle()
	f.seekIn()
	f.lose(f.hostIDs[0])
	from, _ := f.RecoveryOf(f.vm("db"))
	known.Issue(t, from != nil && from.Name == "older")
}
