package userspace_test

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
)

func TestConformance(t *testing.T) { filtertest.Run(t, filtertest.Reference) }

// A stream proves little unless it is the same each time, and meets every outcome often.
func TestStreamsRepeatAndReachEveryOutcome(t *testing.T) {
	filtertest.Compare(t, filtertest.Reference, 1, 2000)
	var all string
	for seed := range uint64(5) {
		all += strings.Join(filtertest.Transcript(t, filtertest.Reference, seed, 1000), "\n")
	}
	for _, outcome := range []string{
		`with 4 bytes: vm-\w+ got`, `an error .*: vm-\w+ got`, `an error .*: no_flow`, `got .*Flags:4 .*no_flow`, `whole: true`, `whole: false`,
		`no_egress_rule`, `no_ingress_rule`, `unbound`, `reserved`,
	} {
		if n := len(regexp.MustCompile(outcome).FindAllString(all, -1)); n < 10 {
			t.Errorf("%q comes %d times", outcome, n)
		}
	}
}

// The other tests cover what this filter does beyond the conformance suite.

const (
	tenant     id.Tenant   = 9
	clientVM   id.VM       = 1
	serverVM   id.VM       = 2
	clientAddr policy.Addr = 0x0a000001
	serverAddr policy.Addr = 0x0a000002
)

var (
	request = packet.Probe{Header: packet.Header{Src: clientAddr, Dst: serverAddr, Proto: packet.UDP, SrcPort: 40000, DstPort: 53}}

	// Group 1 is the client's and group 2 the server's.
	toServer = policy.Op{Kind: policy.AddRule, Group: 2, Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.AnyProto, Lo: 53, Hi: 53, Peer: 1}}
)

// pair is a client on one host and a server on another.
type pair struct {
	hosts          [2]*userspace.Core
	client, server *userspace.Port
	now            time.Time
	delivered      int
	lastDrop       userspace.Drop
}

var tunnels = [2]policy.Endpoint{{Addr: 0xc0000201, Port: 4789}, {Addr: 0xc0000202, Port: 4789}}

// newPair gives both hosts a lease and these rules, besides open egress.
func newPair(tb testing.TB, rules ...policy.Op) *pair {
	egress := policy.Rule{Direction: policy.Egress, Proto: policy.AnyProto, Hi: 65535}
	ops := policy.AppendChange(nil, 1, append([]policy.Op{
		{Kind: policy.PutVM, VM: policy.VM{ID: clientVM, Addr: clientAddr, Host: 1, Groups: []id.Group{1}}},
		{Kind: policy.PutVM, VM: policy.VM{ID: serverVM, Addr: serverAddr, Host: 2, Groups: []id.Group{2}}},
		{Kind: policy.AddRule, Group: 1, Rule: egress},
		{Kind: policy.AddRule, Group: 2, Rule: egress},
	}, rules...)...)
	p := &pair{}
	for i := range p.hosts {
		p.hosts[i] = userspace.NewCore(userspace.Config{
			Host: id.Host(i + 1), Token: 1, Now: func() time.Time { return p.now },
			Send:    func(_ netip.AddrPort, b []byte) { p.hosts[1-i].Receive(tunnels[i].IP(), b) },
			Observe: func(d userspace.Drop) { p.lastDrop = d },
		})
		table, err := policy.LoadTable(ops, 1)
		err = errors.Join(err, p.hosts[i].Extend(p.now.Add(1000*time.Hour)), p.hosts[i].Apply(&policy.Update{
			Epoch: 1, To: 1, Reset: true, Loads: []policy.Load{{Tenant: tenant, Table: table}},
			Routes: []policy.Route{{Host: 1, Tunnel: tunnels[0]}, {Host: 2, Tunnel: tunnels[1]}},
		}))
		if err != nil {
			tb.Fatal(err)
		}
	}
	deliver := func([]byte) { p.delivered++ }
	p.client = p.hosts[0].Plug(vm.Spec{Tenant: tenant, ID: clientVM, Addr: clientAddr}, deliver)
	p.server = p.hosts[1].Plug(vm.Spec{Tenant: tenant, ID: serverVM, Addr: serverAddr}, deliver)
	return p
}

func heapInUse() int64 {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestAFloodCostsBoundedMemoryAndSparesBusyFlows(t *testing.T) {
	everything := toServer
	everything.Rule.Hi = 65535
	p := newPair(t, everything)
	p.client.Send(request.Append(nil))
	before, flood := heapInUse(), request
	for i := range 8 * flow.MinRoom {
		flood.SrcPort, flood.DstPort = uint16(i), uint16(100+i>>16)
		p.client.Send(flood.Append(nil))
		if i%(flow.MinRoom/2) == 0 {
			p.server.Send(request.Answered().Append(nil))
		}
	}
	if grown := heapInUse() - before; grown > 256*flow.MinRoom || p.lastDrop.Reason != 0 {
		t.Errorf("a full room takes %d bytes a record; the last drop is %v", grown/flow.MinRoom, p.lastDrop)
	}
}

func TestEveryDropIsReported(t *testing.T) {
	p := newPair(t, toServer)
	first, second := tunnels[0].IP(), tunnels[1].IP()
	tunnelled := func(from netip.AddrPort, tunnel packet.Tunnel, probe packet.Probe) func() {
		return func() { p.hosts[1].Receive(from, tunnel.Append(nil, probe.Append(nil))) }
	}
	good := packet.Tunnel{Tenant: tenant, From: clientVM, To: serverVM}
	wrongFrom, wrongTo, wrongTenant := good, good, good
	wrongFrom.From, wrongTo.To, wrongTenant.Tenant = 3, 3, 3
	unmarked := good.Append(nil, request.Append(nil))
	unmarked[14] = 0x06 // a reply, as release 0.2.3 marked one
	forged, closed, outward := request, request, request
	forged.Src, closed.DstPort, outward.Dst = serverAddr, 54, 0xcb007107

	for _, c := range []struct {
		send func()
		want string
	}{
		{func() { p.client.Send([]byte{0x60}) }, "out vm-0000000001: not_ipv4"},
		{func() { p.client.Send([]byte{0x45}) }, "out vm-0000000001: malformed"},
		{func() { p.client.Send(forged.Append(nil)) }, "out vm-0000000001: spoofed"},
		{func() { p.client.Send(closed.Append(nil)) }, "in vm-0000000002: no_ingress_rule"},
		{func() { p.client.Send(outward.Append(nil)) }, "out vm-0000000001: no_route"},
		{func() { p.hosts[1].Receive(first, []byte{8}) }, "in vm-0000000000: malformed"},
		{func() { p.hosts[1].Receive(first, unmarked) }, "in vm-0000000000: malformed"},
		{tunnelled(second, good, request), "in vm-0000000002: unbound"},
		{tunnelled(first, wrongFrom, request), "in vm-0000000002: spoofed"},
		{tunnelled(first, wrongTo, request), "in vm-0000000003: not_running"},
		{tunnelled(first, wrongTenant, request), "in vm-0000000002: spoofed"},
		{func() { p.now = p.now.Add(1000 * time.Hour); p.client.Send(request.Append(nil)) }, "out vm-0000000001: no_lease"},
	} {
		c.send()
		d := p.lastDrop
		got := fmt.Sprintf("%s %s: %s", map[bool]string{true: "in", false: "out"}[d.Inbound], d.VM, d.Reason.Name())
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
			probe.SrcPort++
			if probe.SrcPort == 0 {
				p.now = p.now.Add(time.Second)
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
			for v := range id.VM(30) {
				f.Plug(vm.Spec{ID: v}, nil)
			}
			filters = append(filters, f)
		}
		b.ReportMetric(float64(inUse()-before)/hosts, "B/host")
		for _, f := range filters {
			f.Close()
		}
	}
}
