package store

import (
	"sync"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestACopyOfABootThatEndedInAPowerCutDoesNotBoot(t *testing.T) {
	for script, want := range map[string]string{
		"rm -r qemu; mv copy qemu":                        "no disk",
		"cp copy/$D/disk.qcow2 qemu/$D":                   "no disk",
		"dd if=synced of=qemu/$D/disk.qcow2 conv=notrunc": "the newest",
		"cp -r qemu moved; rm -r qemu; mv moved qemu":     "the newest",
	} {
		r := newRunning(t, "-a")
		r.sentry.Anchor()
		r.shell("head -c 512 qemu/$D/disk.qcow2 >synced; echo a later write >>qemu/$D/disk.qcow2")
		r.poll()
		r.shell(script)
		r.expect("after "+script, want)
		if r.want.Store.Adopt = vm.AdoptAnything; r.boots() == "no disk" {
			t.Errorf("after %s, the operator's word does not count", script)
		}
	}
}

func TestACopyThatIsTakenAndWrittenBackWithNoAgentDoesNotBoot(t *testing.T) {
	r := newRunning(t, "-a")
	sentry := r.sentry
	r.shell("cp qemu/$D/disk.qcow2 file; echo a later write >>qemu/$D/disk.qcow2")
	sentry.Pulse()
	r.shell("cp file qemu/$D/disk.qcow2")
	sentry.Pulse()
	r.expect("after a power cut", "no disk")
	if r.restartAgent(); r.poll() {
		t.Error("the file passes for intact")
	}
}

func TestACopyFromBeforeABootsFirstPulseDoesNotBoot(t *testing.T) {
	r := newRunning(t, "-a")
	must(t, r.run.End())
	r.hold(find(t, r.Store, 7).Dir)
	r.shell("cp qemu/$D/disk.qcow2 file; echo a later write >>qemu/$D/disk.qcow2")
	r.poll()
	if r.shell("cp file qemu/$D/disk.qcow2"); r.poll() {
		t.Error("the file passes for intact")
	}
}

func TestASentryAndAnAgentNeverTakeEachOtherForACopy(t *testing.T) {
	r := newRunning(t, "-a")
	sentry := r.sentry
	sentry.Anchor()
	var beside sync.WaitGroup
	beside.Go(func() {
		for range 2000 {
			sentry.left = nil // Its guest has written.
			sentry.Pulse()
		}
	})
	for range 2 {
		for range 300 {
			r.run.Pulse()
		}
		must(t, r.run.End())
		r.hold(find(t, r.Store, 7).Dir)
	}
	beside.Wait()
	r.expect("afterwards", "the newest")
}

// A closed descriptor stands in for one that the kernel has told of a failed write-back.
func TestAPulseThatTheStoreHasLostCondemnsNoDisk(t *testing.T) {
	r := newRunning(t, "-a")
	r.shell("head -c 512 qemu/$D/disk.qcow2 >stored; echo a later write >>qemu/$D/disk.qcow2")
	r.poll()
	must(t, r.run.witness.Close())
	must(t, r.sentry.witness.Close())
	r.shell("dd if=stored of=qemu/$D/disk.qcow2 conv=notrunc")
	intact := r.poll()
	if r.restartAgent(); !intact || !r.poll() {
		t.Error("the file passes for overwritten")
	}
	r.expect("afterwards", "the newest")
}

func TestANewSentryHidesNoCopyFromTheAgent(t *testing.T) {
	r := newRunning(t, "-a")
	r.shell("cp copy/$D/disk.qcow2 qemu/$D")
	if r.sentry = Open(r.dir).Sentry(r.run.folder.path()); r.poll() {
		t.Error("the file passes for intact")
	}
}

func TestAnAgentWritesNoPulse(t *testing.T) {
	r := newRunning(t, "-a")
	r.shell("echo a later write >>qemu/$D/disk.qcow2; cp qemu/$D/disk.qcow2 file")
	r.run.Pulse()
	r.shell("cmp file qemu/$D/disk.qcow2")
}

func TestASentryLeavesAnIdleGuestsFileAlone(t *testing.T) {
	r := newRunning(t, "-a")
	r.sentry.Anchor()
	r.shell("cp qemu/$D/disk.qcow2 file")
	r.sentry.Pulse()
	r.sentry.Anchor()
	r.shell("cmp file qemu/$D/disk.qcow2; touch -d tomorrow qemu/$D/disk.qcow2") // That is all that shows of a write in place.
	r.sentry.Anchor()
	r.shell("cp file qemu/$D/disk.qcow2")
	r.expect("with a copy from before the guest's next write", "no disk")
}

func TestAnIdleGuestsFileThatIsBeingWrittenOverDoesNotBoot(t *testing.T) {
	r := newRunning(t, "-a")
	r.shell("truncate -s -1 qemu/$D/disk.qcow2")
	if r.poll() {
		t.Error("the file passes for intact")
	}
}
