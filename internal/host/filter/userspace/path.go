package userspace

import (
	"errors"
	"net/netip"
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// journey is one packet's way through the host. It is decided under the lock
// and carried out after it. With neither a refusal nor a destination, the
// packet is a fragment that waits for the rest.
type journey struct {
	packet.Packet
	now     instant
	inbound bool
	vm      id.VM

	refusal
	// At most one destination is set.
	port   *Port
	remote policy.Endpoint
	uplink bool

	tunnel packet.Tunnel
}

// Send takes a packet from the VM.
func (p *Port) Send(b []byte) {
	c := p.core
	j := journey{vm: p.end.VM}
	c.mu.Lock()
	if c.begin(&j, b) {
		j.refusal = c.fromVM(&j, p)
	}
	c.mu.Unlock()
	c.finish(&j)
}

// Receive takes a datagram that another host sent to this one's tunnel.
func (c *Core) Receive(from netip.AddrPort, datagram []byte) {
	t, inner, err := packet.ParseTunnel(datagram)
	j := journey{inbound: true, vm: t.To, tunnel: t}
	if err != nil {
		j.Bytes, j.refusal = datagram, unreadable(err)
		c.finish(&j)
		return
	}
	c.mu.Lock()
	if c.begin(&j, inner) {
		j.refusal = c.fromTunnel(&j, policy.AddrFrom(from.Addr()))
	}
	c.mu.Unlock()
	c.finish(&j)
}

// FromUplink takes a packet that reached the host untunnelled.
func (c *Core) FromUplink(b []byte) {
	j := journey{inbound: true}
	c.mu.Lock()
	if c.begin(&j, b) {
		j.refusal = c.fromOutside(&j)
	}
	c.mu.Unlock()
	c.finish(&j)
}

// begin makes the checks that every packet gets.
func (c *Core) begin(j *journey, b []byte) bool {
	var err error
	if j.Packet, err = packet.Parse(b); err != nil {
		j.Bytes, j.refusal = b, unreadable(err)
	} else if j.now = c.now(); j.now >= c.deadline {
		j.reason = NoLease
	}
	return !j.refused()
}

func unreadable(err error) refusal {
	if errors.Is(err, packet.ErrNotIPv4) {
		return refusal{reason: NotIPv4}
	}
	return refusal{reason: Malformed}
}

func (c *Core) fromVM(j *journey, p *Port) refusal {
	if j.Src != p.end.Addr {
		return refusal{reason: Spoofed}
	}
	if r := c.checkPlaced(p); r.refused() {
		return r
	}
	vm, host := c.set.Table(p.tenant).Lookup(j.Dst)
	peer := policy.End{Addr: j.Dst, VM: vm}
	if whole, r := p.partsOut.complete(j, peer); !whole {
		return r
	}
	role, r := c.judgeSent(j, p, peer)
	if r.refused() {
		return r
	}
	j.tunnel = packet.Tunnel{Tenant: p.tenant, From: p.end.VM, To: vm, Role: role}
	switch {
	case vm == 0:
		j.uplink = c.cfg.Uplink != nil && j.Dst.IP().IsGlobalUnicast()
	case host == c.cfg.Host:
		j.inbound, j.vm = true, vm
		return c.toVM(j)
	default:
		j.remote, _ = c.set.Fleet.Tunnel(host)
	}
	if !j.uplink && j.remote == (policy.Endpoint{}) {
		return refusal{reason: NoRoute}
	}
	return refusal{}
}

func (c *Core) fromTunnel(j *journey, sender policy.Addr) refusal {
	table := c.set.Table(j.tunnel.Tenant)
	if table == nil {
		return refusalOf(policy.UnknownTenant)
	}
	vm, host := table.Lookup(j.Src)
	if vm == 0 || vm != j.tunnel.From {
		return refusalOf(policy.Unbound)
	}
	// Only the address is compared: VXLAN senders choose their source port freely.
	if e, ok := c.set.Fleet.Tunnel(host); !ok || e.Addr != sender {
		return refusal{reason: WrongHost}
	}
	return c.toVM(j)
}

func (c *Core) fromOutside(j *journey) refusal {
	if c.set.Fleet.InPool(j.Src) {
		return refusal{reason: Spoofed}
	}
	// A deleted VM may still be plugged in with the address, but only one port is bound to it.
	for _, p := range c.ports {
		if p.end.Addr == j.Dst && !c.checkPlaced(p).refused() {
			j.vm, j.tunnel = p.end.VM, packet.Tunnel{Tenant: p.tenant, To: p.end.VM}
			return c.toVM(j)
		}
	}
	return refusalOf(policy.Unbound)
}

// toVM is the last step of every packet for a VM of this host, wherever it came from.
func (c *Core) toVM(j *journey) refusal {
	p := c.ports[j.tunnel.To]
	switch {
	case p == nil:
		return refusal{reason: NotRunning}
	case p.tenant != j.tunnel.Tenant:
		return refusal{reason: WrongTenant}
	case p.end.Addr != j.Dst:
		return refusalOf(policy.Unbound)
	}
	if r := c.checkPlaced(p); r.refused() {
		return r
	}
	peer := policy.End{Addr: j.Src, VM: j.tunnel.From}
	if whole, r := p.partsIn.complete(j, peer); !whole {
		return r
	}
	r := c.judgeReceived(j, p, peer)
	if !r.refused() {
		j.port = p
	}
	return r
}

// checkPlaced refuses a port unless the whole window has its VM at its address on this host.
func (c *Core) checkPlaced(p *Port) refusal {
	if c.ports[p.end.VM] != p {
		return refusal{reason: NotRunning}
	}
	table := c.set.Table(p.tenant)
	if table == nil {
		return refusalOf(policy.UnknownTenant)
	}
	switch vm, host := table.Lookup(p.end.Addr); {
	case vm != p.end.VM:
		return refusalOf(policy.Unbound)
	case host != c.cfg.Host:
		return refusal{reason: WrongHost}
	}
	return refusal{}
}

func (c *Core) finish(j *journey) {
	switch {
	case j.refused():
		if c.cfg.Observe != nil {
			c.cfg.Observe(Drop{Reason: j.reason, Verdict: j.verdict, Inbound: j.inbound, VM: j.vm, Packet: j.Bytes})
		}
	case j.port != nil:
		j.port.deliver(j.Bytes)
	case j.uplink:
		c.cfg.Uplink(j.Bytes)
	case j.remote == policy.Endpoint{}:
	case len(j.Bytes) <= packet.MTU:
		c.sendTunnelled(j, j.Bytes)
	default:
		for _, fragment := range j.Split(packet.MTU) {
			c.sendTunnelled(j, fragment)
		}
	}
}

type datagramBuffer [packet.TunnelLen + packet.MTU]byte

var datagramBuffers = sync.Pool{New: func() any { return new(datagramBuffer) }}

func (c *Core) sendTunnelled(j *journey, inner []byte) {
	buf := datagramBuffers.Get().(*datagramBuffer)
	c.cfg.Send(j.remote.IP(), j.tunnel.Append(buf[:0], inner))
	datagramBuffers.Put(buf)
}
