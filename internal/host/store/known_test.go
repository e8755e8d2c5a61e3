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

// A copy that was taken under release 0.4.0 has no pulse.
func TestKnownACopyFromBeforeTheUpgradePassesForARunningGuestsFile(t *testing.T) {
	r := newRunning(t, "-a")
	r.shell("cp copy/$D/disk.qcow2 qemu/$D/disk.qcow2")
	must(t, writePulse(r.run.layer.path(), 0))
	known.Issue(t, r.run.Pulse())
}
