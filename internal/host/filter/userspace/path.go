package userspace

import (
	"errors"
	"net/netip"
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// journey is one packet's way through the host. It is decided under the lock
// and carried out after it. With neither a reason nor a next hop, the
// packet is a fragment that waits for the rest.
type journey struct {
	flow.Passage
	// tunnel names the ends, also of a packet that stays on the host.
	tunnel  packet.Tunnel
	inbound bool
	// sender is nil unless a VM of this host sent the packet.
	sender *Port
	// masqueraded says that the packet came to the NAT address, where it can only answer.
	masqueraded bool

	dropped packet.Reason
	// next is where the packet goes, and back where a reset would.
	next, back hop
	// secret and mtu are the network's at the verdict.
	secret policy.Secret
	mtu    int
	// needsProof says that the packet, or its reset, is between two floating addresses.
	needsProof bool
}

// hop is a port, the uplink, or the one or two hosts of a VM.
type hop struct {
	port         *Port
	remote, twin policy.Endpoint
	uplink       bool
}

// vm is the VM of this host that the packet has reached.
func (j *journey) vm() id.VM {
	if j.inbound {
		return j.tunnel.To
	}
	return j.tunnel.From
}

// Send takes a packet from the VM.
func (p *Port) Send(b []byte) {
	c := p.core
	j := journey{sender: p, tunnel: packet.Tunnel{Tenant: p.room.Tenant, From: p.room.VM.VM}}
	if c.begin(&j, b, nil) {
		j.dropped = c.fromVM(&j, p)
	}
	c.finish(&j)
}

// Receive takes a datagram that another host sent to this one's tunnel.
func (c *Core) Receive(from netip.AddrPort, datagram []byte) {
	t, inner, err := packet.ParseTunnel(datagram)
	if err != nil {
		inner = datagram
	}
	j := journey{inbound: true, tunnel: packet.Tunnel{To: t.To, Reply: t.Reply}}
	sound := c.begin(&j, inner, err)
	if p := c.ports[t.To]; p != nil {
		j.tunnel.Tenant = p.room.Tenant
	}
	if sound {
		j.dropped = c.fromTunnel(&j, t, policy.AddrFrom(from.Addr()))
	}
	c.finish(&j)
}

// FromUplink takes a packet that reached the host untunnelled.
func (c *Core) FromUplink(b []byte) {
	j := journey{inbound: true}
	if c.begin(&j, b, nil) {
		j.dropped = c.fromOutside(&j)
	}
	c.finish(&j)
}

// begin takes the lock, and makes the checks that every packet gets. err is that of the packet's wrapping.
func (c *Core) begin(j *journey, b []byte, err error) bool {
	if err == nil {
		j.Packet, err = packet.Parse(b)
	}
	c.mu.Lock()
	switch now := c.cfg.Now(); {
	case errors.Is(err, packet.ErrNotIPv4):
		j.Bytes, j.dropped = b, packet.NotIPv4
	case err != nil:
		j.Bytes, j.dropped = b, packet.Malformed
	case !now.Before(c.until):
		j.dropped = packet.NoLease
	default:
		j.Policy, j.Now = &c.set, now.Sub(c.birth)
		j.secret, j.mtu = c.set.Fleet.Secrets.Send, c.set.Fleet.GuestMTU()
	}
	return j.dropped == 0
}

func (c *Core) fromVM(j *journey, p *Port) packet.Reason {
	if j.Src != p.room.VM.Addr {
		return packet.Spoofed
	}
	if r := c.checkPlaced(p); r != 0 {
		return r
	}
	to, host, second := c.locate(c.set.Table(p.room.Tenant), j.Dst)
	j.Peer, j.tunnel.To = policy.End{Addr: j.Dst, VM: to}, to
	whole, r := p.room.GatherSent(&j.Passage)
	if !whole {
		return r
	}
	j.back.port = p
	j.tunnel.Reply, r = p.room.Send(&j.Passage)
	switch {
	case r != 0:
		return r
	case to == 0:
		if c.cfg.NAT != nil && !j.tunnel.Reply && j.Floating == 0 {
			if !c.set.Fleet.MayMasquerade(c.cfg.NAT.Addr, j.Dst) {
				return packet.NoRoute
			}
			if j.Packet, r = c.cfg.NAT.Out(p.owner(), &j.Packet, j.Now); r != 0 {
				return r
			}
		}
		j.next.uplink = c.cfg.Uplink != nil
	case host == c.cfg.Host:
		j.inbound = true
		return c.toVM(j)
	default:
		j.next = c.toHosts(host, second)
	}
	if j.next == (hop{}) {
		return packet.NoRoute
	}
	return 0
}

func (c *Core) fromTunnel(j *journey, masked packet.Tunnel, sender policy.Addr) packet.Reason {
	if c.ports[masked.To] == nil {
		return packet.NotRunning
	}
	table := c.set.Table(j.tunnel.Tenant)
	if table == nil {
		return packet.Unbound
	}
	if masked.Relayed {
		return c.fromRelay(j, masked, sender)
	}
	from, host, second := c.locate(table, j.Src)
	back := c.toHosts(host, second)
	// Only the address is compared: VXLAN senders choose their source port freely.
	if from == 0 || sender == 0 || back.remote.Addr != sender && back.twin.Addr != sender {
		return packet.Unbound
	}
	if !c.set.Fleet.Secrets.Accepts(masked.Mask(j.tunnel.Tenant, from)) {
		return packet.Spoofed
	}
	j.tunnel.From, j.back = from, back
	return c.toVM(j)
}

func (c *Core) fromOutside(j *journey) packet.Reason {
	if c.cfg.NAT != nil && j.Dst == c.cfg.NAT.Addr {
		return c.fromNAT(j)
	}
	if !c.unwrap(&j.Packet) {
		return packet.Spoofed
	}
	// A deleted VM may still be plugged in with the address, but only one port is bound to it.
	for _, p := range c.ports {
		if c.answersTo(p, j.Dst) {
			return c.fromOutsideTo(j, p)
		}
	}
	return c.relay(j)
}

// answersTo reports whether the outside reaches a port at an address.
func (c *Core) answersTo(p *Port, a policy.Addr) bool {
	return c.checkPlaced(p) == 0 && isReachedAt(c.set.Table(p.room.Tenant), p.room.VM.Addr, a)
}

// isReachedAt reports whether an address leads from the outside to the VM that has own.
func isReachedAt(table *policy.Table, own, a policy.Addr) bool {
	return a == own && !table.InRange(own) || a != 0 && table.Floating(own) == a
}

func (c *Core) fromOutsideTo(j *journey, p *Port) packet.Reason {
	if j.Dst == p.room.Floating(&c.set) {
		j.Floating, j.Packet = j.Dst, j.WithDst(p.room.VM.Addr)
	}
	j.tunnel, j.back.uplink = packet.Tunnel{Tenant: p.room.Tenant, To: p.room.VM.VM}, c.cfg.Uplink != nil
	if c.set.Fleet.Forged(j.Src, j.Floating != 0) {
		return packet.Spoofed
	}
	return c.toVM(j)
}

func (c *Core) fromNAT(j *journey) packet.Reason {
	owner, translated, r := c.cfg.NAT.In(&j.Packet, j.Now)
	j.tunnel, j.masqueraded = packet.Tunnel{Tenant: owner.Tenant, To: owner.VM}, true
	if owner.VM == 0 || r != 0 {
		return r
	}
	j.Packet = translated
	return c.toVM(j)
}

// toVM is the last step of every packet for a VM of this host, wherever it came from.
func (c *Core) toVM(j *journey) packet.Reason {
	p := c.ports[j.tunnel.To]
	if p == nil {
		return packet.NotRunning
	}
	if p.room.Tenant != j.tunnel.Tenant || p.room.VM.Addr != j.Dst || c.checkPlaced(p) != 0 {
		return packet.Unbound
	}
	// A router's address may lie in a range, and its error passes only with a flow that has an end outside.
	if j.tunnel.From == 0 && c.set.Table(p.room.Tenant).InRange(j.Src) && (j.IsFragment() || !j.IsICMPError()) {
		return packet.Spoofed
	}
	j.Peer = policy.End{Addr: j.Src, VM: j.tunnel.From}
	whole, r := p.room.GatherReceived(&j.Passage)
	if !whole {
		return r
	}
	if j.masqueraded {
		r = p.room.ReceiveAnswer(&j.Passage)
	} else {
		r = p.room.Receive(&j.Passage, j.tunnel.Reply)
	}
	if r == 0 {
		j.next.port = p
	}
	return r
}

// checkPlaced refuses a port unless the whole window has its VM at its address on this host.
func (c *Core) checkPlaced(p *Port) packet.Reason {
	if c.ports[p.room.VM.VM] != p {
		return packet.NotRunning
	}
	if table := c.set.Table(p.room.Tenant); table != nil {
		if vm, host, _ := c.locate(table, p.room.VM.Addr); vm == p.room.VM.VM && host == c.cfg.Host {
			return 0
		}
	}
	return packet.Unbound
}

// finish gives up the lock, and sends the packet, or its reset, on its way.
func (c *Core) finish(j *journey) {
	c.mayFloat = c.mayFloat || j.Floating != 0
	j.needsProof = j.Floating != 0 && c.set.Fleet.NeedsProof(j.Floating, j.Peer.Addr)
	if j.dropped == 0 && j.next != (hop{}) {
		j.dropped = j.spend()
	}
	if j.dropped == 0 {
		c.mu.Unlock()
		c.forward(j)
		return
	}
	// The wall holds for counters too. A host that stands by gets a copy of every packet, whose loss is none of the VM's.
	if p := c.ports[j.vm()]; p != nil && p.room.Tenant == j.tunnel.Tenant && !c.standby[j.vm()] {
		p.count(j.inbound, j.dropped)
		p.refusals.Note(&j.Packet, j.dropped, j.inbound, j.tunnel.From, c.age())
	}
	c.mu.Unlock()
	if c.cfg.Observe != nil {
		c.cfg.Observe(Drop{Reason: j.dropped, Inbound: j.inbound, VM: j.vm(), Packet: j.Bytes})
	}
	if reset, ok := flow.Reset(&j.Packet, j.dropped); ok {
		j.Packet, j.next = packet.Packet{Header: reset, Bytes: reset.Append(nil, nil)}, j.back
		j.tunnel.From, j.tunnel.To, j.tunnel.Reply = j.tunnel.To, j.tunnel.From, true
		c.forward(j)
	}
}

func (c *Core) forward(j *journey) {
	switch {
	case j.next.port != nil:
		j.next.port.deliver(j.Bytes)
	case j.next.uplink && j.Floating != 0:
		c.sendFromFloating(j)
	case j.next.uplink:
		c.cfg.Uplink(j.Bytes)
	case j.next == hop{}:
	case len(j.Bytes) <= j.mtu || j.IsFragment(): // Only a relayed packet can be a fragment here.
		c.sendTunnelled(j, j.Bytes)
	default:
		for _, fragment := range j.Split(j.mtu) {
			c.sendTunnelled(j, fragment)
		}
	}
}

type datagramBuffer [packet.TunnelLen + packet.MaxMTU]byte

var datagramBuffers = sync.Pool{New: func() any { return new(datagramBuffer) }}

func (c *Core) sendTunnelled(j *journey, inner []byte) {
	buf := datagramBuffers.Get().(*datagramBuffer)
	for _, to := range [...]policy.Endpoint{j.next.remote, j.next.twin} {
		if to != (policy.Endpoint{}) {
			c.cfg.Send(to.IP(), j.tunnel.Masked(j.secret).Append(buf[:0], inner))
		}
	}
	datagramBuffers.Put(buf)
}
