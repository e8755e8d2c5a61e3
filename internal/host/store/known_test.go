package store

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
)

func TestKnownACopyOfABootThatEndedInAPowerCutBoots(t *testing.T) {
	r := newRunning(t, "-a")
	r.shell("rm -r qemu; mv copy qemu")
	known.Issue(t, r.boots() == "an old copy")
}

func TestKnownACopyThatIsTakenAndWrittenBackWithNoAgentBoots(t *testing.T) {
	r := newRunning(t, "-a")
	r.shell("cp qemu/$D/disk.qcow2 file; echo a later write >>qemu/$D/disk.qcow2; cp file qemu/$D/disk.qcow2")
	r.restartAgent()
	known.Issue(t, r.run.Pulse())
}

func TestKnownACopyFromBeforeALaterBootsFirstPulseBoots(t *testing.T) {
	r := newRunning(t, "-a")
	must(t, r.run.End())
	r.hold(find(t, r.Store, 7).Dir)
	r.shell("cp qemu/$D/disk.qcow2 file; echo a later write >>qemu/$D/disk.qcow2")
	r.run.Pulse()
	r.shell("cp file qemu/$D/disk.qcow2")
	known.Issue(t, r.run.Pulse())
}
