package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func protect(name string, on bool) change.Edit {
	return safeguard(name, change.SafeguardsPatch{Protected: &on})
}

func TestNothingDestroysAProtectedVMsDataUntilThatIsLifted(t *testing.T) {
	db := model.VMRef{Name: "db"}
	restore := change.Edit{ImportDisk: &change.ImportDisk{VM: db, Snapshot: model.SnapshotRef{Name: "a"}}}
	for name, command := range map[string]func(*fixture) apply.Command{
		"delete":  func(f *fixture) apply.Command { return f.edits(deleteVM("db")) },
		"reset":   func(f *fixture) apply.Command { return f.edits(change.Edit{ResetDisk: &db}) },
		"restore": func(f *fixture) apply.Command { return f.edits(restore) },
		"import": func(f *fixture) apply.Command {
			return f.edits(change.Edit{ImportDisk: &change.ImportDisk{VM: db, Upload: 1, Host: f.vm("db").Host, SizeMiB: 1}})
		},
		"discard": func(f *fixture) apply.Command {
			return f.edits(change.Edit{MoveVM: &change.MoveVM{VM: db, LoseDisk: true}})
		},
		"drain": func(f *fixture) apply.Command {
			return apply.Command{DrainHost: &apply.DrainHost{Host: f.vm("db").Host, LoseDisks: true}}
		},
		"tenant": func(f *fixture) apply.Command {
			return apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: f.tenant}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := snapshotFixture(t)
			f.takeSnapshot("a")
			f.change(protect("db", true), change.Edit{StopVM: &db})
			f.report(f.vm("db"), vm.Stopped, "")
			f.Live = reload(t, f.Live)
			f.refused(command(f), model.CodeProtected, "db")
			f.change(protect("db", false))
			f.must(command(f))
			if name == "restore" {
				f.refused(f.edits(protect("db", true)), model.CodeConflict, "being moved, imported or restored")
			}
		})
	}
}

func TestAProtectedVMMovesWithItsDisk(t *testing.T) {
	f := snapshotFixture(t)
	f.change(protect("db", true))
	f.must(apply.Command{DrainHost: &apply.DrainHost{Host: f.vm("db").Host}})
	equal(t, "where it is bound", f.vm("db").Transfer.To, f.hostIDs[1])
}
