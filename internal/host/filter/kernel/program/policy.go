package program

import (
	"math"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// forever is the most rounds that the kernel allows a loop, for those that their data ends.
const forever = 1 << 23

// A finding is a result of a search, which holds for as long as its update is the last. No update has the number zero.
type finding struct{ name, update, result uint64 }

const findingBits = 6

// findings are the few of one kind that a CPU keeps.
type findings [1 << findingBits]finding

// returnIfFound returns the named finding's result, if that is at its place. Otherwise the function must end with give.
func (p *program) returnIfFound(kept *findings, name *uint64, place any) (give func(result any)) {
	last := bpf.Element(p.Builder, kept[:], place)
	p.ReturnIf(all(eq(&last.name, name), eq(&last.update, &p.update)), &last.result)
	return func(result any) {
		p.Set(&last.name, name)
		p.Set(&last.update, &p.update)
		p.Set(&last.result, result)
		p.Return(result)
	}
}

// find gives the cell of a key's record as of the packet's update, or zero.
func (p *program) find(store, k any) *uint64 {
	return p.Call("find", func(params []*uint64) {
		store, k := params[0], params[1]
		hash, name := p.Var(mul(k, uint64(layout.HashFactor))), p.Var(or(shl(store, 64-layout.RefBits), k))
		give := p.returnIfFound(&p.foundCells, name, add(shr(hash, 64-findingBits), store))

		bits, found := p.Var(shr(store, layout.SlotBits)), p.Var(0)
		home := p.Var(shr(hash, sub(64, bits)))
		p.Repeat(forever, func(i *uint64) {
			p.If(eq(found, 0), func() {
				at := p.Var(and(add(home, i), sub(shl(1, bits), 1)))
				word := p.Var(bpf.Element(p.Builder, cellOf[layout.Cell](p, store, add(1, shr(at, 3)))[:], at))
				p.If(eq(word, 0), p.Break)
				p.If(ne(shr(word, layout.CellBits), k), p.Continue)
				p.Set(found, and(word, 1<<layout.CellBits-1))
				p.If(eq(found, 0), p.Break)
			})
			r := cellOf[layout.Record](p, store, found)
			p.If(le(&r.Update, &p.update), p.Break)
			p.Set(found, &r.Replaces)
			p.If(eq(found, 0), p.Break)
		})
		give(found)
	}, store, k)
}

// fact reads the first values of one of the fleet's facts, and then the update that wrote it.
func (p *program) fact(kind layout.Key, which any) [3]*uint64 {
	values, found := [3]*uint64{p.Var(0), p.Var(0), p.Var(0)}, p.find(&p.fleet, or(kind, which))
	p.If(ne(found, 0), func() {
		f := cellOf[layout.Fact](p, &p.fleet, found)
		p.Set(values[0], &f.Values[0])
		p.Set(values[1], &f.Values[1])
		p.Set(values[2], &f.Update)
	})
	return values
}

// secrets views the tunnel's secrets.
func (p *program) secrets() *policy.Secrets {
	found := p.find(&p.fleet, layout.SecretsKey)
	p.If(eq(found, 0), p.Abort)
	return bpf.As[policy.Secrets](&cellOf[layout.Fact](p, &p.fleet, found).Values[1])
}

// accepts is policy.Secrets.Accepts.
func (p *program) accepts(secret *uint64) bpf.Cond {
	s := p.secrets()
	return either(eq(secret, &s.Send), all(ne(secret, 0), either(eq(secret, &s.Others[0]), eq(secret, &s.Others[1]), eq(secret, &s.Others[2]))))
}

// openTenant finds the window of the port's tenant.
func (p *program) openTenant() *uint64 {
	return p.function("open_tenant", func() {
		p.Set(&p.tenant, &p.port.Tenant)
		window := p.fact(layout.TenantKey, &p.tenant)
		p.ReturnIf(eq(window[0], 0), packet.Unbound)
		p.Set(&p.store, window[0])
		p.Set(&p.floor, window[1])
		p.Set(&p.stamp, window[2])
	})
}

func (p *program) setOutside(e *end, addr any) {
	p.Set(&e.addr, addr)
	for _, field := range []any{&e.vm, &e.host, &e.second, &e.binding, &e.device} {
		p.Set(field, 0)
	}
}

// bind is policy.Table.Lookup.
func (p *program) bind(e *end, addr any) {
	p.setOutside(e, addr)
	found := p.find(&p.store, or(layout.BindingKey, addr))
	p.If(ne(found, 0), func() {
		b := cellOf[layout.Binding](p, &p.store, found)
		p.If(all(lt(&b.VM, layout.EndedFlag), le(&b.Since, &p.floor)), func() {
			p.Set(&e.vm, &b.VM)
			p.Set(&e.host, &b.Host)
			p.Set(&e.second, &b.Second)
			p.Set(&e.binding, found)
			p.If(ne(&e.second, 0), func() { p.orderHosts(e) })
		})
	})
}

// bars is policy.Fleet.Bars. A packet for the outside asks twice, and each answer takes three searches, so it is kept as a finding.
func (p *program) bars(addr, proto, port any) *uint64 {
	return p.Call("bars", func(params []*uint64) {
		addr, proto, port := params[0], params[1], params[2]
		name := p.Var(or(shl(addr, 32), shl(proto, 16), port))
		give := p.returnIfFound(&p.foundBars, name, shr(mul(name, uint64(layout.HashFactor)), 64-findingBits))
		giveIf := func(c bpf.Cond, reason packet.Reason) { p.If(c, func() { give(reason) }) }
		giveIf(p.inBlocks(layout.PoolsKey, addr), packet.Unbound)
		giveIf(either(p.inBlocks(layout.ReservedKey, addr), ne(p.fact(layout.TunnelAddrKey, addr)[0], 0)), packet.Reserved)
		p.If(eq(proto, packet.UDP), func() { giveIf(ne(p.fact(layout.TunnelPortKey, port)[0], 0), packet.Reserved) })
		giveIf(not(p.inBlocks(layout.ClosedKey, addr)), 0)
		p.If(all(eq(port, policy.DNSPort), either(eq(proto, packet.UDP), eq(proto, packet.TCP))), func() {
			giveIf(p.inBlocks(layout.ResolversKey, addr), 0)
		})
		give(packet.Closed)
	}, addr, proto, port)
}

func (p *program) inBlocks(tree layout.Key, addr any) bpf.Cond {
	q := &p.query
	p.Set(&q.addr, addr)
	p.Set(&q.lastAddr, addr)
	for _, field := range []any{&q.peer.groups[0], &q.service, &q.joined, &q.effort} {
		p.Set(field, 0)
	}
	p.Set(&q.reached, 1)
	p.Set(&q.limit, uint64(math.MaxUint64)) // A search that stopped early would say that nothing bars the address.
	root := p.find(&p.fleet, tree)
	p.If(eq(root, 0), p.Abort)
	p.search(&p.fleet, root)
	return eq(p.Var(&q.reached), 0)
}

// query asks a tree how far back from reached its rules allow a service with a peer, but no further than joined.
type query struct {
	// A rule must cover all the addresses from addr to lastAddr.
	addr, lastAddr  uint32
	service         uint32
	peer            form
	reached, joined id.Version
	effort, limit   uint64
	// entryKinds are the tenant's.
	entryKinds uint64
}

// search lowers the query's reached to the start of each rule of a tree that matches just before it.
func (p *program) search(store, root any) {
	p.Call("search", func(params []*uint64) {
		store, at, last, q := params[0], params[1], p.Var(0), &p.query
		p.ReturnIf(eq(at, 0), 0)
		visit := func(n *layout.Node) {
			p.SetIf(eq(last, 0), last, add(at, &n.Cells)) // It is the root.
			within := all(le(&q.service, &n.Services.Last), lt(&n.From, &q.reached), le(&q.reached, &n.To),
				either(all(le(&n.Addrs.First, &q.addr), le(&q.lastAddr, &n.Addrs.Last)), anyWithin(q.peer.groups[:layout.MostGroups], &n.Groups)))
			step := p.Var(&n.Cells)
			p.SetIf(all(lt(&q.addr, &n.Addrs.First), ne(&n.RestByAddr, 0)), step, &n.RestByAddr)
			p.If(lt(&q.service, &n.Services.First), func() { p.Set(step, &n.Rest) }, func() {
				p.If(within, func() {
					p.If(eq(&n.Cells, 1), func() { p.reachBack(n) })
					p.Set(step, 1)
				})
			})
			p.Set(at, add(at, step))
			p.Set(&q.effort, add(&q.effort, 1))
			p.If(either(ge(at, last), le(&q.reached, &q.joined), gt(&q.effort, &q.limit)), p.Break)
		}
		// A round and a lookup each cost more than a visit.
		p.Repeat(forever, func(*uint64) {
			first, cells := p.Var(at), p.sheetOf(store, at)
			for range 8 {
				visit(bpf.As[layout.Node](bpf.Element(p.Builder, cells[:], at)))
				p.If(ne(shr(xor(at, first), layout.SheetBits), 0), p.Continue)
			}
		})
	}, store, root)
}

// reachBack takes a rule that matches for as long as it has lived, and both ends have been in its groups.
func (p *program) reachBack(rule *layout.Node) {
	q, start := &p.query, p.Var(&rule.From)
	p.SetIf(lt(start, &q.joined), start, &q.joined)
	p.If(all(ne(&rule.Groups.Last, 0), lt(start, &q.peer.from)), func() {
		joined := p.Var(&q.peer.from)
		for i := len(policy.Tenures{}) - 1; i >= 0; i-- { // What follows the last group is stale, so the first match counts.
			p.SetIf(eq(&q.peer.groups[i], &rule.Groups.Last), joined, sub(&q.peer.from, &q.peer.tenures[i]))
		}
		p.SetIf(lt(start, joined), start, joined)
	})
	p.SetIf(lt(start, &q.reached), &q.reached, start)
}

func anyWithin(groups []id.Group, s *layout.Span) bpf.Cond {
	g, reaches := &groups[0], ge(&groups[0], &s.First)
	if len(groups) > 1 {
		reaches = either(reaches, anyWithin(groups[1:], s))
	}
	return all(ne(g, 0), le(g, &s.Last), reaches)
}
