package kernel

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/google/nftables"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// crowd fills both tables' set with flows to peers that no test has.
func (h *testHost) crowd(set string, count int) {
	var keys []mappingKey
	for i := range count {
		keys = append(keys, mappingKey{peer: bpf.NewBE32(240<<24 | uint32(i)), proto: bpf.NewBE16(esp)})
	}
	must(h.t, h.net.rules.addToBoth(set, elementsOf(keys)))
}

func (h *testHost) isLearning() bool {
	h.net.rules.mu.Lock()
	defer h.net.rules.mu.Unlock()
	return h.net.rules.refill.learning
}

func (h *testHost) awaitLearning() {
	for start := time.Now(); h.isLearning(); time.Sleep(time.Millisecond) {
		if time.Since(start) > patience {
			h.t.Fatal("the new table never learns the host's flows")
		}
	}
}

// Linux takes seconds to read a set of this size.
func TestNeitherAStartNorAnEndWaitsForALargeSet(t *testing.T) {
	s := newSite(t)
	s.h1.crowd(hostsSet, 300_000)
	if s.h1.restart(); !s.h1.isLearning() {
		t.Fatal("the start has waited for the copy")
	}
	s.exchange(s.raw(s.neighbour, esp), s.raw(s.world, esp), esp)
	must(t, s.h1.Close())
	if !s.h1.isLearning() {
		t.Error("the end has waited for the copy")
	}
	s.h1.open()
}

// crowdedTunnel has the host and a VM speak ESP to one peer, among more flows than a repair copies. Its check fails if the VM gets the answer.
func (s *site) crowdedTunnel() (check func()) {
	hostGets, peer := s.watchESP(), s.raw(s.world, esp)
	s.h1.crowd(hostsSet, 10*mostInARepair)
	s.sendESP(s.host(), s.world, "the host's")
	return func() {
		s.sendESP(s.neighbour, s.world, "the VM's")
		hears(peer, "the VM's", patience)
		if !hostGets("an answer") {
			s.Fatal("the host has lost its peer")
		}
	}
}

func TestATableThatIsLearningTakesNoFlowOfTheHosts(t *testing.T) {
	s := newSite(t)
	check := s.crowdedTunnel()
	s.h1.stop()
	s.h1.repairs.Wait()
	// The flow is in none of the part that the repair copies.
	s.h1.do(flushRuleset)
	must(t, s.h1.wire(s.h1.look))
	s.h1.do(func() error {
		var conn nftables.Conn
		conn.FlushSet(setOf(rulesTable, hostsSet))
		return conn.Flush()
	})
	check()
	own, peer := s.raw(s.neighbour, esp+1), s.raw(s.world, esp+1)
	s.exchange(own, peer, esp+1)
}

func TestTheHostKeepsItsTunnelAmongManyFlows(t *testing.T) {
	s := newSite(t)
	check := s.crowdedTunnel()
	own, peer := s.raw(s.neighbour, esp+1), s.raw(s.world, esp+1)
	for _, loseTable := range []func(){s.h1.restart, s.h1.Tamper, s.h1.restart} {
		loseTable()
		check()
		s.h1.awaitLearning()
		check()
		s.exchange(own, peer, esp+1)
	}
}

func TestATableLearnsThoughStrayPacketsHaveFilledTheOther(t *testing.T) {
	s := newSite(t)
	hostGets, peer, r := s.watchESP(), s.raw(s.world, esp), s.h1.net.rules
	stray := func(proto uint8) {
		s.inject(s.world, packet.Header{Src: policy.AddrFrom(s.world.addr), Dst: policy.AddrFrom(s.host().addr), Proto: proto}.Append(nil, []byte("stray")))
		s.call(s.udp(s.neighbour), s.udp(s.world)) // It has arrived by now.
	}
	s.h1.stop()
	s.h1.repairs.Wait()
	if !hostGets("the first") {
		t.Fatal("the host does not hear its peer")
	}
	s.h1.crowd(receivedSet, int(setOf(rulesTable, receivedSet).Size)-1)
	s.h1.Tamper()
	stray(esp + 1)
	ctx := context.Background()
	if err := r.learnHostsFlows(ctx, r.refill); err == nil || !s.h1.isLearning() {
		t.Fatal("the table steers without all of the host's flows")
	}
	stray(esp + 2)
	if must(t, r.learnHostsFlows(ctx, r.refill)); s.h1.isLearning() {
		t.Fatal("the table is still learning")
	}
	s.sendESP(s.neighbour, s.world, "the VM's")
	hears(peer, "the VM's", patience)
	if !hostGets("the second") {
		t.Error("the host has lost its peer")
	}
}

func TestAMappedFlowIsCopiedByItsKey(t *testing.T) {
	s := newSite(t)
	s.exchange(s.raw(s.neighbour, esp), s.raw(s.world, esp), esp)
	s.h1.stop()
	s.h1.repairs.Wait()
	s.h1.crowd(listedSet, 100)
	s.h1.do(flushRuleset)
	must(t, s.h1.wire(s.h1.look))
	must(t, s.h1.copyMapped(context.Background(), s.h1.net.rules.refill))
	s.h1.do(func() error {
		elements, err := new(nftables.Conn).GetSetElements(setOf(rulesTable, listedSet))
		want := mappingKey{peer: bpf.NewBE32(uint32(policy.AddrFrom(s.world.addr))), proto: bpf.NewBE16(esp)}.inSets()
		if len(elements) != 1 || !slices.Equal(elements[0].Key, want) || elements[0].Expires == 0 {
			t.Errorf("the new table lists %v", elements)
		}
		return err
	})
}

// The agent ends before the table that a flush took has learnt the host's flows, of which a repair copies one in a hundred.
func TestKnownARestartJustAfterAFlushGivesACrowdedHostsTunnelToAVM(t *testing.T) {
	s := newSite(t)
	own, peer := s.raw(s.neighbour, esp), s.raw(s.world, esp)
	s.h1.crowd(hostsSet, 100*mostInARepair)
	s.sendESP(s.host(), s.world, "the host's")
	s.h1.stop()
	s.h1.repairs.Wait()
	s.h1.Tamper()
	s.h1.restart()
	s.sendESP(s.neighbour, s.world, "the VM's")
	hears(peer, "the VM's", patience)
	s.sendESP(s.world, s.host(), "for the host")
	from, _ := hears(own, "for the host", patience)
	known.Race(t, from != nil)
}

// exchange has a VM call the outside in a protocol with no ports, and get the answer.
func (s *site) exchange(own, peer *net.IPConn, proto uint8) {
	send := func(from, to machine, at *net.IPConn, text string) {
		s.inject(from, packet.Header{Src: policy.AddrFrom(from.addr), Dst: policy.AddrFrom(to.addr), Proto: proto}.Append(nil, []byte(text)))
		if sender, _ := hears(at, text, patience); sender == nil {
			s.Fatalf("%s is lost", text)
		}
	}
	send(s.neighbour, s.world, peer, "the call")
	send(s.world, s.host(), own, "the answer")
}

// The flush comes before the spare table has had the VMs' flows.
func TestKnownAFlushJustAfterAStartLosesListedFlows(t *testing.T) {
	s := newSite(t)
	own := s.raw(s.neighbour, esp)
	s.exchange(own, s.raw(s.world, esp), esp)
	s.h1.stop()
	s.h1.repairs.Wait()
	s.h1.net.rules.conn.FlushSet(setOf(spareTable, listedSet))
	must(t, s.h1.net.rules.conn.Flush())
	s.h1.Tamper()
	must(t, s.h1.copyMapped(context.Background(), s.h1.net.rules.refill))
	s.sendESP(s.world, s.host(), "news")
	from, _ := hears(own, "news", brief)
	known.Issue(t, from == nil)
}

func (r *natRules) addToBoth(set string, elements []nftables.SetElement) (err error) {
	for _, table := range bothTables {
		err = errors.Join(err, inMessages(setOf(table, set), elements, r.lockAndAdd))
	}
	return err
}

func elementsOf(keys []mappingKey) (elements []nftables.SetElement) {
	for _, k := range keys {
		elements = append(elements, nftables.SetElement{Key: k.inSets(), Timeout: flow.DatagramIdle})
	}
	return elements
}
