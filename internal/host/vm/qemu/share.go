package qemu

import (
	"fmt"

	"github.com/prometheus/procfs"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// holdToShare deals with a QEMU that has more memory than placement has counted for it, and returns a reason to end it, if there is one.
// Until it has taken its allowance twice over, it is only the first to go if the host runs out. So no spike ends a guest, and no neighbour pays for one.
func (g *guest) holdToShare() (reason string) {
	r := g.record.Load()
	process, err := procfs.NewProc(r.PID)
	if err != nil || r.Size.MemoryMB == 0 {
		return ""
	}
	status, err := process.NewStatus()
	if err != nil || uint32(status.UIDs[0]) != r.UID {
		return ""
	}
	own := int((status.RssAnon+status.VmSwap)>>20) - int(r.Size.MemoryMB)
	allowed := vm.OverheadMiB(int(r.Size.CPUs), int(r.Size.MemoryMB))
	switch {
	case own > 2*allowed:
		return fmt.Sprintf("its QEMU took %d MiB beside the guest's memory, and is allowed %d", own, allowed)
	case own > allowed:
		driver.Sacrifice(r.PID)
	}
	return ""
}
