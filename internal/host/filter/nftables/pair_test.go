package nftables

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
)

const (
	acme id.Tenant = 9
	// patience bounds the wait for what must come. Only a failing test waits that long.
	patience = 20 * time.Second
)

// The groups. All of them may send anywhere.
const (
	blues id.Group = 1 + iota
	greens
	servers
)

// pair is a client in the group blues and a server, on two leased hosts. Neither accepts anything at first.
type pair struct {
	t              testing.TB
	hosts          [2]*testHost
	client, server *guest
	log            []byte
	head           id.Version
}

type guest struct {
	policy.VM
	port *testPort
	// got counts the packets that have arrived, by their payload's last byte.
	got  [256]atomic.Int64
	last atomic.Pointer[[]byte]
}

func newPair(t testing.TB) *pair {
	p, n := &pair{t: t}, newTestNetwork(t, nil)
	p.hosts = [2]*testHost{n.addHost(1), n.addHost(2)}
	p.client, p.server = p.plug(0, blues), p.plug(1, servers)
	p.commit(p.client.in(blues), p.server.in(servers), add(blues, allEgress), add(greens, allEgress), add(servers, allEgress))
	for _, h := range p.hosts {
		must(t, h.Apply(p.snapshot()))
		h.lease(time.Hour)
	}
	return p
}

func (p *pair) plug(host int, group id.Group) *guest {
	g := &guest{VM: policy.VM{ID: id.VM(group), Addr: filtertest.Pool.Addr + policy.Addr(group), Host: id.Host(host + 1)}}
	g.port = p.hosts[host].Plug(acme, g.ID, g.Addr, func(b []byte) {
		kept := bytes.Clone(b)
		g.last.Store(&kept)
		g.got[b[len(b)-1]].Add(1)
	}).(*testPort)
	return g
}

func (g *guest) in(groups ...id.Group) policy.Op {
	vm := g.VM
	vm.Groups = groups
	return policy.Op{Kind: policy.PutVM, VM: vm}
}

func add(g id.Group, r policy.Rule) policy.Op {
	return policy.Op{Kind: policy.AddRule, Group: g, Rule: r}
}

func remove(g id.Group, r policy.Rule) policy.Op {
	return policy.Op{Kind: policy.RemoveRule, Group: g, Rule: r}
}

func ingress(peer id.Group, proto policy.Proto, lo, hi uint16) policy.Rule {
	return policy.Rule{Direction: policy.Ingress, Proto: proto, Lo: lo, Hi: hi, Peer: peer}
}

// commit makes the next version, and returns the update that enforces it at once.
func (p *pair) commit(ops ...policy.Op) *policy.Update {
	p.head++
	encoded := policy.AppendChange(nil, p.head, ops...)
	p.log = append(p.log, encoded...)
	return &policy.Update{Epoch: 1, From: p.head - 1, To: p.head, Edits: []policy.Edit{{Tenant: acme, Floor: p.head, Ops: encoded}}}
}

func (p *pair) enforce(ops ...policy.Op) {
	p.t.Helper()
	u := p.commit(ops...)
	for _, h := range p.hosts {
		must(p.t, h.Apply(u))
	}
}

func (p *pair) snapshot() *policy.Update {
	table, err := policy.LoadTable(p.log, p.head)
	must(p.t, err)
	return &policy.Update{
		Epoch: 1, To: p.head, Reset: true, Network: &policy.Network{Pools: []policy.Prefix{filtertest.Pool}},
		Routes: []policy.Route{{Host: 1, Tunnel: p.hosts[0].Tunnel()}, {Host: 2, Tunnel: p.hosts[1].Tunnel()}},
		Loads:  []policy.Load{{Tenant: acme, Table: table}},
	}
}

// shot is a packet that can be sent any number of times, and counted where it is going.
type shot struct {
	from, to *guest
	bytes    []byte
}

func aim(from, to *guest, h packet.Header, label byte) shot {
	h.Src, h.Dst = from.Addr, to.Addr
	return shot{from, to, h.Append(nil, []byte{0, label})}
}

func udp(from, to uint16) packet.Header {
	return packet.Header{Proto: packet.UDP, SrcPort: from, DstPort: to}
}

func (s shot) send()          { s.from.port.SendFrame(s.from.ID.MAC(), 0x0800, s.bytes) }
func (s shot) label() byte    { return s.bytes[len(s.bytes)-1] }
func (s shot) arrived() int64 { return s.to.got[s.label()].Load() }

func eventually(done func() bool) bool {
	for start := time.Now(); !done(); time.Sleep(50 * time.Microsecond) {
		if time.Since(start) > patience {
			return false
		}
	}
	return true
}

func (p *pair) passes(s shot, what string) {
	p.t.Helper()
	before := s.arrived()
	if s.send(); !eventually(func() bool { return s.arrived() > before }) {
		p.t.Fatalf("needless drop: %s", what)
	}
}

// dropped fails the test if a packet with this label has ever arrived by its end.
func (p *pair) dropped(s shot, what string) {
	s.send()
	p.hosts[0].Settle()
	p.t.Cleanup(func() {
		if s.arrived() > 0 {
			p.t.Errorf("wrongly allowed: %s", what)
		}
	})
}

// stream sends the packets in turn until the function that it returns is called.
// That fails the test unless every open one arrived, and no closed one.
func (p *pair) stream(open, closed []shot) (stop func()) {
	// So few are under way that no socket's buffer can overflow and pass for a drop.
	const underWay = 100
	var quit atomic.Bool
	var sender sync.WaitGroup
	all, rounds := slices.Concat(open, closed), int64(0)
	for _, s := range all {
		s.to.got[s.label()].Store(0)
	}
	within := func(lag int64) bool {
		return eventually(func() bool { return !slices.ContainsFunc(open, func(s shot) bool { return rounds-s.arrived() > lag }) })
	}
	sender.Go(func() {
		for ; !quit.Load() && within(underWay); rounds++ {
			for _, s := range all {
				s.send()
			}
		}
	})
	return func() {
		quit.Store(true)
		sender.Wait()
		within(0)
		for i, s := range all {
			if n := s.arrived(); i < len(open) && n != rounds || i >= len(open) && n > 0 {
				p.t.Errorf("of %d packets labelled %d, %d arrived", rounds, s.label(), n)
			}
		}
		p.t.Logf("%d packets were sent", rounds*int64(len(all)))
	}
}
