package kernel

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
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

// Two VMs had connections to one server, from one port of two of the host's addresses.
func TestKnownTheUpgradeEndsTwinConnections(t *testing.T) {
	client, server := newSite(t).twinOfAnOldConnection(nl.TCP_CONNTRACK_ESTABLISHED)
	_, err := client.Write([]byte{0})
	known.Issue(t, errors.Join(err, download(client, server)) != nil)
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
