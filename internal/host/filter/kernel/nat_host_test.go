package kernel

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/nftables"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// These tests are of what masqueraded flows share with each other and with the host: its address, and its rules.

const esp = 50

func (s *site) sendESP(from, to machine, text string) {
	s.inject(from, packet.Header{Src: policy.AddrFrom(from.addr), Dst: policy.AddrFrom(to.addr), Proto: esp}.Append(nil, []byte(text)))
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
	own, peer := s.raw(s.host(), esp), s.raw(s.world, esp)
	s.sendESP(s.host(), s.world, "the host's")
	s.sendESP(s.neighbour, s.world, "the VM's")
	hears(peer, "the VM's", patience)
	s.h1.loseEachTable(func() {
		s.sendESP(s.neighbour, s.world, "the VM's")
		hears(peer, "the VM's", patience)
		s.sendESP(s.world, s.host(), "an answer")
		if from, _ := hears(own, "an answer", patience); from == nil {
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
