package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// developer makes the group dev, and returns the maker of changes by a token that is limited to that.
func (f *fixture) developer() func(Edit) Command {
	dev := f.change(Edit{CreateGroup: &CreateGroup{Name: "dev"}}).Groups
	token := f.must(Command{CreateToken: &CreateToken{Role: RoleTenant, Tenant: f.tenant, Hash: HashToken("dev"), Scope: Scope{Groups: dev}}}).Token
	return func(e Edit) Command {
		return Command{Actor: token, Change: &Change{Tenant: f.tenant, Edits: []Edit{e}}}
	}
}

func (f *fixture) regroup(name string, groups ...string) {
	refs := []GroupRef{}
	for _, g := range groups {
		refs = append(refs, GroupRef{Name: g})
	}
	f.change(Edit{UpdateVM: &UpdateVM{VM: VMRef{Name: name}, Groups: &refs}})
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
	f.refused(byDeveloper(Edit{ResetDisk: &VMRef{Name: "theirs"}}), CodeForbidden, "snapshot theirs")
	f.must(byDeveloper(Edit{ResetDisk: &VMRef{Name: "own"}}))
	f.change(Edit{ResetDisk: &VMRef{Name: "theirs"}})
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
		f.refused(byDeveloper(Edit{CreateVM: &CreateVM{Snapshot: SnapshotRef{Name: "a"}, Groups: []GroupRef{{Name: "dev"}}}}), CodeForbidden, "snapshot a")
	}
}

func TestAMoveThatDiscardsAClonesDiskGivesNoTokenItsSnapshotBack(t *testing.T) {
	f, twin := snapshotFixture(t), VMRef{Name: "twin"}
	f.change(Edit{CreateGroup: &CreateGroup{Name: "dev"}}) // It has no token yet.
	secret := f.takeSnapshot("secret").ID
	f.takeSnapshot("clean")
	f.change(createFrom("twin", "secret"))
	f.regroup("twin", "dev")
	discard := Edit{MoveVM: &MoveVM{VM: twin, LoseDisk: true}}
	next := func() string { return f.disk("twin").Snapshot.String() + f.disk("twin").Refusal }
	f.change(discard)
	equal(t, "the disk of a clone that had the snapshot's data", next(), secret.String())

	f.change(Edit{StopVM: &twin})
	f.report(f.vm("twin"), vm.Stopped, "")
	f.change(Edit{ImportDisk: &ImportDisk{VM: twin, Snapshot: SnapshotRef{Name: "clean"}}})
	f.report(f.vm("twin"), vm.Stopped, "")
	f.filled("twin")
	equal(t, "the restored disk", next(), f.shot("clean").ID.String())
	f.change(discard)
	equal(t, "the disk of a clone that no longer had it", next(), id.Snapshot(0).String()+diskLost)

	f.report(f.vm("twin"), vm.Failed, "")
	f.change(Edit{ResetDisk: &twin})
	equal(t, "the disk once the owner has asked", next(), secret.String())
}
