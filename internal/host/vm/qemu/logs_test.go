package qemu

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestAConsoleKeepsToItsRoomWhileNoAgentRuns(t *testing.T) {
	image, h := needGuest(t), hostIn(t, smallVolume(t)) // Other tests' writes to the machine's disk cannot hold the trimmer up there.
	spec := specOf(0x72, image, "yes the guest has much to say")
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "much to say")
	console := h.disk(spec).Path(consoleFile)
	var most int64
	h.restartAround(func() {
		eventually(t, func() (bool, any) {
			var st unix.Stat_t
			must(t, unix.Stat(console, &st))
			if roomOf(st) > 4*vm.MaxConsole {
				t.Errorf("the log takes %d bytes", roomOf(st))
			}
			most = max(most, roomOf(st))
			return t.Failed() || st.Size > 8*vm.MaxConsole && roomOf(st) <= 2*vm.MaxConsole, st.Size
		})
	})
	t.Logf("the log took at most %d KiB", most>>10)

	t.Log("the trimmer ends with its guest")
	must(t, h.CutPower(t.Context(), spec.ID))
	eventually(t, func() (bool, any) {
		outputs, _ := filepath.Glob("/proc/[0-9]*/fd/1")
		return !slices.ContainsFunc(outputs, func(output string) bool { return sameFile(output, console) }), "a process still has the log"
	})
}

func TestAGuestWhoseTrimmerEndsGetsAnother(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x73, image, rewritesOneBlock)
	must(t, h.Start(t.Context(), spec))
	disk := h.disk(spec)
	isItsTrimmer := func(p *holder) bool {
		program, _ := os.ReadFile(filepath.Join(p.fdDir(), "../cmdline"))
		return bytes.HasPrefix(program, []byte(trimmerName)) && sameFile(p.fdPath(3), disk.Dir)
	}
	var trimmer *holder
	eventually(t, func() (bool, any) {
		trimmer = findHolder(3, isItsTrimmer)
		return trimmer != nil, "the guest has none"
	})
	defer trimmer.close()
	trimmer.signal(unix.SIGKILL)
	eventually(t, func() (bool, any) { return trimmer.ended(), "it lives" })
	eventually(t, func() (bool, any) {
		next := findHolder(3, isItsTrimmer)
		if next != nil {
			next.close()
		}
		return next != nil, "the guest has no other"
	})
}
