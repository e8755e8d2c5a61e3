package state

import (
	"slices"
	"testing"
)

// A host reads its assignment again only when it is told to.

func TestAHostIsToldOfItsDiscardedDisksHeir(t *testing.T) {
	f, from, _ := moveFixture(t)
	old := f.disk("db")
	f.lose(from)
	told := f.must(Command{DrainHost: &DrainHost{Host: from, LoseDisks: true}}).Reassigned
	equal(t, "it is told", slices.Contains(told, from), true)
	equal(t, "the heir", f.heirOf(f.Disk(old.ID)), f.disk("db").ID)
}

func TestAHostIsToldThatItsDiskIsAccepted(t *testing.T) {
	f, old, later := forgottenMove(t)
	source := folderOf(old, 3)
	source.Heir = later.ID
	f.must(Command{DeclareHostOff: &HostCommand{Host: later.Host}})
	equal(t, "it boots", f.survey(old.Host, source), false)
	told := f.must(Command{AcceptDisk: old.ID}).Reassigned
	equal(t, "it is told", slices.Contains(told, old.Host), true)
}
