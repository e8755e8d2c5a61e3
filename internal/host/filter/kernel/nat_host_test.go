package kernel

import (
	"encoding/binary"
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

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// These tests are of what masqueraded flows share with each other and with the host: its address, and its rules.

const esp = 50

func (s *site) sendESP(from, to machine, text string) {
	s.inject(from, packet.Header{Src: policy.AddrFrom(from.addr), Dst: policy.AddrFrom(to.addr), Proto: esp}.Append(nil, []byte(text)))
}

// watchESP gives a function that sends ESP to the first host, and reports whether the host itself got that.
// The host has no socket, which would be a claim, so it answers with an error. The VM has one, and does not.
func (s *site) watchESP() func(text string) bool {
	s.raw(s.neighbour, esp)
	s.h1.do(func() error { return os.WriteFile("/proc/sys/net/ipv4/icmp_ratemask", []byte("0"), 0) })
	reports := s.raw(s.world, packet.ICMP)
	return func(text string) bool {
		s.sendESP(s.world, s.host(), text)
		from, _ := hears(reports, text, patience)
		return from != nil
	}
}

// lifeInSet waits for a table to list a flow, and returns the time that is left of it.
func (h *testHost) lifeInSet(table *nftables.Table) (left time.Duration) {
	for start := time.Now(); left == 0; time.Sleep(time.Millisecond) {
		h.do(func() error {
			elements, err := new(nftables.Conn).GetSetElements(setOf(table, listedSet))
			for _, e := range elements {
				left = e.Expires
			}
			return err
		})
		if time.Since(start) > patience {
			h.t.Fatalf("%s lists no flow", table.Name)
		}
	}
	return left
}

// loseEachTable restarts the agent, and then flushes the ruleset.
func (h *testHost) loseEachTable(check func()) {
	h.restart()
	check()
	h.lifeInSet(spareTable)
	h.Tamper()
	check()
	h.lifeInSet(rulesTable)
	h.restart()
	check()
}

func TestTheHostKeepsItsTunnelThroughARestart(t *testing.T) {
	s := newSite(t)
	hostGets, peer := s.watchESP(), s.raw(s.world, esp)
	s.sendESP(s.host(), s.world, "the host's")
	s.sendESP(s.neighbour, s.world, "the VM's")
	hears(peer, "the VM's", patience)
	s.h1.loseEachTable(func() {
		s.sendESP(s.neighbour, s.world, "the VM's")
		hears(peer, "the VM's", patience)
		if !hostGets("an answer") {
			t.Fatal("the host has lost its peer")
		}
	})
}

func TestAListedStreamOutlivesEitherTable(t *testing.T) {
	s := newSite(t)
	own, peer := s.raw(s.neighbour, esp), s.raw(s.world, esp)
	s.sendESP(s.neighbour, s.world, "subscribe")
	hears(peer, "subscribe", patience)
	const pause = 200 * time.Millisecond
	s.h1.loseEachTable(func() {
		ends := map[*nftables.Table]time.Time{}
		for _, table := range bothTables {
			ends[table] = time.Now().Add(s.h1.lifeInSet(table))
		}
		time.Sleep(pause)
		s.sendESP(s.world, s.host(), "news")
		if from, _ := hears(own, "news", patience); from == nil {
			t.Fatal("the stream has ended")
		}
		for table, end := range ends {
			if left := s.h1.lifeInSet(table); time.Now().Add(left).Sub(end) < pause/2 {
				t.Errorf("an answer does not keep the flow in %s", table.Name)
			}
		}
	})
}

func TestNoHalfDatagramLeaves(t *testing.T) {
	s := newSite(t)
	server, tunnel := s.udp(s.world), s.raw(s.world, esp)
	s.call(s.udp(s.neighbour), server)
	s.call(s.udp(s.near), server)
	split := func(h packet.Header, text string) [][]byte {
		whole, err := packet.Parse(h.Append(nil, fmt.Appendf(nil, "%2000s", text)))
		must(t, err)
		return whole.Split(1200)
	}
	const ttlAt, tosAt, congestionAware = 8, 1, 1
	for i, spoil := range []func(p []byte){func(p []byte) { p[ttlAt] = 1 }, func(p []byte) { p[tosAt] = congestionAware }} {
		h := datagramOf(s.neighbour, 7000, endOf(server))
		h.IPID = uint16(1 + i)
		pieces := split(h, "odd")
		spoil(pieces[1])
		s.inject(s.neighbour, pieces...)
		if from, _ := hears(server, "odd", patience); from == nil {
			t.Errorf("datagram %d did not arrive whole", i)
		}
	}
	// The gate refuses the second VM's first piece, since only one can speak to a peer without ports.
	s.sendESP(s.near, s.world, "first")
	hears(tunnel, "first", patience)
	s.inject(s.neighbour, split(packet.Header{Src: policy.AddrFrom(s.neighbour.addr), Dst: policy.AddrFrom(s.world.addr), Proto: esp, IPID: 9}, "")...)
	s.call(s.udp(s.neighbour), server)
	if held := s.statistics(s.world, "sockstat"); !strings.Contains(held, "FRAG: inuse 0 ") {
		t.Errorf("the server has %s", held)
	}

	identifiers, b := map[uint16]bool{}, make([]byte, 4096)
	sink := s.raw(s.world, packet.UDP)
	must(t, sink.SetReadDeadline(time.Now().Add(patience)))
	for _, from := range []machine{s.near, s.neighbour} {
		h := datagramOf(from, 7000, endOf(server))
		h.IPID = 77
		s.inject(from, split(h, "")...)
		_, _, _, _, err := sink.ReadMsgIP(b, nil)
		must(t, err)
		identifiers[binary.BigEndian.Uint16(b[ipIDAt:])] = true
	}
	if delete(identifiers, 77); len(identifiers) == 0 {
		t.Error("the VMs chose their datagrams' identifiers")
	}
}

func TestNoHalfDatagramLeavesWhileTheRingComesRound(t *testing.T) {
	s := newSite(t)
	server := s.udp(s.world)
	s.call(s.udp(s.neighbour), server)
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
	s.call(s.udp(s.neighbour), s.udp(s.world))
	if held := s.statistics(s.world, "sockstat"); !strings.Contains(held, "FRAG: inuse 0 ") {
		t.Errorf("the server has %s", held)
	}
	for _, vm := range []machine{s.neighbour, s.near} {
		if to := s.udp(s.world); s.arrives(s.udp(vm), to, to.LocalAddr(), 3000, patience) == nil {
			t.Errorf("a datagram in pieces from %s is lost afterwards", vm.addr)
		}
	}
}

// addAddress gives a device of the first host's one more, and no route.
func (s *site) addAddress(device, prefix string) {
	s.h1.do(func() error {
		link, err := namespace.Up(device)
		addr, parseErr := netlink.ParseAddr(prefix)
		if err = errors.Join(err, parseErr); err != nil {
			return err
		}
		addr.Flags = unix.IFA_F_NOPREFIXROUTE
		return netlink.AddrAdd(link, addr)
	})
	must(s, s.h1.wire(s.h1.look))
}

func TestAFlowKeepsItsAddress(t *testing.T) {
	s := newSite(t)
	client, server := s.udp(s.neighbour), s.udp(s.world)
	seen := s.call(client, server)
	s.addAddress(namespace.Uplink, netip.PrefixFrom(namespace.HubAddr(77), 24).String())
	for _, size := range []int{1, 3000} {
		if now := s.arrives(client, server, server.LocalAddr(), size, patience); now == nil || now.String() != seen.String() {
			t.Errorf("%d bytes of the flow from %s came from %v", size, seen, now)
		}
	}
	if now, _ := s.arrives(s.udp(s.neighbour), server, server.LocalAddr(), 1, patience).(*net.UDPAddr); now == nil || !now.IP.Equal(namespace.HubAddr(77).AsSlice()) {
		t.Errorf("a new flow came from %v", now)
	}
}

func TestAFlowKeepsItsAddressOnAnUplinkThatHasNone(t *testing.T) {
	s := newSite(t)
	s.h1.do(func() error {
		return netlink.LinkAdd(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "lan"}, PeerName: "empty"})
	})
	s.addAddress("lan", s.host().addr.String()+"/32")
	s.h1.do(func() error {
		uplink, err := netlink.LinkByName(namespace.Uplink)
		if err != nil {
			return err
		}
		hub, device := namespace.HubAddr(1).AsSlice(), uplink.Attrs().Index
		return errors.Join(netlink.AddrDel(uplink, &netlink.Addr{IPNet: netlink.NewIPNet(s.host().addr.AsSlice())}),
			netlink.NeighSet(&netlink.Neigh{LinkIndex: device, IP: hub, HardwareAddr: namespace.HubMAC, State: netlink.NUD_PERMANENT}),
			netlink.RouteReplace(&netlink.Route{LinkIndex: device, Gw: hub, Flags: unix.RTNH_F_ONLINK}))
	})
	must(t, s.h1.wire(s.h1.look))
	client, server := s.udp(s.neighbour), s.udp(s.world)
	seen := s.call(client, server)
	s.addAddress("lo", namespace.HubAddr(77).String()+"/32")
	if now := s.arrives(client, server, server.LocalAddr(), 1, patience); now == nil || now.String() != seen.String() {
		t.Errorf("the flow from %s came from %v", seen, now)
	}
}

func TestTheHostsErrorsFindAMasqueradedFlow(t *testing.T) {
	s := newSite(t)
	preferred, nowhere := netip.MustParseAddr("192.0.2.9"), netip.MustParseAddrPort("203.0.113.9:80")
	s.h1.do(func() error {
		err := netlink.LinkAdd(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "lan"}, PeerName: "empty"})
		_, upErr := namespace.Up("empty")
		return errors.Join(err, upErr)
	})
	s.addAddress("lo", preferred.String()+"/32")
	s.addAddress("lan", "203.0.113.1/24")
	s.h1.do(func() error {
		uplink, err := netlink.LinkByName(namespace.Uplink)
		lan, lanErr := netlink.LinkByName("lan")
		if err = errors.Join(err, lanErr); err != nil {
			return err
		}
		return errors.Join(netlink.RouteAdd(&netlink.Route{Dst: netlink.NewIPNet(nowhere.Addr().AsSlice()), LinkIndex: lan.Attrs().Index}), netlink.RouteAdd(&netlink.Route{
			Dst: netlink.NewIPNet(s.world.addr.AsSlice()), LinkIndex: uplink.Attrs().Index, Gw: namespace.HubAddr(1).AsSlice(), Flags: unix.RTNH_F_ONLINK, Src: preferred.AsSlice(),
		}))
	})
	client, server, reports := s.udp(s.neighbour), s.udp(s.world), s.raw(s.world, packet.ICMP)
	_, err := server.WriteTo(fmt.Appendf(nil, "%-1472s", "too large"), s.call(client, server))
	must(t, err)
	if _, report := hears(reports, "too large", patience); report == nil || addrOf(report[8+dstAt:][:4]).IP() != s.host().addr {
		t.Errorf("the report on a large answer is %.28x", report)
	}
	err = s.neighbour.Do(func() error {
		_, err := net.DialTimeout("tcp4", nowhere.String(), patience)
		return err
	})
	if !errors.Is(err, unix.EHOSTUNREACH) {
		t.Errorf("a call to nobody gave %v", err)
	}
}

func TestTheHostsEchoesTakeNoIdentifierOfAVMs(t *testing.T) {
	s := newSite(t)
	ping := func(from machine, identifiers int, first uint16) {
		replies := s.raw(from, packet.ICMP)
		defer replies.Close()
		for i := range uint16(identifiers) {
			h := packet.Header{Src: policy.AddrFrom(from.addr), Dst: policy.AddrFrom(s.world.addr), Proto: packet.ICMP, Type: packet.EchoRequest, EchoID: first + i}
			s.inject(from, h.Append(nil, []byte("echo")))
			if _, reply := hears(replies, "echo", patience); reply == nil || binary.BigEndian.Uint16(reply[4:]) != h.EchoID {
				t.Fatalf("echo %d from %s had the reply %x", i, from.addr, reply)
			}
		}
	}
	ping(s.host(), 500, sharedPorts.first)
	ping(s.neighbour, 500, 1)
}

// The VM has closed the port that the outside answers to. It says so, unless its host finds the answer too large.
func TestAnErrorQuotesTheHeaderThatWasSent(t *testing.T) {
	const icmpLen, ipLen, text = 8, 20, "too late"
	s := newSite(t)
	for _, size := range []int{0, 1472} {
		client, server, errs := s.udp(s.neighbour), s.udp(s.world), s.raw(s.world, int(packet.ICMP))
		seen := s.call(client, server)
		must(t, client.Close())
		_, err := server.WriteTo(fmt.Appendf(nil, "%-*s", size, text), seen)
		must(t, err)
		_, message := hears(errs, text, patience)
		if message == nil {
			t.Fatal("no error came")
		}
		sum := 0
		for i := icmpLen; i < icmpLen+ipLen; i += 2 {
			sum += int(message[i])<<8 | int(message[i+1])
		}
		if sum%0xffff != 0 {
			t.Errorf("the quoted header %x has a wrong checksum", message[icmpLen:][:ipLen])
		}
	}
}

func TestNoPrivateAddressLeavesWhileTheRulesAreGone(t *testing.T) {
	s := newSite(t)
	client, server := s.udp(s.neighbour), s.udp(s.world)
	s.call(client, server)
	must(t, s.h1.Close())
	s.h1.do(flushRuleset)
	for _, size := range []int{1, 3000} {
		for _, c := range []*net.UDPConn{client, s.udp(s.neighbour)} {
			if from := s.arrives(c, server, server.LocalAddr(), size, brief); from != nil {
				t.Errorf("%d bytes left from %s", size, from)
			}
		}
	}
	must(t, download(s.connect(s.world, s.near)))
	s.h1.open()
	s.call(client, server)
}

// A server's sockets each have their own identifiers, so it may soon use one again.
func TestAnAnswerOutOfOrderFollowsNoFinishedDatagram(t *testing.T) {
	s := newSite(t)
	server := s.udp(s.world)
	for _, m := range []machine{s.near, s.neighbour} {
		client := s.udp(m)
		h := datagramOf(s.world, int(endOf(server).Port()), s.call(client, server).AddrPort())
		h.IPID = 7
		whole, err := packet.Parse(h.Append(nil, fmt.Appendf(nil, "%2000s", "answer")))
		must(t, err)
		pieces := whole.Split(1200)
		if m == s.neighbour {
			slices.Reverse(pieces)
			time.Sleep(noteLife / 4)
		}
		s.inject(s.world, pieces...)
		if from, _ := hears(client, "answer", patience); from == nil {
			t.Errorf("%s has no answer", m.addr)
		}
	}
}

// With br_netfilter, the rules see an answer before the host has checked its header.
func TestAnswersComeBackThroughABridge(t *testing.T) {
	s := newSite(t)
	if _, err := os.Stat("/proc/sys/net/bridge/bridge-nf-call-iptables"); err != nil {
		t.Skip("this kernel has no br_netfilter loaded")
	}
	s.h1.do(func() error {
		bridge := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: "br0", HardwareAddr: namespace.UplinkMAC}}
		uplink, err := netlink.LinkByName(namespace.Uplink)
		if err = errors.Join(err, netlink.LinkAdd(bridge)); err != nil {
			return err
		}
		return errors.Join(
			netlink.AddrDel(uplink, &netlink.Addr{IPNet: netlink.NewIPNet(s.host().addr.AsSlice())}), netlink.LinkSetMaster(uplink, bridge),
			namespace.Configure(bridge.Name, s.host().addr, namespace.HubAddr(1), namespace.HubMAC), namespace.AwaitCarrier(bridge.Name),
			os.WriteFile("/proc/sys/net/bridge/bridge-nf-call-iptables", []byte("1"), 0),
		)
	})
	must(t, s.h1.wire(s.h1.look))
	client, server := s.udp(s.neighbour), s.udp(s.world)
	if s.arrives(server, client, s.call(client, server), 3000, patience) == nil {
		t.Error("an answer in pieces is lost")
	}
}

// speak reports whether a machine's ESP reaches the outside.
func (s *site) speak(from machine, wait time.Duration) bool {
	peer, text := s.raw(s.world, esp), "from "+from.addr.String()
	s.sendESP(from, s.world, text)
	sender, _ := hears(peer, text, wait)
	return sender != nil
}
