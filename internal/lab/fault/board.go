// Package fault makes connections, sockets and clocks misbehave as a workload's
// faults say. The driver posts the conditions of the whole fleet to each
// process, and every wrapper consults that posting, so overlapping faults add
// up and undoing one leaves the others in force.
package fault

import (
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// Loss is what a node loses while it is down. Each level includes Memory.
type Loss uint8

// The levels of loss.
const (
	Nothing    Loss = iota
	Memory          // a host's filter tables and running VMs
	RecentDisk      // all that it wrote since the first phase began
	WholeDisk
)

// Condition is the sum of the faults on one node. Its zero value is health.
type Condition struct {
	Down   bool
	Loses  Loss
	Frozen bool
	// Partitioned parts a host from the controllers, or a controller from its peers.
	Partitioned bool
	// Cut stops all of a host's control messages, those of other hosts too.
	Cut bool
	// Island, unless zero, confines the node to others with the same number.
	Island          int
	Delay, Scramble time.Duration
	// Rate is the speed of its clock, or zero for real time.
	Rate float64
}

// Conditions lists the nodes that are under a fault.
type Conditions struct {
	RTT time.Duration
	// PacketLoss is the share, from 0 to 1, of control packets lost on their way to or from a host.
	PacketLoss float64
	// ControllerAddrs are where the controllers serve hosts, by the controllers' indexes.
	ControllerAddrs []netip.AddrPort

	Hosts       map[record.Host]Condition
	Controllers map[int]Condition
	// Sockets names the owners of the UDP sockets of those Hosts.
	Sockets map[netip.AddrPort]record.Host
}

// A Path tells what the conditions do to traffic between two nodes, each way.
type Path func(*Conditions) (blocked bool, delay time.Duration)

func (c *Conditions) between(a, b Condition) (bool, time.Duration) {
	return a.Island != b.Island, c.RTT/2 + a.Delay + b.Delay
}

// HostToController is the path of an agent's connection. A frozen agent
// neither reads nor writes, which looks the same as a cut.
func HostToController(host record.Host, controller int) Path {
	return func(c *Conditions) (bool, time.Duration) {
		h := c.Hosts[host]
		blocked, delay := c.between(h, c.Controllers[controller])
		return blocked || h.Partitioned || h.Cut || h.Frozen, delay
	}
}

// ClientToController is the path of an API connection.
func ClientToController(controller int) Path {
	return func(c *Conditions) (bool, time.Duration) { return c.between(Condition{}, c.Controllers[controller]) }
}

// BetweenControllers is the path of a connection between two replicas.
func BetweenControllers(a, b int) Path {
	return func(c *Conditions) (bool, time.Duration) {
		blocked, delay := c.between(c.Controllers[a], c.Controllers[b])
		return blocked || c.Controllers[a].Partitioned || c.Controllers[b].Partitioned, delay
	}
}

// quiet reports whether no datagram needs a closer look.
func (c *Conditions) quiet() bool {
	return c.RTT == 0 && c.PacketLoss == 0 && len(c.Hosts) == 0 && len(c.Controllers) == 0
}

// Board holds the conditions in force in one process.
type Board struct{ current atomic.Pointer[posting] }

type posting struct {
	Conditions
	replaced chan struct{}
}

// NewBoard returns a board on which all is well.
func NewBoard() *Board {
	b := &Board{}
	b.current.Store(&posting{replaced: make(chan struct{})})
	return b
}

// Post replaces the conditions. The caller must not alter c's maps afterwards.
func (b *Board) Post(c Conditions) {
	close(b.current.Swap(&posting{c, make(chan struct{})}).replaced)
}

// Now returns the conditions in force.
func (b *Board) Now() *Conditions { return &b.current.Load().Conditions }

// Await returns nil once ok holds, or ctx's error.
func (b *Board) Await(ctx context.Context, ok func(*Conditions) bool) error {
	for {
		p := b.current.Load()
		if ok(&p.Conditions) {
			return ctx.Err()
		}
		select {
		case <-p.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (p Path) open(c *Conditions) bool {
	blocked, _ := p(c)
	return !blocked
}

func (p Path) clear(c *Conditions) bool {
	blocked, delay := p(c)
	return !blocked && delay == 0
}
