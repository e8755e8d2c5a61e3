// Package userspace is a packet filter that needs no root. VMs plug into it
// through ports that carry bare IPv4 packets, so they have no link layer to
// forge, and it tunnels between hosts as VXLAN over a UDP socket.
//
// Package flow decides, and Core checks leases and bindings and carries the packets. It does no I/O, starts no goroutine and has no
// timer: state expires when it is next looked at. Serve adds the socket.
package userspace

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

// Config connects a Core to its surroundings. Send, Uplink and Observe are
// called with no lock held, so they may send packets themselves. They must not
// keep the bytes that they are given.
type Config struct {
	Host id.Host
	// Token must be random and not zero. A Core keeps it for good.
	Token id.Token
	// Now must count the time that the machine spends suspended, and never step.
	Now func() time.Time
	// Send carries a datagram to another host's Receive.
	Send func(to netip.AddrPort, datagram []byte)
	// Uplink takes allowed packets for addresses outside the pools. If it is nil they are dropped.
	Uplink func(packet []byte)
	// NAT masquerades the flows that VMs open to the outside. If it is nil, they keep the VMs' own addresses.
	NAT *nat.Table
	// Observe, unless it is nil, is told of every packet that is dropped.
	Observe func(Drop)
}

// Core is the filter of one host. It is safe for concurrent use.
type Core struct {
	cfg   Config
	birth time.Time

	wrapped wrappedStarts

	// mu is held from a packet's lease check to its verdict, and over a whole update.
	mu    sync.Mutex
	set   policy.Set
	memo  []byte
	until time.Time // the end of the lease
	ports map[id.VM]*Port
	// mayFloat is false while no port can have an attachment. Most hosts have none, and to visit every port was a tenth of an update's cost.
	mayFloat bool
	// standby has the VMs for which the host stands by.
	standby map[id.VM]bool
	// plugged counts the ports that it has had. Those that end are noted only once Readings has been called.
	plugged uint64
	ended   []filter.Reading
	isRead  bool

	portChanges filter.PortChanges
}

var (
	_ filter.Filter = (*Core)(nil)
	_ filter.Meter  = (*Core)(nil)
)

// Drop is a packet that was not passed on.
type Drop struct {
	Reason packet.Reason
	// Inbound says that the packet was on its way to VM. Otherwise VM sent it.
	Inbound bool
	VM      id.VM // zero if the packet names none
	// Packet is the IP packet, or the bytes in which none was found.
	Packet []byte
}

// NewCore returns a filter with no policy and no lease, which passes nothing.
func NewCore(cfg Config) *Core {
	return &Core{cfg: cfg, birth: cfg.Now(), ports: map[id.VM]*Port{}, standby: map[id.VM]bool{}, portChanges: make(filter.PortChanges, 1)}
}

// State implements filter.Filter.
func (c *Core) State() (filter.State, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return filter.State{
		Token: c.cfg.Token, Epoch: c.set.Epoch, Head: c.set.Head, Behind: slices.Clone(c.set.Behind), Memo: bytes.Clone(c.memo),
		Tenants: c.set.Tenants(), LeasedUntil: c.until, Expiry: c.set.Expiry(),
	}, nil
}

// Apply implements filter.Filter.
func (c *Core) Apply(u *policy.Update) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.mayFloat {
		c.endDetached(u)
	}
	return c.set.Apply(u)
}

// endDetached ends the flows of the floating addresses that an update takes from their VMs.
func (c *Core) endDetached(u *policy.Update) {
	var attachments []policy.Attachment
	for _, p := range c.ports {
		if a, ok := c.attachment(p); ok {
			attachments = append(attachments, a)
		}
	}
	for _, ended := range c.set.Detached(u, attachments) {
		for _, p := range c.ports {
			if a, _ := c.attachment(p); a == ended {
				p.room.Detach()
			}
		}
	}
	c.mayFloat = len(attachments)+len(c.standby) > 0
}

// Remember implements filter.Filter.
func (c *Core) Remember(memo []byte) error {
	if len(memo) > filter.MaxMemo {
		return fmt.Errorf("a memo of %d bytes is over the limit of %d", len(memo), filter.MaxMemo)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.memo = append(c.memo[:0], memo...)
	return nil
}

// Extend implements filter.Filter.
func (c *Core) Extend(until time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if until.After(c.until) {
		c.until = until
	}
	return nil
}

// EndLease implements filter.Filter.
func (c *Core) EndLease() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.until = time.Time{}
	return nil
}

// LeaseLeft is how much longer packets pass if nothing extends the lease. It is zero once they do not.
func (c *Core) LeaseLeft() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(0, c.until.Sub(c.cfg.Now()))
}
