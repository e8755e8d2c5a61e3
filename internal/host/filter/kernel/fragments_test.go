package kernel

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// These tests are of fragments, which only a VM with a floating address exchanges with the outside.

// newFloatingSite gives neighbour a floating address.
func newFloatingSite(t *testing.T) *site {
	s := newSite(t)
	v := siteVMs[1]
	v.Floating = filtertest.FloatingPool.Addr + 1
	must(t, s.hub.Do(func() error {
		return netlink.RouteAdd(&netlink.Route{Dst: netlink.NewIPNet(v.Floating.IP().AsSlice()), Gw: s.host().addr.AsSlice()})
	}))
	s.enforce(1, policy.Op{Kind: policy.PutVM, VM: v})
	return s
}

// exchange opens a flow, and returns whom the server sees.
func (s *site) exchange(client, server *net.UDPConn) *net.UDPAddr {
	s.Helper()
	seen, _ := s.arrives(client, server, server.LocalAddr(), 1).(*net.UDPAddr)
	if seen == nil || s.arrives(server, client, seen, 1) == nil {
		s.Fatalf("the call came from %v, or had no answer", seen)
	}
	return seen
}

func (s *site) split(h packet.Header, size int, text string, mtu int) [][]byte {
	whole, err := packet.Parse(h.Append(nil, fmt.Appendf(nil, "%*s", size, text)))
	must(s, err)
	return whole.Split(mtu)
}

// answerInPieces opens a flow from neighbour, and cuts an answer to it for a network of 1,500 bytes.
func (s *site) answerInPieces(identifier uint16, size int) (client *net.UDPConn, pieces [][]byte) {
	client, server := s.udp(s.neighbour), s.udp(s.world)
	h := datagramOf(s.world, int(endOf(server).Port()), s.exchange(client, server).AddrPort())
	h.IPID = identifier
	return client, s.split(h, size, "the answer", 1500)
}

func TestTheLargestAnswersArriveAtOnce(t *testing.T) {
	s := newFloatingSite(t)
	var clients []*net.UDPConn
	var answers [][][]byte
	for i := range uint16(10) {
		client, pieces := s.answerInPieces(1+i, 65_000)
		clients, answers = append(clients, client), append(answers, pieces)
	}
	for n := range answers[0] {
		for _, pieces := range answers {
			s.inject(s.world, pieces[n])
		}
	}
	for i, client := range clients {
		if from, _ := hears(client, "the answer", patience); from == nil {
			t.Fatalf("answer %d is lost", i)
		}
	}
}

// The answer's last piece comes early, and has to wait among the strays.
func TestStrayPiecesPushOutNoneOfAnAllowedDatagram(t *testing.T) {
	s := newFloatingSite(t)
	client, answer := s.answerInPieces(1, 4000)
	s.inject(s.world, answer[0], answer[2])
	s.enforce(1, policy.Op{Kind: policy.RemoveRule, Group: 1, Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.AnyProto, Hi: 65535}})
	stray := datagramOf(s.world, 9, netip.AddrPortFrom(device.AddrOf(answer[0][dstAt:][:4]).IP(), 9))
	for stray.IPID = 100; stray.IPID < 100+4*layout.PiecePlaces; stray.IPID++ {
		s.inject(s.world, s.split(stray, 2000, "", 1200)[stray.IPID%2]) // a first piece that is denied, or a last one that waits
	}
	s.inject(s.world, answer[1])
	if from, _ := hears(client, "the answer", patience); from == nil {
		t.Error("the answer is lost")
	}
	if drops := s.dropsOf(2); drops.To[packet.BadFragment] == 0 || drops.To[packet.FlowLimit] != 0 {
		t.Errorf("the strays that were pushed out are counted as %v", drops.To)
	}
}

// Each of these datagrams was allowed, and never ends.
func TestAFullRoomTakesANewDatagram(t *testing.T) {
	s := newFloatingSite(t)
	client, answer := s.answerInPieces(1, 4000)
	unfinished := datagramOf(s.world, 9, netip.AddrPortFrom(device.AddrOf(answer[0][dstAt:][:4]).IP(), 9))
	for unfinished.IPID = 100; unfinished.IPID < 100+2*layout.PiecePlaces; unfinished.IPID++ {
		s.inject(s.world, s.split(unfinished, 2000, "", 1200)[0])
	}
	slices.Reverse(answer)
	s.inject(s.world, answer...)
	if from, _ := hears(client, "the answer", patience); from == nil {
		t.Error("the answer is lost")
	}
}

func TestALateCopyOfAPieceCostsNothing(t *testing.T) {
	s := newFloatingSite(t)
	client, p := s.answerInPieces(1, 5000)
	s.inject(s.world, p[0], p[1], p[3], p[3], p[1], p[0], p[2])
	if from, _ := hears(client, "the answer", patience); from == nil {
		t.Error("the answer is lost")
	}
}

func TestNothingInItsHeaderGivesAPieceAnotherFate(t *testing.T) {
	const ttlAt, tosAt, congestionAware = 8, 1, 1
	s := newFloatingSite(t)
	server := s.udp(s.world)
	s.exchange(s.udp(s.neighbour), server)
	for i, spoil := range []func(p []byte){func(p []byte) { p[ttlAt] = 1 }, func(p []byte) { p[tosAt] = congestionAware }} {
		h := datagramOf(s.neighbour, 7000, endOf(server))
		h.IPID = uint16(1 + i)
		pieces := s.split(h, 2000, "odd", 1200)
		spoil(pieces[1])
		s.inject(s.neighbour, pieces...)
		if from, _ := hears(server, "odd", patience); from == nil {
			t.Errorf("datagram %d did not arrive whole", i)
		}
	}
}

func TestAVMsFragmentsWaitInNoQueueButItsOwn(t *testing.T) {
	s := newFloatingSite(t)
	client, server := s.udp(s.neighbour), s.udp(s.world)
	out, back := datagramOf(s.neighbour, int(endOf(client).Port()), endOf(server)), datagramOf(s.world, int(endOf(server).Port()), s.exchange(client, server).AddrPort())
	send := func(from machine, h *packet.Header, text string, order ...int) {
		h.IPID++
		whole, err := packet.Parse(h.Append(nil, fmt.Appendf(nil, "%3000s", text)))
		must(t, err)
		for _, i := range order {
			s.inject(from, whole.Split(1200)[i])
		}
	}
	masqueraded := datagramOf(s.near, 7000, endOf(server))
	for range 20 {
		send(s.near, &masqueraded, "cut short", 0, 1)
		send(s.neighbour, &out, "cut short", 0, 1)
		send(s.world, &back, "cut short", 0, 1)
	}
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {2, 1, 0}, {1, 0, 2}} {
		text := fmt.Sprint(order)
		send(s.neighbour, &out, text, order...)
		send(s.world, &back, text, order...)
		for _, c := range []*net.UDPConn{server, client} {
			if from, _ := hears(c, text, patience); from == nil {
				t.Errorf("the pieces %v did not reach %s", order, c.LocalAddr())
			}
		}
	}
	for _, m := range []machine{s.host(), s.world} {
		if held := s.statistics(m, "sockstat"); !strings.Contains(held, "FRAG: inuse 0 ") {
			t.Errorf("%s has %s", m.addr, held)
		}
	}
}

func TestNoHalfDatagramLeavesFromAFullRoom(t *testing.T) {
	s := newFloatingSite(t)
	server := s.udp(s.world)
	s.exchange(s.udp(s.neighbour), server)
	// Linux would give up on a datagram whose pieces all come, if 64 of other CPUs' come between two of them.
	must(t, s.world.Do(func() error { return os.WriteFile("/proc/sys/net/ipv4/ipfrag_max_dist", []byte("0"), 0) }))
	var senders sync.WaitGroup
	for sender := range 3 {
		// Each datagram comes backwards, so the piece that is to leave last is the first to be overwritten.
		var pieces [][]byte
		for i := range 300 {
			h := datagramOf(s.neighbour, 7000, endOf(server))
			h.IPID = uint16(1 + sender<<10 + i)
			whole, err := packet.Parse(h.Append(nil, make([]byte, 100*(20+i%50))))
			must(t, err)
			pieces = append(pieces, whole.Split(124)...)
		}
		slices.Reverse(pieces)
		senders.Go(func() { s.inject(s.neighbour, pieces...) })
	}
	senders.Wait()
	s.exchange(s.udp(s.neighbour), s.udp(s.world))
	if held := s.statistics(s.world, "sockstat"); !strings.Contains(held, "FRAG: inuse 0 ") {
		t.Errorf("the server has %s", held)
	}
	if to := s.udp(s.world); s.arrives(s.udp(s.neighbour), to, to.LocalAddr(), 3000) == nil {
		t.Error("a datagram in pieces is lost afterwards")
	}
}

// A tap takes a frame of any size from its guest, as this port does once its MTU is raised.
func TestAPieceThatIsTooLargeToLeaveKeepsTheOthersIn(t *testing.T) {
	s := newFloatingSite(t)
	server := s.udp(s.world)
	s.exchange(s.udp(s.neighbour), server)
	const wide = 1500
	widen := func(name string) error {
		link, err := netlink.LinkByName(name)
		if err != nil {
			return err
		}
		return netlink.LinkSetMTU(link, wide)
	}
	must(t, errors.Join(s.h1.AtPort(2, widen), s.neighbour.Do(func() error { return widen("eth0") })))
	h := datagramOf(s.neighbour, 7000, endOf(server))
	h.IPID = 7
	whole, err := packet.Parse(h.Append(nil, make([]byte, 2*(wide-program.IPLen))))
	must(t, err)
	// Only the last but one is too large.
	small, large := whole.Split(program.IPLen+(wide-program.IPLen)/5), whole.Split(wide)
	s.inject(s.neighbour, slices.Concat(small[:5], large[1:])...)
	s.exchange(s.udp(s.neighbour), s.udp(s.world))
	if held := s.statistics(s.world, "sockstat"); !strings.Contains(held, "FRAG: inuse 0 ") {
		t.Errorf("the server has %s", held)
	}
	drops, err := s.h1.Drops(2)
	must(t, err)
	if drops.From[packet.Malformed] != 1 {
		t.Errorf("the VM's drops are %v", drops.From)
	}
}

func TestPiecesOfJumboFramesPass(t *testing.T) {
	const jumbo = 9000
	t.Parallel()
	s := &site{T: t, testNetwork: newTestNetwork(t, nil)}
	s.h1, s.h2 = s.addHost(1), s.addHost(2)
	widen := func(name string) func() error {
		return func() error {
			link, err := netlink.LinkByName(name)
			return errors.Join(err, netlink.LinkSetMTU(link, jumbo))
		}
	}
	for _, h := range s.hosts {
		h.do(widen(namespace.Uplink))
		must(t, s.hub.Do(widen(namespace.PortOf(h.config.Tunnel.Addr()))))
		u := s.snapshot(s.h2.Tunnel())
		u.Network.MTU = jumbo
		must(t, errors.Join(h.Apply(u), h.wire(h.look)))
		h.lease(time.Hour)
	}
	s.world = machine{s.hub.Net, namespace.HubAddr(200)}
	for i, m := range []*machine{&s.near, &s.neighbour, &s.far} {
		*m = machine{stackVM(t, s.hosts[siteVMs[i].Host-1].Filter, siteVMs[i]), siteVMs[i].Addr.IP()}
	}
	for to, size := range map[machine]int{s.neighbour: 60_000, s.far: 60_000, s.world: jumbo - program.IPLen - 8} {
		a, b := s.udp(s.near), s.udp(to)
		if seen := s.arrives(a, b, b.LocalAddr(), size); seen == nil || s.arrives(b, a, seen, size) == nil {
			t.Errorf("%d bytes to %s are lost, or have no answer", size, to.addr)
		}
	}
}
