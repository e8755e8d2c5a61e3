package program

import (
	"github.com/cilium/ebpf/asm"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// A peer may go on sending to a flow that has ended, so its port rests, and no other tenant may take it.
// A port of the tenant's own rests towards all peers, which takes no memory. Any other rests towards the one, in an entry that its tenant is charged for.

// rest gives one unless it fails, and then the mapping must stay. The caller has the port's lock.
func (g *gateProgram) rest(k *layout.MappingKey, m *layout.Mapping) *uint64 {
	done, isOwn := g.Var(0), g.Var(0)
	g.ifShare(&m.Tenant, func(s *layout.PortShare) {
		for i := range s.Blocks {
			g.SetIf(eq(&s.Blocks[i], and(&k.Port, 1<<16-layout.BlockSize)), isOwn, 1)
		}
	})
	g.ifPrivate(k, func(r *layout.PortRest) {
		g.If(all(ne(isOwn, 0), not(g.restsForAnother(r, &m.Tenant))), func() {
			g.Set(&r.Tenant, &m.Tenant)
			g.Set(&r.Seen, shr(&g.now, layout.TickShift))
			g.Set(done, 1)
		})
	})
	g.If(eq(done, 0), func() {
		ended := bpf.New[layout.Mapping](g.Builder)
		bpf.Copy(g.Builder, ended, m)
		g.Set(&ended.VM, 0)
		g.Set(&ended.Answered, 0)
		g.Set(&ended.Seen, shr(&g.now, layout.TickShift))
		g.endRest(k)
		g.If(eq(g.Put(g.nat.Resting, k, ended), 0), func() {
			g.charge(&ended.Tenant, 1)
			g.Set(done, 1)
		})
	})
	return done
}

// endRest removes a port's entry, if it has one. The caller has the port's lock.
func (g *gateProgram) endRest(k *layout.MappingKey) {
	bpf.IfFound(g.Builder, g.nat.Resting, k, func(m *layout.Mapping) {
		g.charge(&m.Tenant, ^uint64(0))
		g.Delete(g.nat.Resting, k)
	})
}

// prolongRest is for a packet that has come to the key's port, and found no mapping.
func (g *gateProgram) prolongRest() {
	rests := g.Var(0)
	bpf.IfFound(g.Builder, g.nat.Resting, &g.key, func(m *layout.Mapping) {
		g.Set(&m.Seen, shr(&g.now, layout.TickShift))
		g.Set(rests, 1)
	})
	mayBeForgotten := either(g.addressIsClosed(), all(g.sharedPortsRest(), within(nat.Shared, &g.key.Port)))
	g.If(all(eq(rests, 0), mayBeForgotten, lt(&g.settings().Strays, layout.MaxStrays)), func() {
		unowned := bpf.New[layout.Mapping](g.Builder)
		g.Set(&unowned.Seen, shr(&g.now, layout.TickShift))
		g.Atomic(asm.AddAtomic, &g.settings().Strays, 1)
		g.Put(g.nat.Resting, &g.key, unowned)
	})
	g.ifPrivate(&g.key, func(r *layout.PortRest) { g.SetIf(g.restsForAnother(r, 0), &r.Seen, shr(&g.now, layout.TickShift)) })
}

func (g *gateProgram) sharedPortsRest() bpf.Cond { return lt(&g.now, &g.settings().SharedOpenAt) }

func (g *gateProgram) restsForAnother(r *layout.PortRest, tenant any) bpf.Cond {
	return all(ne(&r.Tenant, 0), ne(&r.Tenant, tenant), lt(g.since(&r.Seen), Lag+layout.RestTicks))
}

func (g *gateProgram) ifPrivate(k *layout.MappingKey, then func(*layout.PortRest)) {
	g.If(within(nat.Private, &k.Port), func() {
		bpf.IfFound(g.Builder, g.nat.Private, g.Var(0), func(all *layout.PortRests) { then(bpf.Element(g.Builder, all[:], &k.Port)) })
	})
}

// hasAllowance holds if the flow's tenant may take one more port that would need an entry.
func (g *gateProgram) hasAllowance() bpf.Cond {
	const bias = 1 << 30 // A mapping that outlived its tenant's account can leave the next below zero.
	allowance, within := g.Var(0), g.Var(0)
	g.ifShare(&g.own.Tenant, func(s *layout.PortShare) { g.Set(allowance, &s.Allowance) })
	bpf.IfFound(g.Builder, g.nat.Charges, g.keyOf(&g.own.Tenant), func(n *uint64) { g.SetIf(lt(add(n, bias), add(allowance, bias)), within, 1) })
	return all(ne(within, 0), not(g.sharedPortsRest()))
}

func (g *gateProgram) charge(tenant, entries any) {
	bpf.IfFound(g.Builder, g.nat.Charges, g.keyOf(tenant), func(n *uint64) { g.Atomic(asm.AddAtomic, n, entries) })
}

func (g *gateProgram) ifShare(tenant any, then func(*layout.PortShare)) {
	bpf.IfFound(g.Builder, g.nat.Shares, g.keyOf(tenant), then)
}

func (g *gateProgram) keyOf(tenant any) *layout.TenantRef {
	k := bpf.New[layout.TenantRef](g.Builder)
	g.Set(&k.Bits, layout.TenantRefBits)
	g.Set(&k.Tenant, tenant)
	return k
}
