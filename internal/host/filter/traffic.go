package filter

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Counter counts the bytes that a filter passes. It may be called from any goroutine.
type Counter interface {
	// Readings has one for each port, and a last one for each that has ended since the call before.
	Readings() ([]Reading, error)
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

// LastReadings keeps those of the ports that have ended, up to a bound in case nobody asks.
type LastReadings []Reading

// Add keeps one.
func (l *LastReadings) Add(r Reading) {
	const most = 4096
	if len(*l) < most {
		r.Last = true
		*l = append(*l, r)
	}
}
