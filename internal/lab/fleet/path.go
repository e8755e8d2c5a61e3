package fleet

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
	"github.com/palisade-cloud/palisade/internal/lab/fault"
)

// A dataPath is a host's filter, of either kind, from power-on to power-off.
type dataPath interface {
	// open gives an agent the filter, and what to call at that agent's end.
	open() (leasedFilter, func(), error)
	plug(spec vm.Spec, deliver func([]byte)) (port, error)
	leaseLeft() time.Duration
	// deadline takes a time on the agent's clock to the filter's.
	deadline(time.Time) time.Time
	// impose does what faults do to the tunnel.
	impose(*fault.Conditions) error
	close(plugged []port) error
}

type leasedFilter interface {
	filter.Filter
	LeaseLeft() time.Duration
}

type port interface {
	Send(packet []byte)
	Close()
}

type userspacePath struct {
	*userspace.Filter
	tunnel *fault.Socket
}

func newUserspacePath(h *packedHost, b *boot) (userspacePath, error) {
	tunnel, err := h.bind(&h.Tunnel)
	if err != nil {
		return userspacePath{}, err
	}
	return userspacePath{userspace.Serve(tunnel, userspace.Config{Host: h.enrolled.ID, Now: h.clock.Now, Observe: b.dropped, Uplink: b.left}), tunnel}, nil
}

func (u userspacePath) open() (leasedFilter, func(), error) { return u.Filter, func() {}, nil }
func (u userspacePath) leaseLeft() time.Duration            { return u.LeaseLeft() }
func (u userspacePath) deadline(t time.Time) time.Time      { return t }
func (u userspacePath) impose(*fault.Conditions) error      { return nil } // Its socket follows the board.
func (u userspacePath) close([]port) error                  { return u.Close() }

func (u userspacePath) plug(spec vm.Spec, deliver func([]byte)) (port, error) {
	return u.Plug(spec, deliver), nil
}
