package store

import (
	"context"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
)

func TestKnownACopyFromAfterTheLastAnchorBeforeAPowerCutBoots(t *testing.T) {
	r := newRunning(t, "-a")
	r.shell("rm -r qemu; mv copy qemu")
	known.Issue(t, r.boots() == "an old copy")
}

func TestKnownACopyThatIsTakenAndWrittenBackBetweenTwoPulsesBoots(t *testing.T) {
	r := newRunning(t, "-a")
	r.shell("cp qemu/$D/disk.qcow2 file; echo a later write >>qemu/$D/disk.qcow2; cp file qemu/$D/disk.qcow2")
	known.Issue(t, r.poll())
}

// A release before 0.4.0 gave its layers no mark.
func TestKnownACopyOverTheLayerOfAGuestFromBefore040GoesUnseen(t *testing.T) {
	r := newRunning(t, "-a")
	must(t, putMark(r.run.layer.path(), mark{}))
	r.restartAgent()
	r.shell("cp qemu/$D/disk.qcow2 file; echo a later write >>qemu/$D/disk.qcow2")
	r.poll()
	r.shell("cp file qemu/$D/disk.qcow2")
	known.Issue(t, r.poll())
}

// No signal would end an agent in that write, if the store hung.
func TestKnownAnAgentItselfWritesToAStoreThatMayHang(t *testing.T) {
	r := newRunning(t, "-a")
	r.Survey(r.want)
	ended, end := context.WithCancel(t.Context())
	end()
	known.Issue(t, r.Raise(ended) == nil)
}

// rsync and tar put files back like that. Only the guest then holds its own.
func TestKnownAStopDestroysADiskThatHasLostBothItsNames(t *testing.T) {
	r := newRunning(t, "-r")
	r.shell("mv copy/$D/running copy/$D/disk.qcow2 qemu/$D")
	r.accept()
	must(t, r.run.End())
	r.accept()
	r.logged = 0 // An acceptance makes the log forget it.
	known.Issue(t, r.boots() == "an old copy")
}
