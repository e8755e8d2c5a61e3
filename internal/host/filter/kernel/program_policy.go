package kernel

import (
	"math"
	"time"

	"github.com/cilium/ebpf/asm"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// forever is the most rounds that the kernel allows a loop, for those that their data ends.
const forever = 1 << 23

// A finding is a result of find, which holds for as long as its update is the last. Each CPU keeps a few.
type finding struct{ name, update, cell uint64 }

const findingBits = 6

// find gives the cell of a key's record as of the packet's update, or zero.
func (p *program) find(store, k any) *uint64 {
	return p.Call("find", func(params []*uint64) {
		store, k := params[0], params[1]
		hash, name := p.Var(mul(k, uint64(hashFactor))), p.Var(or(shl(store, 64-refBits), k))
		last := bpf.Element(p.Builder, bpf.New[[1 << findingBits]finding](p.Builder)[:], add(shr(hash, 64-findingBits), store))
		p.ReturnIf(all(eq(&last.name, name), eq(&last.update, &p.update)), &last.cell)

		bits, found := p.Var(shr(store, slotBits)), p.Var(0)
		home := p.Var(shr(hash, sub(64, bits)))
		p.Repeat(forever, func(i *uint64) {
			p.If(eq(found, 0), func() {
				at := p.Var(and(add(home, i), sub(shl(1, bits), 1)))
				word := p.Var(bpf.Element(p.Builder, cellOf[cell](p, store, add(1, shr(at, 3)))[:], at))
				p.If(eq(word, 0), p.Break)
				p.If(ne(shr(word, cellBits), k), p.Continue)
				p.Set(found, and(word, 1<<cellBits-1))
				p.If(eq(found, 0), p.Break)
			})
			r := cellOf[record](p, store, found)
			p.If(le(&r.update, &p.update), p.Break)
			p.Set(found, &r.replaces)
			p.If(eq(found, 0), p.Break)
		})
		p.Set(&last.name, name)
		p.Set(&last.update, &p.update)
		p.Set(&last.cell, found)
		p.Return(found)
	}, store, k)
}

// fact reads the first values of one of the fleet's facts, and then the update that wrote it.
func (p *program) fact(kind key, which any) [3]*uint64 {
	values, found := [3]*uint64{p.Var(0), p.Var(0), p.Var(0)}, p.find(&p.fleet, or(kind, which))
	p.If(ne(found, 0), func() {
		f := cellOf[fact](p, &p.fleet, found)
		p.Set(values[0], &f.values[0])
		p.Set(values[1], &f.values[1])
		p.Set(values[2], &f.update)
	})
	return values
}

// openTenant finds the window of the port's tenant.
func (p *program) openTenant() *uint64 {
	return p.function("open_tenant", func() {
		p.Set(&p.tenant, &p.port.tenant)
		window := p.fact(tenantKey, &p.tenant)
		p.ReturnIf(eq(window[0], 0), packet.Unbound)
		p.Set(&p.store, window[0])
		p.Set(&p.floor, window[1])
		p.Set(&p.stamp, or(window[2], uint64(stampMark)))
	})
}

func (p *program) setOutside(e *end, addr any) {
	p.Set(&e.addr, addr)
	for _, field := range []any{&e.vm, &e.host, &e.binding, &e.device} {
		p.Set(field, 0)
	}
}

// bind is policy.Table.Lookup.
func (p *program) bind(e *end, addr any) {
	p.setOutside(e, addr)
	found := p.find(&p.store, or(bindingKey, addr))
	p.If(ne(found, 0), func() {
		b := cellOf[binding](p, &p.store, found)
		p.If(all(eq(&b.ended, 0), le(&b.since, &p.floor)), func() {
			p.Set(&e.vm, &b.vm)
			p.Set(&e.host, &b.host)
			p.Set(&e.binding, found)
		})
	})
}

// bars is policy.Fleet.Bars.
func (p *program) bars(addr, proto, port any) *uint64 {
	return p.Call("bars", func(params []*uint64) {
		addr, proto, port := params[0], params[1], params[2]
		p.ReturnIf(p.inBlocks(poolsKey, addr), packet.Unbound)
		p.ReturnIf(either(p.inBlocks(reservedKey, addr), ne(p.fact(tunnelAddrKey, addr)[0], 0)), packet.Reserved)
		p.If(eq(proto, packet.UDP), func() { p.ReturnIf(ne(p.fact(tunnelPortKey, port)[0], 0), packet.Reserved) })
	}, addr, proto, port)
}

func (p *program) inBlocks(tree key, addr any) bpf.Cond {
	q := &p.query
	p.Set(&q.addr, addr)
	for _, field := range []any{&q.groups[0], &q.service, &q.reached, &q.effort} {
		p.Set(field, 0)
	}
	p.Set(&q.until, 1)
	p.Set(&q.limit, uint64(math.MaxUint64)) // A search that stopped early would say that nothing bars the address.
	root := p.find(&p.fleet, tree)
	p.If(eq(root, 0), p.Abort)
	p.search(&p.fleet, root)
	return ne(p.Var(&q.reached), 0)
}

// groups are in order, and end at a zero.
type groups [32]id.Group

const mostGroups = len(binding{}.groups) + len(moreGroups{})

// query asks a tree how far beyond reached its rules allow a service with a peer.
type query struct {
	addr, service  uint32
	groups         groups
	reached, until id.Version
	effort, limit  uint64
}

// A verdict's effort is the nodes that it visits, at about 7 ns each. Rules can be built to defeat their index, and a flood of
// such verdicts would take the CPUs that carry other tenants' packets. So beyond freeEffort a VM gets about a tenth of one.
const (
	freeEffort = 1 << 12
	// maxEffort is more than a scan of all the rules that two VMs can have.
	maxEffort   = 1 << 16
	effortPrice = 64 * time.Nanosecond
	mostOwed    = 100 * time.Millisecond
)

// search raises the query's reached to the end of each rule of a tree that matches from there.
func (p *program) search(store, root any) {
	p.Call("search", func(params []*uint64) {
		store, at, last, q := params[0], params[1], p.Var(0), &p.query
		p.ReturnIf(eq(at, 0), 0)
		visit := func(n *node) {
			p.SetIf(eq(last, 0), last, add(at, &n.cells)) // It is the root.
			within := all(le(&q.service, &n.services.last), le(&n.from, &q.reached), lt(&q.reached, &n.to),
				either(all(le(&n.addrs.first, &q.addr), le(&q.addr, &n.addrs.last)), anyWithin(q.groups[:mostGroups], &n.groups)))
			step := p.Var(&n.cells)
			p.SetIf(all(lt(&q.addr, &n.addrs.first), ne(&n.restByAddr, 0)), step, &n.restByAddr)
			p.If(lt(&q.service, &n.services.first), func() { p.Set(step, &n.rest) }, func() {
				p.If(within, func() {
					p.SetIf(eq(&n.cells, 1), &q.reached, &n.to)
					p.Set(step, 1)
				})
			})
			p.Set(at, add(at, step))
			p.Set(&q.effort, add(&q.effort, 1))
			p.If(either(ge(at, last), ge(&q.reached, &q.until), gt(&q.effort, &q.limit)), p.Break)
		}
		// A round and a lookup each cost more than a visit.
		p.Repeat(forever, func(*uint64) {
			first, cells := p.Var(at), p.sheetOf(store, at)
			for range 8 {
				visit(as[node](bpf.Element(p.Builder, cells[:], at)))
				p.If(ne(shr(xor(at, first), sheetBits), 0), p.Continue)
			}
		})
	}, store, root)
}

func anyWithin(groups []id.Group, s *span) bpf.Cond {
	g, reaches := &groups[0], ge(&groups[0], &s.first)
	if len(groups) > 1 {
		reaches = either(reaches, anyWithin(groups[1:], s))
	}
	return all(ne(g, 0), le(g, &s.last), reaches)
}

// judgeWithinShare charges the room's VM for the verdict.
func (p *program) judgeWithinShare() *uint64 {
	q, paidAt := &p.query, &pageOf[roomHeader](p, &p.room, 0).paidAt
	p.Set(&q.limit, maxEffort)
	p.SetIf(gt(paidAt, add(&p.now, mostOwed)), &q.limit, freeEffort)
	verdict := p.judge()
	p.If(all(gt(&q.effort, freeEffort), eq(&q.limit, maxEffort)), func() {
		p.SetIf(lt(paidAt, &p.now), paidAt, &p.now)
		p.Atomic(asm.AddAtomic, paidAt, mul(sub(&q.effort, freeEffort), effortPrice))
	})
	p.SetIf(all(ne(verdict, 0), gt(&q.effort, &q.limit)), verdict, packet.FlowLimit)
	return verdict
}

// judge is policy.Table.Judge, for the flow.
func (p *program) judge() *uint64 {
	return p.function("judge", func() {
		q, from, to := &p.query, &p.flow.from, &p.flow.to
		fromGroups, toGroups := bpf.New[groups](p.Builder), bpf.New[groups](p.Builder)
		p.Set(&q.service, or(shl(&p.flow.proto, 16), &p.flow.service))
		p.Set(&q.effort, 0)
		// Memberships are constant within each stretch of the window, so there only the rules' lives matter.
		start, verdict := p.Var(&p.floor), p.Var(0)
		p.Loop(forever, func(*uint64) {
			p.Set(&q.until, id.Forever)
			p.groupsAt(start, from, fromGroups)
			p.groupsAt(start, to, toGroups)
			p.If(ne(&from.vm, 0), func() { p.ReturnIf(p.lacksRule(start, egressKey, fromGroups, to, toGroups), packet.NoEgressRule) })
			p.If(all(ne(&to.vm, 0), eq(verdict, 0)), func() {
				p.SetIf(p.lacksRule(start, ingressKey, toGroups, from, fromGroups), verdict, packet.NoIngressRule)
			})
			p.ReturnIf(eq(&q.until, id.Forever), verdict)
			p.Set(start, &q.until)
		})
		p.Return(packet.NoIngressRule)
	})
}

// groupsAt reads an end's groups at a version, and lowers the query's until to where they next change.
func (p *program) groupsAt(version any, e *end, into *groups) {
	q, form := &p.query, p.Var(&e.binding)
	p.Set(&into[0], 0)
	p.If(ne(form, 0), func() {
		p.Repeat(forever, func(*uint64) {
			p.Set(&q.effort, add(&q.effort, 1))
			b := cellOf[binding](p, &p.store, form)
			p.If(gt(&b.from, version), func() {
				p.SetIf(lt(&b.from, &q.until), &q.until, &b.from)
				p.Set(form, &b.older)
				p.If(eq(form, 0), p.Abort)
				p.ReturnIf(gt(&q.effort, &q.limit), packet.FlowLimit)
				p.Continue()
			})
			bpf.Copy(p.Builder, as[[len(b.groups)]id.Group](into), &b.groups)
			rest := &into[len(b.groups)]
			p.If(eq(&b.cells, 1), func() { p.Set(rest, 0) }, func() {
				bpf.Copy(p.Builder, as[moreGroups](rest), cellOf[moreGroups](p, &p.store, add(form, 1)))
			})
			p.Break()
		})
	})
}

// lacksRule holds if, at some version of the stretch, no rule of the groups matches the flow.
func (p *program) lacksRule(start any, rules key, own *groups, peer *end, peerGroups *groups) bpf.Cond {
	q := &p.query
	p.Set(&q.addr, &peer.addr)
	bpf.Copy(p.Builder, &q.groups, peerGroups)
	p.Set(&q.reached, start)
	p.Repeat(forever, func(*uint64) {
		before := p.Var(&q.reached)
		p.Loop(len(own), func(i *uint64) {
			group := p.Var(bpf.Element(p.Builder, own[:], i))
			p.If(either(eq(group, 0), ge(&q.reached, &q.until)), p.Break)
			p.search(&p.store, p.find(&p.store, or(rules, group))) // Within search, find would be one function too deep for Linux 6.1.
		})
		p.If(either(ge(&q.reached, &q.until), eq(&q.reached, before)), p.Break)
	})
	return lt(&q.reached, &q.until)
}
