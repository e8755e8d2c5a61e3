package kernel

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cilium/ebpf/asm"
	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// leaveAsRelease030 stops the first host's agent, and has the host masquerade as that release did.
func (s *site) leaveAsRelease030() {
	// That release's gate only lets frames in.
	old, err := s.h1.instance.load("old_gate", ownLicence, bpf.Program(s.h1.instance.GateScratch, func(b *bpf.Builder) {
		b.Helper(asm.FnSkbChangeType, bpf.Packet, unix.PACKET_HOST)
		b.Return(pass)
	}))
	must(s, err)
	s.h1.stop()
	s.h1.repairs.Wait()
	must(s, s.h1.wire(func() error {
		gate, err := s.h1.net.host.LinkByName(gateName)
		return errors.Join(err, attach(s.h1.net.host, gate, arriving(old)))
	}))
	must(s, s.h1.Close())
	s.h1.do(flushRuleset)
	s.addOldChains()
}

func (s *site) addOldChains() {
	s.h1.do(func() error {
		var conn nftables.Conn
		conn.AddTable(rulesTable)
		for i, name := range oldSets {
			must(s, conn.AddSet(&nftables.Set{Table: rulesTable, ID: uint32(1 + i), Name: name, KeyType: nftables.TypeIPAddr}, nil))
		}
		conn.AddChain(&nftables.Chain{Table: rulesTable, Name: "limit"})
		conn.AddRule(&nftables.Rule{Table: rulesTable, Exprs: append(marked(markMasquerade), &expr.Masq{}), Chain: conn.AddChain(&nftables.Chain{
			Table: rulesTable, Name: "masquerade", Type: nftables.ChainTypeNAT, Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityNATSource,
		})})
		return conn.Flush()
	})
}

// upgrade starts the agent, and waits until the host tracks none of neighbour's flows.
func (s *site) upgrade() {
	s.h1.open()
	// To read the host's table costs as much as a round of the takeover.
	takingOver := func() bool {
		s.h1.net.rules.mu.Lock()
		defer s.h1.net.rules.mu.Unlock()
		return s.h1.net.rules.takingOver
	}
	for start := time.Now(); takingOver() || s.h1.trackedFrom(s.neighbour.addr) > 0; time.Sleep(brief) {
		if time.Since(start) > patience {
			s.Fatal("the host still tracks the flows")
		}
	}
}

// holdTakeover puts the first host in one round of a takeover, and lets it go no further.
func (s *site) holdTakeover(stage takeover) {
	s.h1.stop()
	s.h1.repairs.Wait()
	must(s, s.h1.wire(func() error {
		s.h1.net.takeover, s.h1.net.rules.takingOver, s.h1.net.rules.installed = stage, true, nil
		return s.h1.openOutside()
	}))
}

// No round that could find the second connection is left.
func TestAConnectionOnAClosedOnesPortsOutlivesTheUpgrade(t *testing.T) {
	s := newSite(t)
	listener := s.listen(s.world)
	s.holdTakeover(leaveAll)
	first, _ := s.dial(s.neighbour, 7000, listener)
	must(t, errors.Join(first.SetLinger(0), first.Close()))
	s.holdTakeover(leaveOpen)
	client, server := s.dial(s.neighbour, 7000, listener)
	s.holdTakeover(leaveNone)
	must(t, download(server, client))
}

// Earlier flows have left a mapping in nearly every place.
func TestABusyVMsNewConnectionsOutliveTheUpgrade(t *testing.T) {
	s := newSite(t)
	s.call(s.udp(s.neighbour), s.udp(s.world))
	var flood [][]byte
	for port := range 3 * flow.MinRoom {
		flood = append(flood, datagramOf(s.neighbour, 1, netip.AddrPortFrom(s.world.addr, uint16(1+port))).Append(nil, nil))
	}
	s.inject(s.neighbour, flood...)
	s.holdTakeover(leaveAll)
	listener, idle := s.listen(s.world), map[net.Conn]net.Conn{}
	for range 5 {
		client, server := s.dial(s.neighbour, 0, listener)
		idle[client] = server
	}
	must(t, s.h1.takeOverFlows(t.Context()))
	for client, server := range idle {
		must(t, download(server, client))
	}
}

// Linux would forget the flow, and choose its port for a new one, which the rules would have to drop.
func TestAnOldFlowStaysTrackedThroughTheUpgrade(t *testing.T) {
	const life = 3 * time.Second
	s := newSite(t)
	s.holdTakeover(leaveAll)
	s.h1.do(func() error {
		return os.WriteFile("/proc/sys/net/netfilter/nf_conntrack_udp_timeout", fmt.Append(nil, life.Seconds()), 0)
	})
	server := s.udp(s.world)
	s.call(s.udpAt(s.neighbour, 50_000), server)
	must(t, s.h1.reserveTracked(t.Context(), s.h1.net.host, map[policy.Addr]bool{}))
	if time.Sleep(life + brief); s.h1.trackedFrom(s.neighbour.addr) != 1 {
		t.Error("the host has forgotten the flow")
	}
}

// speak has a VM send in a protocol with no ports, and reports whether that has left.
func (s *site) speak(from machine, wait time.Duration) bool {
	peer := s.raw(s.world, esp)
	s.sendESP(from, s.world, "subscribe")
	sender, _ := hears(peer, "subscribe", wait)
	return sender != nil
}

// Tracking has lost the first VM's flow, or could tell it from the second's by something that the gate does not see.
func TestNoRivalOfAnOldFlowBeginsInTheUpgrade(t *testing.T) {
	for name, beforeTheRules := range map[string]bool{"it began before the rules": true, "it began under them": false} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.call(s.udp(s.near), s.udp(s.world))
			s.holdTakeover(leaveAll)
			if s.addOldChains(); !s.speak(s.neighbour, patience) {
				t.Fatal("the old way is closed")
			}
			if conn := s.h1.net.rules.conn; beforeTheRules {
				for _, table := range bothTables {
					conn.FlushSet(setOf(table, takenSet))
				}
				must(t, errors.Join(conn.Flush(), s.h1.reserveTracked(t.Context(), s.h1.net.host, map[policy.Addr]bool{})))
			}
			must(t, s.h1.net.host.ConntrackTableFlush(netlink.ConntrackTable))
			for _, stage := range []takeover{leaveAll, leaveOpen, leaveNoneYet} {
				if s.holdTakeover(stage); s.speak(s.near, brief) {
					t.Errorf("a rival began in stage %d", stage)
				}
			}
		})
	}
}

// The flow's record has gone, and its peer may go on sending.
func TestAnOldFlowThatGetsNoMappingLeavesItsPortAtRest(t *testing.T) {
	s := newSite(t)
	s.leaveAsRelease030()
	server := netip.AddrPortFrom(s.world.addr, 80)
	s.track(nl.TCP_CONNTRACK_ESTABLISHED, netip.AddrPortFrom(s.neighbour.addr, 7000), server, netip.AddrPortFrom(s.host().addr, sharedPorts.first))
	if s.upgrade(); len(s.holders(s.h1.instance.nat.Resting, server)) != 1 {
		t.Error("the port is free")
	}
}

// track has the first host believe that it masquerades a VM's connection as an address and a port.
func (s *site) track(state uint8, from, to, as netip.AddrPort) {
	tuple := func(from, to netip.AddrPort) netlink.IPTuple {
		return netlink.IPTuple{Protocol: packet.TCP, SrcIP: from.Addr().AsSlice(), SrcPort: from.Port(), DstIP: to.Addr().AsSlice(), DstPort: to.Port()}
	}
	s.h1.do(func() error {
		return netlink.ConntrackCreate(netlink.ConntrackTable, unix.AF_INET, &netlink.ConntrackFlow{
			FamilyType: unix.AF_INET, TimeOut: 600, Forward: tuple(from, to), Reverse: tuple(to, as), ProtoInfo: &netlink.ProtoInfoTCP{State: state},
		})
	})
}

// twinOfAnOldConnection has neighbour open a connection under release 0.3.0. Another VM has one in some state, on the same port of another address.
func (s *site) twinOfAnOldConnection(state uint8) (client, server net.Conn) {
	s.leaveAsRelease030()
	client, server = s.connect(s.neighbour, s.world)
	port, second := uint16(server.RemoteAddr().(*net.TCPAddr).Port), netip.MustParseAddr("192.0.2.9")
	s.track(state, netip.AddrPortFrom(s.near.addr, port), endOf(server), netip.AddrPortFrom(second, port))
	s.upgrade()
	return client, server
}

func TestTheUpgradeGivesNoVMAFlowThatLooksLikeAnothers(t *testing.T) {
	s := newSite(t)
	s.twinOfAnOldConnection(nl.TCP_CONNTRACK_SYN_SENT) // which may open at any moment
	if mapped, resting := s.h1.mappings(), entries(t, s.h1.instance.nat.Resting); mapped != 0 || resting != 1 {
		t.Errorf("%d ports are mapped, and %d rest", mapped, resting)
	}
}

func TestAClosedTwinCostsNoConnectionInTheUpgrade(t *testing.T) {
	must(t, download(newSite(t).twinOfAnOldConnection(nl.TCP_CONNTRACK_TIME_WAIT)))
}

// Linux tells associations of SCTP apart by their ports, and the gate does not.
func TestAssociationsWithOnePeerAreContested(t *testing.T) {
	host, peer, a, b := net.IPv4(192, 0, 2, 1), net.IPv4(192, 0, 2, 2), net.IPv4(10, 64, 0, 1), net.IPv4(10, 64, 0, 2)
	from := func(addr net.IP, port uint16) *netlink.ConntrackFlow {
		return &netlink.ConntrackFlow{
			Forward: netlink.IPTuple{Protocol: unix.IPPROTO_SCTP, SrcIP: addr, SrcPort: port, DstIP: peer, DstPort: 3868},
			Reverse: netlink.IPTuple{Protocol: unix.IPPROTO_SCTP, SrcIP: peer, SrcPort: 3868, DstIP: host, DstPort: port},
		}
	}
	called := from(host, 2)
	called.Forward, called.Reverse = called.Reverse, called.Forward
	for name, c := range map[string]struct {
		second          *netlink.ConntrackFlow
		sole, contested int
	}{"the same VM's": {from(a, 2), 2, 0}, "another VM's": {from(b, 2), 0, 1}, "the host's": {from(host, 2), 0, 1}, "one to the host": {called, 0, 1}} {
		if sole, contested := sortTracked([]*netlink.ConntrackFlow{from(a, 1), c.second}); len(sole) != c.sole || len(contested) != c.contested {
			t.Errorf("beside %s, %d flows can be mapped and %d keys are contested", name, len(sole), len(contested))
		}
	}
}

func TestTheHostsConnectionStepsAsideForAnOlderOne(t *testing.T) {
	s := newSite(t)
	s.leaveAsRelease030()
	client, server := s.connect(s.neighbour, s.world)
	s.upgrade()
	var listener net.Listener
	must(t, s.world.Do(func() (err error) {
		listener, err = net.Listen("tcp4", server.LocalAddr().String())
		return err
	}))
	defer listener.Close()
	var own net.Conn
	must(t, s.host().Do(func() (err error) {
		own, err = (&net.Dialer{LocalAddr: server.RemoteAddr(), Timeout: patience}).Dial("tcp4", server.LocalAddr().String())
		return err
	}))
	defer own.Close()
	served, err := listener.Accept()
	must(t, err)
	defer served.Close()
	must(t, errors.Join(download(client, server), download(own, served)))
}

func TestNoDatagramIsLostInTheUpgrade(t *testing.T) {
	s := newLoneSite(t) // The takeover needs over a second of CPU under the race detector, and the others' floods leave it a fifteenth.
	s.leaveAsRelease030()
	server, streamer, subscriber := s.udp(s.world), s.udp(s.world), s.udpAt(s.neighbour, int(sharedPorts.first))
	stream := s.call(subscriber, streamer)
	var others [][]byte // These make the takeover last.
	for port := range 5000 {
		others = append(others, datagramOf(s.near, 40_000+port, netip.AddrPortFrom(s.world.addr, 9)).Append(nil, nil))
	}
	s.call(s.udp(s.near), server)
	s.inject(s.near, others...)
	var callers []net.Addr
	var done atomic.Bool
	var traffic sync.WaitGroup
	traffic.Go(func() {
		for port := 40_000; !done.Load() && port < 45_000; port++ {
			s.inject(s.neighbour, datagramOf(s.neighbour, port, endOf(server)).Append(nil, []byte("question")))
			from, _ := hears(server, "question", patience)
			if from == nil || s.arrives(streamer, subscriber, stream, 1, patience) == nil {
				t.Error("a question or the stream was lost")
				return
			}
			callers = append(callers, from)
			time.Sleep(time.Millisecond)
		}
	})
	func() {
		defer traffic.Wait()
		defer done.Store(true)
		s.upgrade()
	}()
	answers := s.raw(s.neighbour, packet.UDP)
	for i, caller := range callers {
		_, err := server.WriteTo([]byte("answer"), caller)
		if from, _ := hears(answers, "answer", patience); from == nil {
			t.Fatalf("question %d of %d has no answer: %v", i, len(callers), err)
		}
	}
}

// The takeover is held in its first round, before it has mapped the old flows.
func TestNoNewFlowTakesAnOldOnesPortInTheUpgrade(t *testing.T) {
	s := newSite(t)
	s.holdTakeover(leaveAll)
	client, server := s.connect(s.neighbour, s.world)
	must(t, download(client, server))
	for _, port := range []int{
		server.RemoteAddr().(*net.TCPAddr).Port,
		s.call(s.udpAt(s.neighbour, int(sharedPorts.first)), s.udp(s.world)).Port,
		s.call(s.udpAt(s.neighbour, int(privatePorts.first)), s.udp(s.world)).Port,
	} {
		if port < int(otherPorts.first) || port > int(otherPorts.last) {
			t.Errorf("a new flow has port %d", port)
		}
	}
}

func TestFlowsThatRelease030MasqueradedGoOn(t *testing.T) {
	s := newSite(t)
	s.leaveAsRelease030()
	client, server := s.connect(s.neighbour, s.world)
	answerer := s.udp(s.world)
	askers := map[*net.UDPConn]*net.UDPAddr{}
	for _, port := range []int{5060, int(sharedPorts.first), 50_000} {
		asker := s.udpAt(s.neighbour, port)
		askers[asker] = s.call(asker, answerer)
	}

	s.h1.open()
	for start := time.Now(); s.h1.trackedFrom(s.neighbour.addr) > 0; {
		if must(t, download(client, server)); time.Since(start) > patience {
			t.Fatal("the host still tracks the flows")
		}
	}
	s.h1.restart()
	must(t, download(client, server))
	for asker, seen := range askers {
		if s.arrives(answerer, asker, seen, 1, patience) == nil || s.call(asker, answerer).Port != seen.Port {
			t.Errorf("the flow from %s has lost its port", seen)
		}
	}
	if s.h1.net.rules.takingOver {
		t.Error("the old chains are left")
	}
}

func (h *testHost) trackedFrom(addr netip.Addr) (n int) {
	flows, err := h.net.host.ConntrackTableList(netlink.ConntrackTable, unix.AF_INET)
	must(h.t, err)
	for _, f := range flows {
		if f.Forward.SrcIP.Equal(addr.AsSlice()) {
			n++
		}
	}
	return n
}

// The second connection begins between the reading of the host's table and the mapping of its flows.
func TestNoConnectionGetsAClosedOnesPortInTheUpgrade(t *testing.T) {
	s := newSite(t)
	listener := s.listen(s.world)
	s.holdTakeover(leaveAll)
	first, _ := s.dial(s.neighbour, 7000, listener)
	must(t, errors.Join(first.SetLinger(0), first.Close()))
	var tracked []*netlink.ConntrackFlow
	for start := time.Now(); !slices.ContainsFunc(tracked, isClosed) && time.Since(start) < patience; {
		s.h1.do(func() (err error) {
			tracked, err = netlink.ConntrackTableList(netlink.ConntrackTable, unix.AF_INET)
			return err
		})
	}
	client, server := s.dial(s.neighbour, 7000, listener)
	must(t, s.h1.wire(func() (err error) {
		for _, r := range s.h1.instance.rooms.byVM {
			_, failed := s.h1.instance.adoptFlows(r, tracked, nil)
			err = errors.Join(err, failed)
		}
		return err
	}))
	must(t, download(server, client))
}

// reopenInTheFirstRound gives a connection that took the ports of one of release 0.3.0's, which was open when that round read the host's table.
func (s *site) reopenInTheFirstRound(port uint16) (client, server net.Conn) {
	listener := s.listen(s.world)
	s.holdTakeover(leaveAll)
	s.addOldChains()
	conn := s.h1.net.rules.conn
	for _, table := range bothTables {
		conn.FlushChain(&nftables.Chain{Table: table, Name: "old_way"}) // That release keeps the VM's port.
	}
	must(s, conn.Flush())
	first, served := s.dial(s.neighbour, int(port), listener)
	s.holdTakeover(leaveAll)
	tracked, err := s.h1.net.host.ConntrackTableList(netlink.ConntrackTable, unix.AF_INET)
	must(s, errors.Join(err, first.SetLinger(0), first.Close()))
	_, _ = served.Read(make([]byte, 1)) // The reset has passed the host.
	client, server = s.dial(s.neighbour, int(port), listener)
	must(s, errors.Join(s.h1.adoptTracked(s.Context(), tracked, map[policy.Addr]bool{}, map[mappingKey]bool{}), s.h1.takeOverFlows(s.Context())))
	return client, server
}

func TestAConnectionThatReopensInTheFirstRoundOutlivesTheUpgrade(t *testing.T) {
	client, server := newSite(t).reopenInTheFirstRound(7000)
	must(t, download(server, client))
}

// The takeover lasts a second at least, and the VM goes at its start.
func TestAnAddressesNextOwnerGetsNoFlowOfRelease030(t *testing.T) {
	s := newSite(t)
	s.leaveAsRelease030()
	server := s.udp(s.world)
	old := s.call(s.udpAt(s.neighbour, 7000), server)
	s.h1.open()
	must(t, s.h1.Unplug(2))
	routes, err := s.h1.net.host.RouteGet(s.neighbour.addr.AsSlice())
	gate, gateErr := s.h1.net.host.LinkByName(gateName)
	must(t, gateErr)
	if (err != nil || routes[0].LinkIndex != gate.Attrs().Index) && s.h1.trackedFrom(s.neighbour.addr) > 0 {
		t.Error("the old flow's answers go wherever the network has the address")
	}
	next := siteVMs[1]
	next.ID = 9
	s.enforce(1, policy.Op{Kind: policy.PutVM, VM: next})
	heir := s.udpAt(machine{stackVM(t, s.h1.Filter, next), s.neighbour.addr}, 7000)
	if s.h1.trackedFrom(s.neighbour.addr) > 0 || s.arrives(server, heir, old, 1, brief) != nil {
		t.Error("the next owner has the old flow")
	}
	if s.call(heir, server); s.arrives(server, heir, old, 1, brief) != nil {
		t.Error("it got the old flow's answer once it had a flow on the same ports")
	}
}

func TestARebootDoesNotWaitForTheTakeover(t *testing.T) {
	s := newSite(t)
	s.leaveAsRelease030()
	server := s.udp(s.world)
	s.call(s.udpAt(s.neighbour, 7000), server)
	s.h1.open()
	s.h1.stop()
	if s.h1.repairs.Wait(); s.h1.isTakenOver() {
		t.Skip("the takeover has ended already")
	}
	must(t, s.h1.Unplug(2))
	rebooted := s.udpAt(machine{stackVM(t, s.h1.Filter, siteVMs[1]), s.neighbour.addr}, 7000)
	s.call(rebooted, server)
}

func TestTheNextAgentDeletesTheOldFlowsOfAVMThatHasGone(t *testing.T) {
	for name, leave := range map[string]func(*site){
		"it went under the last": func(s *site) {
			s.h1.open()
			s.holdTakeover(leaveAll)
			must(s, errors.Join(s.h1.Unplug(2), s.h1.Close()))
		},
		"only its port went": func(s *site) {
			s.h1.open()
			s.holdTakeover(leaveAll)
			must(s, errors.Join(s.h1.deletePort(2), s.h1.Close()))
		},
		"the last was stopped in its last step": func(s *site) {
			s.h1.open()
			s.holdTakeover(leaveNone)
			must(s, s.h1.Unplug(2))
			stopped, stop := context.WithCancel(s.Context())
			stop()
			_ = s.h1.endTakeover(stopped, s.h1.net.host, s.h1.vmAddrs()) // Only what it leaves matters.
			must(s, s.h1.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.leaveAsRelease030()
			server, container := s.udp(s.world), netip.MustParseAddrPort("172.17.0.2:7000")
			s.call(s.udpAt(s.neighbour, 7000), server)
			s.track(nl.TCP_CONNTRACK_ESTABLISHED, container, endOf(server), netip.AddrPortFrom(s.host().addr, 7001))
			leave(s)
			if s.upgrade(); s.h1.trackedFrom(container.Addr()) != 1 {
				t.Error("a container's flow has gone too")
			}
		})
	}
}
