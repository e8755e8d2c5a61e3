package program

import (
	"sync"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// This file has the way between a VM and its host's resolver, which takes a lease and a binding, and no rule.

// QueryRate is how many packets a VM may send there in a second. It may send those of queryBurst at once.
const QueryRate, queryBurst = 1000, time.Second

func (p *program) isWholeDNS(port *bpf.BE16) bpf.Cond {
	return all(either(p.is(packet.UDP), p.is(packet.TCP)), not(p.isFragment()), eq(port, policy.DNSPort))
}

func (p *program) isQuery() bpf.Cond {
	return all(eq(&p.to.addr, gateway), eq(&p.inbound, 0), either(p.isWholeDNS(&p.dstPort), p.isWholeCall(&p.dstPort)))
}

// alias is layout.Alias.
func (p *program) alias(slot *uint64) *uint64 {
	ids := bpf.Lookup[layout.Shared](p.Builder, p.maps.State, p.Abort, 0).RoomIDs[:]
	return p.Var(or(layout.AliasBase, shl(and(bpf.Element(p.Builder, ids, slot), layout.AliasIDMask), layout.AliasSlotBits), slot))
}

// toResolver gives the verdict on a query. The limit is here, so that one VM's flood cannot fill the socket that all share.
func (p *program) toResolver() *uint64 {
	return p.function("to_resolver", func() {
		p.If(p.overspends(&pageOf[layout.RoomHeader](p, &p.room, 0).QueriedUntil, queryBurst, time.Second/QueryRate), func() {
			p.count(packet.QueryLimit)
			p.Return(bpf.Drop)
		})
		p.translate(&p.ip.src, &bpf.As[icmpError](&p.transport).ip.dst, p.alias(&p.room))
		p.setMACsToVM(&p.eth.from, &p.eth.to, &p.port.VM)
		p.write(0, &p.eth, EthLen)
		p.Return(p.send(layout.NamesDevice))
	})
}

// muting is a roomRef, and a time.
type muting struct {
	VM                 id.VM
	Slot, Microseconds uint32
}

// assembleMute spends all that a VM may send to the resolver, and counts the query that the agent has refused.
func assembleMute(scratch *ebpf.Map, m *layout.Maps, nat *layout.NATMaps) asm.Instructions {
	return assembleSweep(scratch, m, nat, func(g *gateProgram) {
		r := argument[muting](g.program)
		header := pageOf[layout.RoomHeader](g.program, &r.Slot, 0)
		g.If(eq(&header.VM, &r.VM), func() {
			g.Set(&header.QueriedUntil, add(mul(&r.Microseconds, time.Microsecond), &g.now, queryBurst))
			g.Set(&g.room, &r.Slot)
			g.count(packet.QueryLimit)
		})
	})
}

// fromResolver gives the verdict on an answer.
func (p *program) fromResolver() *uint64 {
	reason := p.function("find_asker", func() {
		p.Set(&p.inbound, 1)
		p.must(p.parse())
		slot := p.Var(and(&p.ip.dst, layout.MaxRooms-1))
		// The header is read first: if the alias still fits after that, no other room has had the slot meanwhile.
		asker := p.Var(&pageOf[layout.RoomHeader](p, slot, 0).VM)
		p.ReturnIf(either(not(either(p.isWholeDNS(&p.srcPort), p.isWholeCall(&p.srcPort))), ne(p.alias(slot), &p.ip.dst)), packet.Unbound)
		p.must(p.enter(asker))
		p.must(p.openTenant())
		p.bindOwn(&p.to)
		p.If(eq(&p.srcPort, policy.ServicePort), func() { p.must(p.judgeCall(&p.to)) })
		p.translate(&p.ip.dst, &bpf.As[icmpError](&p.transport).ip.src, &p.to.addr)
		p.setMACsToVM(&p.eth.to, &p.eth.from, &p.to.vm)
		p.write(0, &p.eth, EthLen)
	})
	p.ReturnIf(ne(reason, 0), bpf.Drop)
	return p.send(&p.to.device)
}

// lookup is a flow that the resolver would open for a VM.
type lookup struct {
	VM       id.VM
	Resolver policy.Addr
	Proto    uint32
	Name     covering
}

// A Referee gives the agent the verdict that a VM's own packet would get.
type Referee struct {
	mu      sync.Mutex // as in a Sweeper
	program *bpf.Loaded
}

// verdictBase is added to a referee's reason, so that a run which is cut short passes for none.
const verdictBase = 1 << 8

// LoadReferee loads the program for a set of maps.
func LoadReferee(r *bpf.Resources, maps *layout.Maps) (*Referee, error) {
	scratch, err := ebpf.NewMap(bpf.ArraySpec[[bpf.ScratchSize]byte]("referee_scratch", 0))
	if err != nil {
		return nil, err
	}
	defer scratch.Close()
	loaded, err := r.Load("palisade_refer", bpf.OwnLicence, bpf.Program(scratch, func(b *bpf.Builder) {
		p := newProgram(b, maps)
		p.asked = bpf.Persistent[covering](b)
		p.begin()
		reason := p.judgeQuery()
		p.If(ne(reason, 0), func() { p.count(reason) })
		p.Return(add(verdictBase, reason))
	}))
	return &Referee{program: loaded}, err
}

func (p *program) judgeQuery() *uint64 {
	return p.function("judge_query", func() {
		q, f := argument[lookup](p), &p.flow
		bpf.Copy(p.Builder, p.asked, &q.Name)
		p.must(p.enter(&q.VM))
		p.ReturnIf(ge(&p.now, &p.host.Lease), packet.NoLease)
		p.must(p.openTenant())
		p.bindOwn(&f.from)
		p.setOutside(&f.to, &q.Resolver)
		p.Set(&f.proto, &q.Proto)
		p.Set(&f.service, policy.DNSPort)
		p.Set(&f.control, 0)
		p.must(p.bars(&f.to.addr, &f.proto, &f.service))
		p.Set(&f.masqueraded, 0)
		p.If(p.inRange(&f.to.addr), func() { p.Set(&f.masqueraded, 1) }) // No rule for a network or a list is then about the resolver.
		p.Return(p.judgeWithinShare())
	})
}

// Judge gives zero, or the reason to refuse.
func (r *Referee) Judge(vm id.VM, resolver policy.Addr, proto policy.Proto, name domain.Name) packet.Reason {
	q := lookup{VM: vm, Resolver: resolver, Proto: uint32(proto)}
	for i := range q.Name {
		q.Name[i] = *bpf.As[layout.Digest](&name.Covering[i%len(name.Covering)])
	}
	verdict, err := run(&r.mu, r.program, q)
	if err != nil || verdict < verdictBase {
		return packet.NotRunning
	}
	return packet.Reason(verdict - verdictBase)
}
