package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestKnownALaterLimitedTokenGetsTheSnapshotThatAMoveGaveBack(t *testing.T) {
	f, twin := snapshotFixture(t), VMRef{Name: "twin"}
	dev := f.change(Edit{CreateGroup: &CreateGroup{Name: "dev"}}).Groups
	secret := f.takeSnapshot("secret").ID
	f.takeSnapshot("clean")
	f.change(createFrom("twin", "secret"))
	f.change(Edit{StopVM: &twin})
	f.report(f.vm("twin"), vm.Stopped, "")
	f.change(Edit{ImportDisk: &ImportDisk{VM: twin, Snapshot: SnapshotRef{Name: "clean"}}})
	f.report(f.vm("twin"), vm.Stopped, "")
	f.filled("twin")
	equal(t, "the restored disk", f.disk("twin").Snapshot, f.shot("clean").ID)
	f.regroup("twin", "dev")
	f.change(Edit{MoveVM: &MoveVM{VM: twin, LoseDisk: true}})
	token := f.must(Command{CreateToken: &CreateToken{Role: RoleTenant, Tenant: f.tenant, Hash: HashToken("dev"), Scope: Scope{Groups: dev}}}).Token
	known.Issue(t, f.run(f.editsBy(token, Edit{StartVM: &twin})).Err == nil && f.disk("twin").Snapshot == secret)
}
