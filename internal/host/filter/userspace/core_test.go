package userspace_test

import (
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
)

// These tests cover what this filter does beyond the conformance suite.

const (
	tenant     id.Tenant   = 9
	clientVM   id.VM       = 1
	serverVM   id.VM       = 2
	clientAddr policy.Addr = 0x0a000001
	serverAddr policy.Addr = 0x0a000002
)

var (
	request = packet.Probe{Header: packet.Header{Src: clientAddr, Dst: serverAddr, Proto: packet.UDP, SrcPort: 40000, DstPort: 53}}
	syn     = packet.Probe{Header: packet.Header{Src: clientAddr, Dst: serverAddr, Proto: packet.TCP, SrcPort: 40000, DstPort: 53, Flags: packet.SYN}}

	// Group 1 is the client's and group 2 the server's.
	toServer = policy.Op{Kind: policy.AddRule, Group: 2, Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.AnyProto, Lo: 53, Hi: 53, Peer: 1}}
	toClient = policy.Op{Kind: policy.AddRule, Group: 1, Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.AnyProto, Hi: 65535}}
)

// pair is a client on one host and a server on another.
type pair struct {
	tb             testing.TB
	net            *network
	client, server filtertest.Port
	version        id.Version
	delivered      int
	lastDrop       userspace.Drop
}

func newPair(tb testing.TB, rules ...policy.Op) *pair {
	p := &pair{tb: tb}
	p.net = &network{drops: func(d userspace.Drop) { p.lastDrop = d }}
	deliver := func([]byte) { p.delivered++ }
	p.client = p.net.AddHost(1).Plug(tenant, clientVM, clientAddr, deliver)
	p.server = p.net.AddHost(2).Plug(tenant, serverVM, serverAddr, deliver)
	p.load(rules...)
	return p
}

// load gives both hosts a lease and these rules, besides open egress.
func (p *pair) load(rules ...policy.Op) {
	egress := policy.Rule{Direction: policy.Egress, Proto: policy.AnyProto, Hi: 65535}
	ops := append([]policy.Op{
		{Kind: policy.PutVM, VM: policy.VM{ID: clientVM, Addr: clientAddr, Host: 1, Groups: []id.Group{1}}},
		{Kind: policy.PutVM, VM: policy.VM{ID: serverVM, Addr: serverAddr, Host: 2, Groups: []id.Group{2}}},
		{Kind: policy.AddRule, Group: 1, Rule: egress},
		{Kind: policy.AddRule, Group: 2, Rule: egress},
	}, rules...)
	p.version++
	for _, h := range p.net.hosts {
		table, err := policy.LoadTable(policy.AppendChange(nil, p.version, ops...), p.version)
		p.must(err)
		p.must(h.Apply(&policy.Update{
			Epoch: 1, To: p.version, Reset: true, Loads: []policy.Load{{Tenant: tenant, Table: table}},
			Routes: []policy.Route{{Host: 1, Tunnel: p.net.hosts[0].tunnel}, {Host: 2, Tunnel: p.net.hosts[1].tunnel}},
		}))
		p.must(h.Extend(p.net.Now().Add(1000 * time.Hour)))
	}
}

func (p *pair) must(err error) {
	p.tb.Helper()
	if err != nil {
		p.tb.Fatal(err)
	}
}

// expect sends a packet from whichever VM has its source address.
func (p *pair) expect(probe packet.Probe, passes bool) {
	p.tb.Helper()
	from, before := p.client, p.delivered
	if probe.Src == serverAddr {
		from = p.server
	}
	from.Send(probe.Append(nil))
	if got := p.delivered > before; got != passes {
		p.tb.Errorf("%+v: delivered is %v; the last drop was %q", probe.Header, got, p.lastDrop.Why())
	}
}

func TestResponderMaySpeakFirstAfterEitherHostReboots(t *testing.T) {
	for _, rules := range [][]policy.Op{{toServer}, {toServer, toClient}} {
		for rebooted := range 2 {
			for _, first := range []packet.Probe{request, syn} {
				p := newPair(t, rules...)
				answer := first.Answered().Answered().Answered()
				p.expect(first, true)
				p.expect(first.Answered(), true)
				p.net.hosts[rebooted].Wipe()
				p.load(rules...)
				p.expect(answer, true)

				// It is still the client's flow, so revoking that ends it, though the server may open others.
				p.load(toClient)
				p.expect(answer, false)
				p.expect(answer.Answered(), false)
			}
		}
	}
}

func TestIdleFlowsAreForgotten(t *testing.T) {
	p := newPair(t, toServer)
	ack := syn.Answered().Answered()
	for _, probe := range []packet.Probe{request, request.Answered(), syn, syn.Answered(), ack} {
		p.expect(probe, true)
	}
	p.net.Sleep(time.Hour)
	p.expect(request.Answered(), false)
	p.expect(ack.Answered(), true)

	fin := ack
	fin.Flags |= packet.FIN
	p.expect(fin, true)
	p.expect(ack.Answered(), true)
	p.net.Sleep(time.Hour)
	p.expect(ack.Answered(), false)
}

func TestRevokedFlowDoesNotAgeIntoANewOne(t *testing.T) {
	p := newPair(t, toServer, toClient)
	p.expect(request, true)
	p.load(toClient)
	for range 20 {
		p.net.Sleep(time.Minute)
		p.expect(request.Answered(), false)
	}
}

func heapInUse() int64 {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestAFloodCostsBoundedMemoryAndSparesBusyFlows(t *testing.T) {
	everything := toClient
	everything.Group = 2
	p := newPair(t, everything)
	p.expect(request, true)
	before := heapInUse()
	flood := request
	for i := range 4 * userspace.MaxFlows {
		flood.SrcPort, flood.DstPort = uint16(i), uint16(100+i>>16)
		p.client.Send(flood.Append(nil))
		if i%(userspace.MaxFlows/4) == 0 {
			p.expect(request.Answered(), true)
		}
	}
	if grown := heapInUse() - before; grown > 16<<20 {
		t.Errorf("two VMs' flows take %d MiB", grown>>20)
	}
	p.expect(request.Answered(), true)
}

func TestEveryDropIsReported(t *testing.T) {
	p := newPair(t, toServer)
	first, second := p.net.hosts[0], p.net.hosts[1]
	tunnelled := func(from *host, tunnel packet.Tunnel, probe packet.Probe) func() {
		return func() { second.Receive(from.tunnel.IP(), tunnel.Append(nil, probe.Append(nil))) }
	}
	good := packet.Tunnel{Tenant: tenant, From: clientVM, To: serverVM}
	wrongFrom, wrongTo, wrongTenant := good, good, good
	wrongFrom.From, wrongTo.To, wrongTenant.Tenant = 3, 3, 3
	forged, closed, outward := request, request, request
	forged.Src, closed.DstPort, outward.Dst = serverAddr, 54, 0xe0000001

	for _, c := range []struct {
		send func()
		want string
	}{
		{func() { p.client.Send([]byte{0x60}) }, "out vm-0000000001: not IPv4"},
		{func() { p.client.Send([]byte{0x45}) }, "out vm-0000000001: malformed"},
		{func() { p.client.Send(forged.Append(nil)) }, "out vm-0000000001: the source address is not the sender's"},
		{func() { p.client.Send(closed.Append(nil)) }, "out vm-0000000001: no ingress rule of the responder matches"},
		{func() { p.client.Send(outward.Append(nil)) }, "out vm-0000000001: the host has no route to the destination"},
		{func() { p.server.Send(request.Answered().Append(nil)) }, "in vm-0000000001: no rule allows it, and it answers no open flow"},
		{func() { second.Receive(first.tunnel.IP(), []byte{8}) }, "in vm-0000000000: malformed"},
		{tunnelled(second, good, request), "in vm-0000000002: the VM is not placed on that host"},
		{tunnelled(first, wrongFrom, request), "in vm-0000000002: an address is not bound to that VM of the tenant"},
		{tunnelled(first, wrongTo, request), "in vm-0000000003: the VM is not running on the host"},
		{tunnelled(first, wrongTenant, request), "in vm-0000000002: the host does not hold the tenant"},
		{func() { p.net.Sleep(1000 * time.Hour); p.client.Send(request.Append(nil)) }, "out vm-0000000001: the host has no lease"},
	} {
		c.send()
		d := p.lastDrop
		got := fmt.Sprintf("%s %s: %s", map[bool]string{true: "in", false: "out"}[d.Inbound], d.VM, d.Why())
		if got != c.want || len(d.Packet) == 0 || p.delivered != 0 {
			t.Errorf("got %q with %d bytes, want %q; %d delivered", got, len(d.Packet), c.want, p.delivered)
		}
	}
}

func TestThePacketPathAllocatesNothing(t *testing.T) {
	p := newPair(t, toServer)
	closed := request
	closed.DstPort++
	var buf [64]byte
	// The race detector makes sync.Pool drop one buffer in four, which the integer mean hides.
	allocs := testing.AllocsPerRun(1000, func() {
		p.client.Send(request.Append(buf[:0]))
		p.server.Send(request.Answered().Append(buf[:0]))
		p.client.Send(closed.Append(buf[:0]))
	})
	if allocs != 0 || p.delivered != 2*1001 {
		t.Errorf("%v allocations a round; %d packets delivered", allocs, p.delivered)
	}
}

// BenchmarkPacket times one packet through both hosts, with no socket between them.
func BenchmarkPacket(b *testing.B) {
	for _, rules := range []int{1, 60} {
		b.Run(fmt.Sprintf("rules=%d", rules), func(b *testing.B) {
			var ops []policy.Op
			for i := 1; i < rules; i++ {
				miss := toServer
				miss.Rule.Lo, miss.Rule.Hi = uint16(100+i), uint16(100+i)
				ops = append(ops, miss)
			}
			p, pkt := newPair(b, append(ops, toServer)...), request.Append(nil)
			b.ReportAllocs()
			for b.Loop() {
				p.client.Send(pkt)
			}
		})
	}
	b.Run("new flows", func(b *testing.B) {
		p, probe, buf := newPair(b, toServer), request, make([]byte, 0, 64)
		b.ReportAllocs()
		for b.Loop() {
			if probe.SrcPort++; probe.SrcPort == 0 {
				p.net.Sleep(5 * time.Minute)
			}
			p.client.Send(probe.Append(buf))
		}
	})
}

// BenchmarkIdleFilter reports the memory of a filter on a socket with 30 VMs and no policy.
func BenchmarkIdleFilter(b *testing.B) {
	const hosts = 1000
	inUse := func() int64 {
		heap := heapInUse()
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		return heap + int64(m.StackInuse)
	}
	for b.Loop() {
		before := inUse()
		var filters []*userspace.Filter
		for range hosts {
			conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
			if err != nil {
				b.Fatal(err)
			}
			f := userspace.Serve(conn, userspace.Config{})
			for vm := range id.VM(30) {
				f.Plug(tenant, vm, 0, nil)
			}
			filters = append(filters, f)
		}
		b.ReportMetric(float64(inUse()-before)/hosts, "B/host")
		for _, f := range filters {
			f.Close()
		}
	}
}
