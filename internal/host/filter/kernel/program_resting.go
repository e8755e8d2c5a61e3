package kernel

import (
	"github.com/cilium/ebpf/asm"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// A peer may go on sending to a flow that has ended, so its port rests, and no other tenant may take it.
// A port of the tenant's own rests towards all peers, which takes no memory. Any other rests towards the one, in an entry that its tenant is charged for.

// rest gives one unless it fails, and then the mapping must stay. The caller has the port's lock.
func (g *gateProgram) rest(k *mappingKey, m *mapping) *uint64 {
	done, isOwn := g.Var(0), g.Var(0)
	g.ifShare(&m.tenant, func(s *portShare) {
		for i := range s.blocks {
			g.SetIf(eq(&s.blocks[i], and(&k.port, 1<<16-blockSize)), isOwn, 1)
		}
	})
	g.ifPrivate(k, func(r *portRest) {
		g.If(all(ne(isOwn, 0), not(g.restsForAnother(r, &m.tenant))), func() {
			g.Set(&r.tenant, &m.tenant)
			g.Set(&r.seen, shr(&g.now, tickShift))
			g.Set(done, 1)
		})
	})
	g.If(eq(done, 0), func() {
		ended := bpf.New[mapping](g.Builder)
		bpf.Copy(g.Builder, ended, m)
		g.Set(&ended.vm, 0)
		g.Set(&ended.answered, 0)
		g.Set(&ended.seen, shr(&g.now, tickShift))
		g.endRest(k)
		g.If(eq(g.Put(g.nat.Resting, k, ended), 0), func() {
			g.charge(&ended.tenant, 1)
			g.Set(done, 1)
		})
	})
	return done
}

// endRest removes a port's entry, if it has one. The caller has the port's lock.
func (g *gateProgram) endRest(k *mappingKey) {
	bpf.IfFound(g.Builder, g.nat.Resting, k, func(m *mapping) {
		g.charge(&m.tenant, ^uint64(0))
		g.Delete(g.nat.Resting, k)
	})
}

// prolongRest is for a packet that has come to the key's port, and found no mapping.
func (g *gateProgram) prolongRest() {
	bpf.IfFound(g.Builder, g.nat.Resting, &g.key, func(m *mapping) { g.Set(&m.seen, shr(&g.now, tickShift)) })
	g.ifPrivate(&g.key, func(r *portRest) { g.SetIf(g.restsForAnother(r, 0), &r.seen, shr(&g.now, tickShift)) })
}

func (g *gateProgram) restsForAnother(r *portRest, tenant any) bpf.Cond {
	return all(ne(&r.tenant, 0), ne(&r.tenant, tenant), lt(g.since(&r.seen), lag+restTicks))
}

func (g *gateProgram) ifPrivate(k *mappingKey, then func(*portRest)) {
	g.If(within(nat.Private, &k.port), func() {
		bpf.IfFound(g.Builder, g.nat.Private, g.Var(0), func(all *portRests) { then(bpf.Element(g.Builder, all[:], &k.port)) })
	})
}

// hasAllowance holds if the flow's tenant may take one more port that would need an entry.
func (g *gateProgram) hasAllowance() bpf.Cond {
	const bias = 1 << 30 // A mapping that outlived its tenant's account can leave the next below zero.
	allowance, within := g.Var(0), g.Var(0)
	g.ifShare(&g.own.tenant, func(s *portShare) { g.Set(allowance, &s.allowance) })
	bpf.IfFound(g.Builder, g.nat.Charges, g.keyOf(&g.own.tenant), func(n *uint64) { g.SetIf(lt(add(n, bias), add(allowance, bias)), within, 1) })
	return ne(within, 0)
}

func (g *gateProgram) charge(tenant, entries any) {
	bpf.IfFound(g.Builder, g.nat.Charges, g.keyOf(tenant), func(n *uint64) { g.Atomic(asm.AddAtomic, n, entries) })
}

func (g *gateProgram) ifShare(tenant any, then func(*portShare)) {
	bpf.IfFound(g.Builder, g.nat.Shares, g.keyOf(tenant), then)
}

func (g *gateProgram) keyOf(tenant any) *tenantRef {
	k := bpf.New[tenantRef](g.Builder)
	g.Set(&k.bits, tenantRefBits)
	g.Set(&k.tenant, tenant)
	return k
}
