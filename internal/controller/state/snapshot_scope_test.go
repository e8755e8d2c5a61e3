package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// developer makes the group dev, and returns the maker of changes by a token that is limited to that.
func (f *fixture) developer() func(change.Edit) apply.Command {
	dev := f.change(change.Edit{CreateGroup: &change.CreateGroup{Name: "dev"}}).Groups
	token := f.must(apply.Command{CreateToken: &apply.CreateToken{Role: model.RoleTenant, Tenant: f.tenant, Hash: model.HashToken("dev"), Scope: model.Scope{Groups: dev}}}).Token
	return func(e change.Edit) apply.Command {
		return apply.Command{Actor: token, Change: &change.Change{Tenant: f.tenant, Edits: []change.Edit{e}}}
	}
}

func (f *fixture) regroup(name string, groups ...string) {
	refs := []model.GroupRef{}
	for _, g := range groups {
		refs = append(refs, model.GroupRef{Name: g})
	}
	f.change(change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{Name: name}, Groups: &refs}})
}

func TestAResetGivesALimitedTokenOnlyASnapshotThatItMayUse(t *testing.T) {
	f := snapshotFixture(t)
	byDeveloper := f.developer()
	f.takeSnapshot("theirs")
	f.regroup("db", "dev")
	f.takeSnapshot("own")
	for _, name := range []string{"theirs", "own"} {
		f.change(createFrom(name, name))
		f.report(f.vm(name), vm.Failed, "")
		f.regroup(name, "dev")
	}
	f.refused(byDeveloper(change.Edit{ResetDisk: &model.VMRef{Name: "theirs"}}), model.CodeForbidden, "snapshot theirs")
	f.must(byDeveloper(change.Edit{ResetDisk: &model.VMRef{Name: "own"}}))
	f.change(change.Edit{ResetDisk: &model.VMRef{Name: "theirs"}})
}

func TestASnapshotIsOfEveryGroupThatItsVMHadWhileItWasBeingTaken(t *testing.T) {
	for _, meanwhile := range [][]string{{"default"}, {"dev", "default"}, {}} {
		f := snapshotFixture(t)
		byDeveloper := f.developer()
		f.regroup("db", "dev")
		f.must(f.snapshotOfDB("a"))
		f.regroup("db", meanwhile...)
		f.regroup("db", "dev")
		f.ends(f.shot("a"), "")
		f.refused(byDeveloper(change.Edit{CreateVM: &change.CreateVM{Snapshot: model.SnapshotRef{Name: "a"}, Groups: []model.GroupRef{{Name: "dev"}}}}), model.CodeForbidden, "snapshot a")
	}
}

func TestAMoveThatDiscardsAClonesDiskGivesNoTokenItsSnapshotBack(t *testing.T) {
	f, twin := snapshotFixture(t), model.VMRef{Name: "twin"}
	f.change(change.Edit{CreateGroup: &change.CreateGroup{Name: "dev"}}) // It has no token yet.
	secret := f.takeSnapshot("secret").ID
	f.takeSnapshot("clean")
	f.change(createFrom("twin", "secret"))
	f.regroup("twin", "dev")
	discard := change.Edit{MoveVM: &change.MoveVM{VM: twin, LoseDisk: true}}
	next := func() string { return f.disk("twin").Snapshot.String() + f.disk("twin").Refusal }
	f.change(discard)
	equal(t, "the disk of a clone that had the snapshot's data", next(), secret.String())

	f.change(change.Edit{StopVM: &twin})
	f.report(f.vm("twin"), vm.Stopped, "")
	f.change(change.Edit{ImportDisk: &change.ImportDisk{VM: twin, Snapshot: model.SnapshotRef{Name: "clean"}}})
	f.report(f.vm("twin"), vm.Stopped, "")
	f.filled("twin")
	equal(t, "the restored disk", next(), f.shot("clean").ID.String())
	f.change(discard)
	equal(t, "the disk of a clone that no longer had it", next(), id.Snapshot(0).String()+model.DiskLost)

	f.report(f.vm("twin"), vm.Failed, "")
	f.change(change.Edit{ResetDisk: &twin})
	equal(t, "the disk once the owner has asked", next(), secret.String())
}
