package filter

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Counter counts the bytes that a filter passes. It may be called from any goroutine.
type Counter interface {
	// Readings has one for each port. That of a port which has ended is Last. It is repeated until
	// it has been Saved, and then for as long as the next agent could still find it.
	Readings() ([]Reading, error)
	// Saved says that the last reading of a port is on disk.
	Saved(port uint64)
	// PortsChanged is ready after a port has begun or ended. It is for one receiver.
	PortsChanged() <-chan struct{}
}

// PortChanges is the channel of a Counter's PortsChanged. It must have room for one value.
type PortChanges chan struct{}

// Tell never blocks.
func (c PortChanges) Tell() {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Reading is all that one port has passed.
type Reading struct {
	// Port is random. A VM that is plugged in again has another.
	Port    uint64
	Tenant  id.Tenant
	VM      id.VM
	Traffic vm.Traffic
	Last    bool
}

// MaxLastReadings bounds those that a Counter keeps, in case nobody saves them.
const MaxLastReadings = 4096
