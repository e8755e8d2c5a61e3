package userspace

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Port is a VM's connection to the filter. All that the filter remembers of
// the VM's traffic lives here, so the next owner of its address inherits none
// of it, and no VM can use up another's share.
type Port struct {
	core    *Core
	tenant  id.Tenant
	end     policy.End
	deliver func(packet []byte)

	// Guarded by core.mu.
	flows             tracker
	partsIn, partsOut reassembler
}

// Plug connects a VM, in place of any earlier port of the same VM. It passes
// nothing until the policy binds addr to the VM on this host.
//
// deliver is called with no lock held, perhaps from several goroutines at once.
// It may call Send, must not keep the packet, and should not block.
func (c *Core) Plug(tenant id.Tenant, vm id.VM, addr policy.Addr, deliver func(packet []byte)) *Port {
	p := &Port{core: c, tenant: tenant, end: policy.End{Addr: addr, VM: vm}, deliver: deliver}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ports[vm] = p
	return p
}

// Close unplugs the VM.
func (p *Port) Close() {
	c := p.core
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ports[p.end.VM] == p {
		delete(c.ports, p.end.VM)
	}
}
