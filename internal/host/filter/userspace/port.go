package userspace

import (
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Port is a VM's connection to the filter.
type Port struct {
	core    *Core
	deliver func(packet []byte)

	// Guarded by core.mu.
	room     flow.Room
	drops    *packet.Drops // nil until there is one
	refusals flow.RefusalLog

	bandwidth      flow.Bandwidth
	sent, received flow.Allowance
	// number tells it from the Core's other ports.
	number  uint64
	traffic vm.Traffic
}

// Plug connects a VM, in place of any earlier port of the same VM. It passes
// nothing until the policy binds the VM to its address on this host.
//
// deliver is called with no lock held, perhaps from several goroutines at once.
// It may call Send, must not keep the packet, and should not block.
func (c *Core) Plug(spec vm.Spec, deliver func(packet []byte)) *Port {
	p := &Port{core: c, deliver: deliver, bandwidth: spec.Limits.Bandwidth}
	p.room = flow.Room{Tenant: spec.Tenant, VM: policy.End{Addr: spec.Addr, VM: spec.ID}, Size: flow.RoomFor(spec.MemoryMB)}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.release(spec.ID)
	c.plugged++
	p.number = c.plugged
	c.ports[spec.ID] = p
	c.portChanges.Tell()
	return p
}

// Close unplugs the VM.
func (p *Port) Close() {
	c := p.core
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ports[p.room.VM.VM] == p {
		c.release(p.room.VM.VM)
		delete(c.standby, p.room.VM.VM)
	}
}

func (c *Core) release(v id.VM) {
	if p := c.ports[v]; p != nil && c.isRead {
		c.keepLastReading(p)
		c.portChanges.Tell()
	}
	delete(c.ports, v)
	if c.cfg.NAT != nil {
		c.cfg.NAT.Release(v, c.age())
	}
}

// Drops implements filter.Meter.
func (c *Core) Drops(v id.VM) (packet.Drops, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.ports[v]; p != nil && p.drops != nil {
		return *p.drops, nil
	}
	return packet.Drops{}, nil
}

func (p *Port) count(inbound bool, r packet.Reason) {
	if p.drops == nil {
		p.drops = new(packet.Drops)
	}
	if inbound {
		p.drops.To[r]++
	} else {
		p.drops.From[r]++
	}
}
