package qemu

import (
	"fmt"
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
			return st.Size > 4*vm.MaxConsole && st.Blocks*512 <= 2*vm.MaxConsole, fmt.Sprintf("%d of %d bytes are stored", st.Blocks*512, st.Size)
		})
	})

	t.Log("the trimmer ends with its guest")
	must(t, h.CutPower(t.Context(), spec.ID))
	eventually(t, func() (bool, any) {
		outputs, _ := filepath.Glob("/proc/[0-9]*/fd/1")
		return !slices.ContainsFunc(outputs, func(output string) bool { return sameFile(output, console) }), "a process still has the log"
	})
}
