package kernel

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cilium/ebpf/asm"
	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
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
	s.h1.do(func() error {
		var conn nftables.Conn
		conn.FlushRuleset()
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
	for start := time.Now(); s.h1.trackedFrom(s.neighbour.addr) > 0; time.Sleep(brief) {
		if time.Since(start) > patience {
			s.Fatal("the host still tracks the flows")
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
	s := newSite(t)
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
	s.h1.stop()
	s.h1.repairs.Wait()
	must(t, s.h1.wire(func() error {
		s.h1.net.takeover, s.h1.net.rules.takingOver, s.h1.net.rules.installed = leaveAll, true, nil
		return s.h1.openOutside()
	}))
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
