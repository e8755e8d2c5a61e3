package filter

import (
	"errors"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Mover is a filter's part in a live move. It may be called at any time, from any goroutine.
type Mover interface {
	// StandBy says whether the guest of a VM with two hosts is not running here. That holds until the VM's port is closed, and may be
	// said before it has one. A host that stands by makes no record and no reset, and relays packets from the outside to the other.
	StandBy(vm id.VM, standsBy bool) error
	// ExportFlows reads a VM's records and answers. They are whole only while the host stands by.
	ExportFlows(id.VM) (flow.Cargo, error)
	// ImportFlows replaces those of a VM for which the host stands by.
	ImportFlows(id.VM, flow.Cargo) error
}

// ErrDark is the answer to ImportFlows on a host with no lease. A guest that moved there would lose its network.
var ErrDark = errors.New("the host holds no lease")
