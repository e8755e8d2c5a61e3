package kernel

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// answerInPieces gives three, which are full of a letter. All such answers have one identifier.
func (s *site) answerInPieces(client, server *net.UDPConn, letter byte) [][]byte {
	seen, _ := s.arrives(client, server, server.LocalAddr(), 1, patience).(*net.UDPAddr)
	if seen == nil {
		s.Fatal("the call was lost")
	}
	h := datagramOf(s.world, int(endOf(server).Port()), seen.AddrPort())
	h.IPID = 7
	whole, err := packet.Parse(h.Append(nil, bytes.Repeat([]byte{letter}, 3000)))
	must(s, err)
	return whole.Split(1200)
}

func withNoChecksum(pieces [][]byte) [][]byte {
	clear(pieces[0][udpSumAt-ethLen:][:2])
	return pieces
}

// piecesAt counts those that a VM has had, once a datagram that was sent after them has come.
func (s *site) piecesAt(m machine) (n int) {
	s.call(s.udp(m), s.udp(s.world))
	must(s, m.Do(func() error {
		table, err := os.ReadFile("/proc/thread-self/net/snmp")
		lines := bytes.Split(table, []byte("\n"))
		for i, name := range bytes.Fields(lines[0]) {
			if string(name) == "ReasmReqds" {
				_, err = fmt.Sscan(string(bytes.Fields(lines[1])[i]), &n)
			}
		}
		return err
	}))
	return n
}

// A sender numbers its datagrams to each address apart.
func TestPiecesForTwoOfTheHostsAddressesKeepToTheirVMs(t *testing.T) {
	s := newSite(t)
	server, first, second := s.udp(s.world), s.udp(s.near), s.udp(s.neighbour)
	a := s.answerInPieces(first, server, 'a')
	// The host prefers an address on its next hop's network.
	other := namespace.MachineAddr(100)
	s.addAddress(namespace.Uplink, netip.PrefixFrom(other, 16).String())
	s.routeToHost(other, s.h1)
	b := s.answerInPieces(second, server, 'b')
	s.inject(s.world, a[0], b[0], a[1], b[1], b[2], a[2])
	for letter, client := range map[string]*net.UDPConn{"a": first, "b": second} {
		if _, got := hears(client, letter, patience); bytes.Count(got, []byte(letter)) != 3000 {
			t.Errorf("the answer %s is lost or mixed", letter)
		}
	}
}

func (s *site) routeToHost(addr netip.Addr, h *testHost) {
	must(s, s.hub.Do(func() error {
		return netlink.RouteAdd(&netlink.Route{Dst: netlink.NewIPNet(addr.AsSlice()), Gw: h.config.Tunnel.Addr().AsSlice()})
	}))
}

// Each connected socket numbers its own datagrams, so two that are under way may have one identifier.
func TestPiecesThatMayBeAnothersGoToNoVM(t *testing.T) {
	for _, rival := range []string{"a VM", "the host"} {
		t.Run(rival, func(t *testing.T) {
			s := newSite(t)
			server, rivals := s.udp(s.world), s.udp(map[string]machine{"a VM": s.near, "the host": s.host()}[rival])
			a, b := s.answerInPieces(rivals, server, 'a'), s.answerInPieces(s.udp(s.neighbour), server, 'b')
			s.inject(s.world, a[0], b[0], a[1], a[2])
			if n := s.piecesAt(s.neighbour); n > 0 {
				t.Errorf("the VM has had %d pieces", n)
			}
		})
	}
}

// The first piece of one answer is lost, and the rest of the other is lost or late.
func TestAPieceThatLacksItsFirstReachesNoOtherVM(t *testing.T) {
	for name, mix := range map[string]func(a, b [][]byte) [][]byte{
		"a part":           func(a, b [][]byte) [][]byte { return [][]byte{b[0], a[1]} },
		"a whole":          func(a, b [][]byte) [][]byte { return [][]byte{b[0], a[1], a[2]} },
		"the middle":       func(a, b [][]byte) [][]byte { return [][]byte{b[0], a[1], b[1], b[2]} },
		"the end":          func(a, b [][]byte) [][]byte { return [][]byte{b[0], b[1], a[2]} },
		"the host's queue": func(a, b [][]byte) [][]byte { return [][]byte{a[2], a[1], b[0]} },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			server, client := s.udp(s.world), s.udp(s.neighbour)
			a, b := s.answerInPieces(s.udp(s.near), server, 'a'), s.answerInPieces(client, server, 'b')
			s.inject(s.world, mix(a, b)...)
			if n := s.piecesAt(s.neighbour); n > 0 {
				t.Errorf("the VM has had %d pieces", n)
			}
		})
	}
}

// Linux gives up on a datagram once 64 other pieces have come from its sender.
func TestAnAnswerWithNoChecksumIsPutTogetherByTheHost(t *testing.T) {
	s := newSite(t)
	server, first, second := s.udp(s.world), s.udp(s.near), s.udp(s.neighbour)
	a, b := withNoChecksum(s.answerInPieces(first, server, 'a')), withNoChecksum(s.answerInPieces(second, server, 'b'))
	other := slices.Clone(a[1])
	other[ipIDAt]++
	s.inject(s.world, slices.Concat(b[:1], slices.Repeat([][]byte{other}, 70), a[1:], a[:1])...)
	if n := s.piecesAt(s.neighbour); n > 0 {
		t.Errorf("the VM has had %d pieces", n)
	}
	if _, got := hears(first, "a", patience); bytes.Count(got, []byte("a")) != 3000 {
		t.Error("the answer is lost or mixed")
	}
}

func TestAnswersInPiecesOfAnySizeAndProtocolArrive(t *testing.T) {
	s := newSite(t)
	client, server := s.udp(s.neighbour), s.udp(s.world)
	seen := s.call(client, server)
	for _, size := range []int{1473, 1474, 1475, 1476, 2953, 65507} {
		if s.arrives(server, client, seen, size, patience) == nil {
			t.Errorf("%d bytes are lost", size)
		}
	}
	send := func(from machine, h packet.Header) {
		whole, err := packet.Parse(h.Append(nil, fmt.Appendf(nil, "%3001s", "large")))
		must(t, err)
		s.inject(from, whole.Split(1200)...)
	}
	vm, host, world := policy.AddrFrom(s.neighbour.addr), policy.AddrFrom(s.host().addr), policy.AddrFrom(s.world.addr)
	_, served := s.connect(s.neighbour, s.world)
	peer := s.raw(s.world, esp)
	s.sendESP(s.neighbour, s.world, "subscribe")
	hears(peer, "subscribe", patience)
	for _, h := range []packet.Header{
		{Src: vm, Dst: world, Proto: packet.ICMP, Type: packet.EchoRequest, EchoID: 7, IPID: 1},
		{Src: world, Dst: host, Proto: packet.TCP, SrcPort: endOf(served).Port(), DstPort: uint16(served.RemoteAddr().(*net.TCPAddr).Port), Flags: packet.ACK, IPID: 2},
		{Src: world, Dst: host, Proto: esp, IPID: 3},
	} {
		sink := s.raw(s.neighbour, int(h.Proto))
		send(map[policy.Addr]machine{vm: s.neighbour, world: s.world}[h.Src], h)
		if from, _ := hears(sink, "large", patience); from == nil {
			t.Errorf("the answer in protocol %d is lost", h.Proto)
		}
	}
}

// largeAnswersAtOnce has neighbour get answers of 65,000 bytes whose pieces take turns, and gives how many arrive.
func (s *site) largeAnswersAtOnce(answers int) (arrived int) {
	var clients []*net.UDPConn
	var pieces [][][]byte
	for i := range answers {
		client, server := s.udp(s.neighbour), s.udp(s.world)
		h := datagramOf(s.world, int(endOf(server).Port()), s.call(client, server).AddrPort())
		h.IPID = uint16(100*answers + i)
		whole, err := packet.Parse(h.Append(nil, fmt.Appendf(nil, "%65000s", "large")))
		must(s, err)
		clients, pieces = append(clients, client), append(pieces, whole.Split(1480))
	}
	var turns [][]byte
	for n := range pieces[0] {
		for _, of := range pieces {
			turns = append(turns, of[n])
		}
	}
	s.inject(s.world, turns...)
	s.piecesAt(s.neighbour)
	for _, client := range clients {
		if from, _ := hears(client, "large", time.Second); from != nil {
			arrived++
		}
	}
	return arrived
}

func TestTwoOfTheLargestAnswersArriveAtOnce(t *testing.T) {
	s := newSite(t)
	for range 3 { // The ring comes round.
		if n := s.largeAnswersAtOnce(2); n != 2 {
			t.Fatalf("%d arrived", n)
		}
	}
	if drops, err := s.h1.Drops(2); err != nil || drops.To[packet.FlowLimit]+drops.To[packet.BadFragment] != 0 {
		t.Errorf("the drops are %v: %v", drops, err)
	}
}

func TestPiecesThatTheRingLosesAreCounted(t *testing.T) {
	s := newSite(t)
	arrived := s.largeAnswersAtOnce(4)
	if drops, err := s.h1.Drops(2); err != nil || arrived == 4 || drops.To[packet.BadFragment] == 0 || drops.From[packet.BadFragment]+drops.From[packet.FlowLimit]+drops.To[packet.FlowLimit] != 0 {
		t.Errorf("%d arrived, and the drops are %v: %v", arrived, drops, err)
	}
}

func TestADatagramThatHasLeftKeepsNoNote(t *testing.T) {
	s := newSite(t)
	client, server := s.udp(s.neighbour), s.udp(s.world)
	if s.arrives(client, server, server.LocalAddr(), 3000, patience) == nil {
		t.Fatal("the datagram is lost")
	}
	if n := entries(t, s.h1.instance.nat.Notes); n != 0 {
		t.Errorf("%d notes are left", n)
	}
}

func TestAnIdentifierIsFreeOnceItsDatagramIsWholeOrItsContestIsOver(t *testing.T) {
	s := newSite(t)
	server, first, second := s.udp(s.world), s.udp(s.near), s.udp(s.neighbour)
	a, b := s.answerInPieces(first, server, 'a'), s.answerInPieces(second, server, 'b')
	arrives := func(client *net.UDPConn, letter string, pieces ...[]byte) {
		t.Helper()
		s.inject(s.world, pieces...)
		if from, _ := hears(client, letter, patience); from == nil {
			t.Fatalf("the answer %s is lost", letter)
		}
	}
	arrives(first, "a", a...)
	arrives(second, "b", b...)
	s.inject(s.world, a[0], b[0])
	s.piecesAt(s.neighbour)
	time.Sleep(2 * stragglerWait)
	arrives(second, "b", b...)
}

// A tap takes a frame of any size from its guest, as this port does once its MTU is raised.
func TestAPieceThatIsTooLargeToLeaveKeepsTheOthersIn(t *testing.T) {
	s := newSite(t)
	server := s.udp(s.world)
	s.call(s.udp(s.neighbour), server)
	widen := func(name string) error {
		link, err := netlink.LinkByName(name)
		if err != nil {
			return err
		}
		return netlink.LinkSetMTU(link, maxPiece)
	}
	must(t, errors.Join(s.h1.AtPort(2, widen), s.neighbour.Do(func() error { return widen("eth0") })))
	h := datagramOf(s.neighbour, 7000, endOf(server))
	h.IPID = 7
	whole, err := packet.Parse(h.Append(nil, make([]byte, 2*(maxPiece-ipLen))))
	must(t, err)
	// Only the last but one is too large.
	small, large := whole.Split(ipLen+(maxPiece-ipLen)/5), whole.Split(maxPiece)
	s.inject(s.neighbour, slices.Concat(small[:5], large[1:])...)
	s.call(s.udp(s.neighbour), s.udp(s.world))
	if held := s.statistics(s.world, "sockstat"); !strings.Contains(held, "FRAG: inuse 0 ") {
		t.Errorf("the server has %s", held)
	}
	drops, err := s.h1.Drops(2)
	if must(t, err); drops.From[packet.Malformed] != 1 {
		t.Errorf("the VM's drops are %v", drops.From)
	}
}
