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
	Down bool
	// Warned lets the node shut down in good order before it is down.
	Warned bool
	Loses  Loss
	Frozen bool
	// Partitioned parts a host from the controllers, or a controller from its peers.
	Partitioned bool
	// Cut stops all of a host's control messages, those of other hosts too.
	Cut bool
	// Island, unless zero, confines the node to others with the same number.
	Island int
	// Hears and Heard each leave one way across the island's edge open.
	Hears, Heard    bool
	Delay, Scramble time.Duration
	// Rate is the speed of its clock, or zero for real time.
	Rate float64
}

// Reaches tells whether islands let a packet pass from this node to another.
func (c Condition) Reaches(to Condition) bool {
	leaves, enters := c.Island == 0 || c.Heard, to.Island == 0 || to.Hears
	return c.Island == to.Island || leaves && enters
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

	// Zones is nil if it is as last posted. It is large, and does not change with faults.
	Zones *Zones
}

// Zones says where nodes stand. A node that it lacks is in none, and is near to all.
type Zones struct {
	RTT          time.Duration
	OfHost       map[record.Host]Zone
	OfSocket     map[netip.AddrPort]Zone
	OfController map[int]Zone
}

// Zone numbers a zone, from 1.
type Zone uint8

// An end is a node at one end of a path.
type end struct {
	Condition
	zone Zone
}

func (c *Conditions) host(h record.Host) end { return end{c.Hosts[h], c.Zones.OfHost[h]} }
func (c *Conditions) controller(i int) end   { return end{c.Controllers[i], c.Zones.OfController[i]} }

func (c *Conditions) socket(a netip.AddrPort) end {
	return end{c.Hosts[c.Sockets[a]], c.Zones.OfSocket[a]}
}

// A Path tells what the conditions do to traffic between two nodes, each way.
type Path func(*Conditions) (blocked bool, delay time.Duration)

// oneWay tells what happens to a packet.
func (c *Conditions) oneWay(from, to end) (blocked bool, delay time.Duration) {
	delay = c.RTT/2 + from.Delay + to.Delay
	if from.zone != to.zone && from.zone != 0 && to.zone != 0 {
		delay += c.Zones.RTT / 2
	}
	return !from.Reaches(to.Condition), delay
}

// between tells what happens to a stream, which needs both ways.
func (c *Conditions) between(a, b end) (bool, time.Duration) {
	there, delay := c.oneWay(a, b)
	back, _ := c.oneWay(b, a)
	return there || back, delay
}

// HostToController is the path of an agent's connection. A frozen agent
// neither reads nor writes, which looks the same as a cut.
func HostToController(host record.Host, controller int) Path {
	return func(c *Conditions) (bool, time.Duration) {
		h := c.host(host)
		blocked, delay := c.between(h, c.controller(controller))
		return blocked || h.Partitioned || h.Cut || h.Frozen, delay
	}
}

// ClientToController is the path of an API connection.
func ClientToController(controller int) Path {
	return func(c *Conditions) (bool, time.Duration) { return c.between(end{}, c.controller(controller)) }
}

// BetweenControllers is the path of a connection between two replicas.
func BetweenControllers(a, b int) Path {
	return func(c *Conditions) (bool, time.Duration) {
		blocked, delay := c.between(c.controller(a), c.controller(b))
		return blocked || c.Controllers[a].Partitioned || c.Controllers[b].Partitioned, delay
	}
}

// quiet reports whether no datagram needs a closer look.
func (c *Conditions) quiet() bool {
	return c.RTT == 0 && c.Zones.RTT == 0 && c.PacketLoss == 0 && len(c.Hosts) == 0 && len(c.Controllers) == 0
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
	b.current.Store(&posting{Conditions{Zones: &Zones{}}, make(chan struct{})})
	return b
}

// Post replaces the conditions. The caller must not alter c's maps afterwards.
func (b *Board) Post(c Conditions) {
	if c.Zones == nil {
		c.Zones = b.Now().Zones
	}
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
