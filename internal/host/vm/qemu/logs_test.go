package qemu

import (
	"syscall"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Only the agent trims the log, to which QEMU appends by itself.
func TestKnownAConsoleOutgrowsItsRoomWhileNoAgentRuns(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x72, image, "yes the guest has much to say")
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "much to say")
	console, outgrown := h.disk(spec).Path(consoleFile), false
	h.restartAround(func() {
		for end := time.Now().Add(time.Minute); !outgrown && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			var st syscall.Stat_t
			must(t, syscall.Stat(console, &st))
			outgrown = st.Blocks*512 > 4*vm.MaxConsole
		}
	})
	known.Issue(t, outgrown)
}
