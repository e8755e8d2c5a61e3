package qemu

import (
	"errors"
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
	switch judgeShare(own, r, g.offer != nil) {
	case noExcess:
		return ""
	case fatalExcess:
		return fmt.Sprintf("its QEMU took %d MiB beside the guest's memory, and is allowed %d", own, r.allowedMiB())
	case excessEndsMove:
		g.offer.Break(errors.New("its guest has more writes under way than can be copied; move it when it is less busy, or cold"))
	case toleratedExcess:
	}
	driver.Sacrifice(r.PID)
	return ""
}

// excess is how far a QEMU is past its allowance of memory.
type excess uint8

const (
	noExcess excess = iota
	toleratedExcess
	excessEndsMove
	fatalExcess
)

func (r *record) allowedMiB() int { return vm.OverheadMiB(int(r.Size.CPUs), int(r.Size.MemoryMB)) }

func judgeShare(ownMiB int, r *record, moving bool) excess {
	allowed, buffers := r.allowedMiB(), 0
	if r.Mirrored { // The mirror copies each write in flight, and the C library need not give that memory back.
		buffers = int(r.Size.MemoryMB)
	}
	switch {
	case moving && ownMiB > allowed+buffers:
		return excessEndsMove
	case ownMiB > 2*allowed+buffers:
		return fatalExcess
	case ownMiB > allowed:
		return toleratedExcess
	}
	return noExcess
}
