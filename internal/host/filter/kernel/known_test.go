package kernel

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// The pieces could be either datagram's, and Linux's own masquerading mixes them too.
func TestKnownAnswersWithNoChecksumCanBeMixed(t *testing.T) {
	s := newSite(t)
	server, client := s.udp(s.world), s.udp(s.neighbour)
	a, b := s.answerInPieces(s.udp(s.near), server, 'a'), withNoChecksum(s.answerInPieces(client, server, 'b'))
	s.inject(s.world, b[0], a[1], a[2])
	from, _ := hears(client, "a", patience)
	known.Issue(t, from != nil)
}

// Bug 44. The outside fills the host's queue with the last pieces of datagrams that never become whole.
func TestKnownAnAnswerOutOfOrderIsLostWhileTheHostsQueueIsFull(t *testing.T) {
	s := newSite(t)
	s.h1.do(func() error { return raiseSetting("ipv4/ipfrag_time", 3600) })
	client, server := s.udp(s.neighbour), s.udp(s.world)
	back := datagramOf(s.world, int(endOf(server).Port()), s.call(client, server).AddrPort())
	pieces := func(text string) [][]byte {
		back.IPID++
		whole, err := packet.Parse(back.Append(nil, fmt.Appendf(nil, "%3000s", text)))
		must(t, err)
		return whole.Split(1200)
	}
	// A datagram in order follows, so that there is no need to wait for one that is lost.
	isLost := func() bool {
		p := pieces("out of order")
		s.inject(s.world, append([][]byte{p[2], p[1], p[0]}, pieces("in order")...)...)
		_, first := hears(client, " order", patience)
		second, _ := hears(client, " order", brief)
		return second == nil && bytes.HasSuffix(first, []byte("in order"))
	}
	var strays [][]byte
	for range 10_000 {
		strays = append(strays, pieces("stray")[1])
	}
	s.inject(s.world, strays...)
	known.Race(t, isLost())
}

func TestKnownThreeOfTheLargestAnswersAtOnceAreLost(t *testing.T) {
	known.Issue(t, newSite(t).largeAnswersAtOnce(3) < 3)
}

func TestKnownAFlushWhileTheAgentIsAwayStopsMasquerading(t *testing.T) {
	s := newSite(t)
	client, server := s.udp(s.neighbour), s.udp(s.world)
	seen := s.call(client, server)
	must(t, s.h1.Close())
	s.h1.do(flushRuleset)
	lost := s.arrives(server, client, seen, 1, brief) == nil
	s.h1.open()
	known.Issue(t, lost)
}

func TestKnownAHostsNewSocketTakesAMasqueradedFlowsAnswers(t *testing.T) {
	s := newSite(t)
	server := s.udp(s.world)
	seen := s.call(s.udp(s.neighbour), server)
	known.Issue(t, s.arrives(server, s.udpAt(s.host(), seen.Port), seen, 1, patience) != nil)
}

func TestKnownOnlyOneVMOfAHostSpeaksSCTPToAPeer(t *testing.T) {
	s := newSite(t)
	peer := s.raw(s.world, unix.IPPROTO_SCTP)
	arrives := func(from machine, ports string, wait time.Duration) bool {
		s.call(s.udp(from), s.udp(s.world))
		s.inject(from, packet.Header{Src: policy.AddrFrom(from.addr), Dst: policy.AddrFrom(s.world.addr), Proto: unix.IPPROTO_SCTP}.Append(nil, fmt.Appendf(nil, "%-12s", ports)))
		sender, _ := hears(peer, ports, wait)
		return sender != nil
	}
	known.Issue(t, arrives(s.near, "aazz", patience) && !arrives(s.neighbour, "bbzz", brief))
}

// The peer sends before the agent has looked at the host again.
func TestKnownAVMThatSendsFirstGetsTheStartOfItsHostsNewTunnel(t *testing.T) {
	s := newSite(t)
	s.h1.stop()
	s.h1.repairs.Wait()
	vms, peer := s.raw(s.neighbour, esp), s.raw(s.world, esp)
	s.sendESP(s.neighbour, s.world, "the VM's")
	hears(peer, "the VM's", patience)
	s.raw(s.host(), esp)
	s.sendESP(s.world, s.host(), "for the host")
	from, _ := hears(vms, "for the host", patience)
	known.Issue(t, from != nil)
}

// The second answer's last piece comes first, and is taken for a straggler of the first answer's.
func TestKnownASwappedAnswerIsLostJustAfterAnotherWithItsIdentifier(t *testing.T) {
	s := newSite(t)
	server, client := s.udp(s.world), s.udp(s.neighbour)
	a, b := s.answerInPieces(s.udp(s.near), server, 'a'), s.answerInPieces(client, server, 'b')
	s.inject(s.world, a[0], a[1], a[2], b[2], b[0], b[1])
	known.Race(t, s.piecesAt(s.neighbour) < len(b))
}

func TestKnownAVMsTunnelStaysTheHostsAfterALongClaim(t *testing.T) {
	s := newSite(t)
	hostGets := s.watchESP()
	s.h1.stop()
	s.h1.repairs.Wait()
	s.speak(s.neighbour, patience)
	own := s.raw(s.host(), esp)
	s.h1.noteClaims()
	conn := s.h1.net.rules.conn
	for _, table := range bothTables {
		conn.FlushSet(setOf(table, listedSet)) // as 3 minutes do
	}
	must(t, conn.Flush())
	s.sendESP(s.world, s.host(), "during")
	hears(own, "during", patience)
	must(t, own.Close())
	s.h1.noteClaims()
	known.Issue(t, s.speak(s.neighbour, patience) && hostGets("after"))
}

// addFirewall gives the first host a table of its operator's, with one chain.
func (s *site) addFirewall(at *nftables.ChainHook, rules ...rule) {
	s.h1.do(func() error {
		conn, err := nftables.New(nftables.WithSockOptions(widenBuffers))
		if err != nil {
			return err
		}
		table := conn.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "firewall"})
		chain := conn.AddChain(&nftables.Chain{Table: table, Name: "own", Type: nftables.ChainTypeFilter, Hooknum: at, Priority: nftables.ChainPriorityMangle})
		for _, each := range rules {
			conn.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: each})
		}
		return conn.Flush()
	})
}

// A long firewall keeps each packet between the host's two hooks for most of its time.
func TestKnownAPacketInsideTheHostAtAFlushKeepsItsVMsAddress(t *testing.T) {
	s := newSite(t)
	client, server := s.udp(s.neighbour), s.udp(s.world)
	s.call(client, server)
	s.addFirewall(nftables.ChainHookForward, slices.Repeat([]rule{steps(addressKind.is(native(unix.RTN_LOCAL)...), discard)}, 2000)...)
	must(t, s.h1.Close())
	var flushed, left atomic.Bool
	var traffic sync.WaitGroup
	flowing := make(chan struct{})
	traffic.Go(func() {
		for n := 0; !flushed.Load(); n++ {
			_, err := client.WriteTo([]byte("call"), server.LocalAddr())
			if from, _ := hears(server, "call", brief); err == nil && from != nil && from.(*net.UDPAddr).IP.Equal(s.neighbour.addr.AsSlice()) {
				left.Store(true)
			}
			if n == 0 {
				close(flowing)
			}
		}
	})
	<-flowing
	err := s.h1.netns.Do(flushRuleset)
	flushed.Store(true)
	traffic.Wait()
	must(t, err)
	s.h1.open()
	known.Race(t, left.Load())
}

// movesToANewAddress reports whether an open flow to the peer does, once a device has one on the peer's network.
func (s *site) movesToANewAddress(peer machine, device, prefix string) bool {
	client, server := s.udp(s.neighbour), s.udp(peer)
	before := s.arrives(client, server, server.LocalAddr(), 1, patience)
	s.addAddress(device, prefix)
	after := s.arrives(client, server, server.LocalAddr(), 1, patience)
	if before == nil || after == nil {
		s.Fatalf("the flow came from %v, and then from %v", before, after)
	}
	return before.String() != after.String()
}

// The gate chooses an address of the uplink that an unmarked packet would take.
func TestKnownAFlowsAddressChangesIfAMarkPicksItsUplink(t *testing.T) {
	const mark, routes = 7, 100
	s := newSite(t)
	peer := machine{newNet(t), netip.MustParseAddr("192.0.2.1")}
	s.h1.do(func() error {
		return namespace.Link(namespace.End{Name: "eth1"}, namespace.End{Name: "other"}, peer.Net, 1500)
	})
	must(t, peer.Do(func() error {
		link, err := namespace.Up("other")
		return errors.Join(err, netlink.AddrAdd(link, &netlink.Addr{IPNet: &net.IPNet{IP: peer.addr.AsSlice(), Mask: net.CIDRMask(16, 32)}}))
	}))
	s.addAddress("eth1", "192.0.3.2/24")
	s.h1.do(func() error {
		link, err := netlink.LinkByName("eth1")
		if err != nil {
			return err
		}
		byMark := netlink.NewRule()
		byMark.Mark, byMark.Table = mark, routes
		return errors.Join(namespace.AwaitCarrier("eth1"), netlink.RuleAdd(byMark),
			netlink.RouteAdd(&netlink.Route{Table: routes, LinkIndex: link.Attrs().Index, Dst: netlink.NewIPNet(peer.addr.AsSlice()), Scope: netlink.SCOPE_LINK}))
	})
	s.addFirewall(nftables.ChainHookPrerouting, steps(fromGate, setMeta(expr.MetaKeyMARK, native(mark)...)))
	known.Issue(t, s.movesToANewAddress(peer, "eth1", "192.0.2.2/24"))
}

func TestKnownAFlowsAddressChangesOnAHostWithTooManyAddresses(t *testing.T) {
	s := newSite(t)
	for i := range len(natSettings{}.uplinks) {
		s.addAddress("lo", fmt.Sprintf("192.0.2.%d/32", 1+i))
	}
	known.Issue(t, s.movesToANewAddress(s.world, namespace.Uplink, netip.PrefixFrom(namespace.HubAddr(77), 24).String()))
}

// Each VM takes all of its TCP timestamps from one clock, and the busy one's is ahead.
func TestKnownABusyVMKeepsItsTenantsOtherFromAServer(t *testing.T) {
	s := newSite(t)
	segment := func(from machine, port int, fin bool, seq, stamp uint32) []byte {
		h := packet.Header{Src: policy.AddrFrom(from.addr), Dst: policy.AddrFrom(s.world.addr), Proto: packet.TCP, SrcPort: uint16(port), DstPort: 80, Flags: packet.SYN}
		if fin {
			h.Flags = packet.FIN | packet.ACK
		}
		b := h.Append(nil, binary.BigEndian.AppendUint64([]byte{1, 1, 8, 10}, uint64(stamp)<<32))
		binary.BigEndian.PutUint32(b[ipLen+4:], seq)
		b[ipLen+12] = 8 << 4 // The payload becomes an option.
		return b
	}
	s.call(s.udp(s.near), s.udp(s.world))
	s.call(s.udp(s.neighbour), s.udp(s.world))
	var busy [][]byte
	for n := range uint32(20_000) {
		busy = append(busy, segment(s.neighbour, int(1+n), false, 10*n, 1e6+2*n), segment(s.neighbour, int(1+n), true, 10*n+1, 1e6+2*n+1))
	}
	s.inject(s.neighbour, busy...)
	for port := range 40 {
		s.inject(s.near, segment(s.near, 1+port, false, 1e6, 1))
	}
	s.call(s.udp(s.near), s.udp(s.world))
	drops, err := s.h1.Drops(1)
	must(t, err)
	known.Issue(t, drops.From[packet.FlowLimit] > 0)
}

// The host's route has two uplinks and hashes on ports, which fragments lack.
func TestKnownAFlowsLargeDatagramsLeaveFromAnotherUplinksAddress(t *testing.T) {
	s := newSite(t)
	peer := machine{newNet(t), netip.MustParseAddr("203.0.113.1")}
	route := &netlink.Route{Dst: netlink.NewIPNet(peer.addr.AsSlice())}
	for n := range 2 {
		name := fmt.Sprint("up", n)
		s.h1.do(func() error {
			return namespace.Link(namespace.End{Name: name}, namespace.End{Name: name}, peer.Net, 1500)
		})
		must(t, peer.Do(func() error {
			link, err := namespace.Up(name)
			return errors.Join(err, netlink.AddrAdd(link, &netlink.Addr{IPNet: netlink.NewIPNet(peer.addr.AsSlice())}),
				netlink.RouteAdd(&netlink.Route{Dst: netlink.NewIPNet(net.IPv4(192, 0, 2, byte(1+n))), LinkIndex: link.Attrs().Index, Scope: netlink.SCOPE_LINK}))
		}))
		s.addAddress(name, fmt.Sprintf("192.0.2.%d/32", 1+n))
		s.h1.do(func() error {
			link, err := namespace.Up(name)
			route.MultiPath = append(route.MultiPath, &netlink.NexthopInfo{LinkIndex: link.Attrs().Index})
			return errors.Join(err, namespace.AwaitCarrier(name))
		})
		must(t, peer.Do(func() error { return namespace.AwaitCarrier(name) }))
	}
	s.h1.do(func() error {
		return errors.Join(raiseSetting("ipv4/fib_multipath_hash_policy", 1), netlink.RouteAdd(route))
	})
	server, split := s.udp(peer), false
	for range 40 {
		client := s.udp(s.neighbour)
		small, large := s.arrives(client, server, server.LocalAddr(), 1, patience), s.arrives(client, server, server.LocalAddr(), 3000, patience)
		if small == nil || large == nil {
			t.Fatalf("the flow came from %v, and then from %v", small, large)
		}
		split = split || small.String() != large.String()
	}
	known.Issue(t, split)
}

// Pieces take their place in the ring before the verdict, which needs the first of them.
func TestKnownDeniedPiecesPushOutThoseOfAnAnswer(t *testing.T) {
	s := newSite(t)
	server, client := s.udp(s.world), s.udp(s.near)
	answer := s.answerInPieces(client, server, 'a')
	s.inject(s.world, answer[0])
	s.piecesAt(s.near)
	stray := datagramOf(s.world, 9, netip.AddrPortFrom(s.near.addr, 9))
	for stray.IPID = 100; stray.IPID < 100+2*ringSize; stray.IPID++ {
		whole, err := packet.Parse(stray.Append(nil, make([]byte, 2000)))
		must(t, err)
		s.inject(s.world, whole.Split(1200)[1])
	}
	s.piecesAt(s.near)
	s.inject(s.world, answer[1:]...)
	from, _ := hears(client, "a", time.Second)
	known.Issue(t, from == nil)
}
