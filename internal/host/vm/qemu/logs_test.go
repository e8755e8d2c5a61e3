package qemu

import (
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestAConsoleKeepsToItsRoomWhileNoAgentRuns(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x72, image, "yes the guest has much to say")
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "much to say")
	console := h.disk(spec).Path(consoleFile)
	h.restartAround(func() {
		eventually(t, func() (bool, any) {
			var st syscall.Stat_t
			must(t, syscall.Stat(console, &st))
			if st.Blocks*512 > 4*vm.MaxConsole {
				t.Errorf("the log takes %d bytes", st.Blocks*512)
			}
			return t.Failed() || st.Size > 4*vm.MaxConsole, st.Size
		})
	})

	t.Log("the trimmer ends with its guest")
	must(t, h.CutPower(t.Context(), spec.ID))
	eventually(t, func() (bool, any) {
		outputs, _ := filepath.Glob("/proc/[0-9]*/fd/1")
		return !slices.ContainsFunc(outputs, func(output string) bool { return sameFile(output, console) }), "a process still has the log"
	})
}
