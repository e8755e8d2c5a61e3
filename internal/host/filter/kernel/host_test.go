package kernel

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// These tests are of what the suite cannot see: real IP stacks, the host's own, and the agent's comings and goings.

const patience = 20 * time.Second

// stackVM makes a VM with an IP stack, which finds its gateway by ARP.
func stackVM(t testing.TB, n driver.Network, v policy.VM) *namespace.Net {
	return stackOf(t, n, vm.Spec{ID: v.ID, Tenant: 1, Addr: v.Addr, Limits: outOfReach})
}

func stackOf(t testing.TB, n driver.Network, v vm.Spec) *namespace.Net {
	guest := newNet(t)
	must(t, driver.PlugVeth(n, v, guest, "eth0", func() error {
		return guest.Do(func() error {
			if err := namespace.Configure("eth0", v.Addr.IP(), driver.Gateway, driver.GatewayMAC); err != nil {
				return err
			}
			if _, plain := n.(plainNetwork); plain {
				return nil
			}
			link, err := netlink.LinkByName("eth0")
			return errors.Join(err, netlink.NeighDel(&netlink.Neigh{LinkIndex: link.Attrs().Index, IP: driver.Gateway.AsSlice()}))
		})
	}))
	return guest
}

// site is two hosts with three VMs that allow everything: near and neighbour on the first, and far on the second.
type site struct {
	*testing.T
	*testNetwork
	h1, h2               *testHost
	near, neighbour, far machine
	// world is the outside. It has a route to near.
	world machine
}

type machine struct {
	*namespace.Net
	addr netip.Addr
}

var siteVMs = []policy.VM{
	{ID: 1, Addr: filtertest.Pool.Addr + 1, Host: 1, Groups: []id.Group{1}},
	{ID: 2, Addr: filtertest.Pool.Addr + 2, Host: 1, Groups: []id.Group{1}},
	{ID: 3, Addr: filtertest.Pool.Addr + 3, Host: 2, Groups: []id.Group{1}},
}

func newSite(t *testing.T) *site {
	t.Parallel()
	return newLoneSite(t)
}

// newLoneSite is for a test that no other of this package may run beside.
func newLoneSite(t *testing.T) *site {
	s := &site{T: t, testNetwork: newTestNetwork(t, nil)}
	s.h1, s.h2 = s.addHost(1), s.addHost(2)
	for i, m := range []*machine{&s.near, &s.neighbour, &s.far} {
		*m = machine{stackVM(t, s.hosts[siteVMs[i].Host-1].Filter, siteVMs[i]), siteVMs[i].Addr.IP()}
	}
	s.load(s.h1)
	s.load(s.h2)
	s.world = machine{s.hub.Net, namespace.HubAddr(200)}
	must(t, s.hub.Do(func() error {
		return netlink.RouteAdd(&netlink.Route{Dst: netlink.NewIPNet(s.near.addr.AsSlice()), Gw: s.h1.config.Tunnel.Addr().AsSlice()})
	}))
	return s
}

func (s *site) load(h *testHost) {
	must(s, h.Apply(s.snapshot(s.h2.Tunnel())))
	h.lease(time.Hour)
}

func (h *testHost) route() policy.Route {
	r := policy.Route{Host: h.config.Host, Tunnel: h.Tunnel()}
	if h.config.NATIsNamed {
		r.NAT = h.config.NAT.Addr
	}
	return r
}

// name restarts the first host with a NAT address, and has it join.
func (s *site) name(addr policy.Addr) {
	s.h1.config.NAT.Addr, s.h1.config.NATIsNamed = addr, true
	s.h1.restart()
	s.load(s.h1)
}

func (s *site) snapshot(second policy.Endpoint) *policy.Update {
	ops := []policy.Op{addRule(1, allEgress), addRule(1, policy.Rule{Direction: policy.Ingress, Proto: policy.AnyProto, Hi: 65535})}
	for _, v := range siteVMs {
		ops = append(ops, policy.Op{Kind: policy.PutVM, VM: v})
	}
	table, err := policy.LoadTable(policy.AppendChange(nil, 1, ops...), 1)
	must(s, err)
	return &policy.Update{
		Epoch: 1, To: 1, Reset: true, Network: &policy.Network{Pools: []policy.Prefix{filtertest.Pool}},
		Routes: []policy.Route{s.h1.route(), {Host: 2, Tunnel: second}}, Loads: []policy.Load{{Tenant: 1, Table: table}},
	}
}

func (s *site) udp(m machine) (c *net.UDPConn) {
	must(s, m.Do(func() (err error) {
		c, err = net.ListenUDP("udp4", &net.UDPAddr{IP: m.addr.AsSlice()})
		return err
	}))
	s.Cleanup(func() { c.Close() })
	return c
}

// arrives sends a datagram, and returns whom it seems to come from, or nil.
func (s *site) arrives(from, to *net.UDPConn, at net.Addr, size int) net.Addr {
	sent, got := bytes.Repeat([]byte{7}, size), make([]byte, size+1)
	_, err := from.WriteTo(sent, at)
	must(s, errors.Join(err, to.SetReadDeadline(time.Now().Add(patience))))
	n, sender, _ := to.ReadFrom(got)
	if !bytes.Equal(got[:n], sent) {
		return nil
	}
	return sender
}

func (s *site) listen(m machine) (listener *net.TCPListener) {
	must(s, m.Do(func() (err error) {
		listener, err = net.ListenTCP("tcp4", &net.TCPAddr{IP: m.addr.AsSlice()})
		return err
	}))
	s.Cleanup(func() { listener.Close() })
	return listener
}

// dial calls from a port, or from any if that is zero.
func (s *site) dial(from machine, port int, to *net.TCPListener) (client, server *net.TCPConn) {
	s.Helper()
	must(s, from.Do(func() error {
		c, err := (&net.Dialer{LocalAddr: &net.TCPAddr{Port: port}, Timeout: patience}).Dial("tcp4", to.Addr().String())
		client, _ = c.(*net.TCPConn)
		return err
	}))
	server, err := to.AcceptTCP()
	must(s, err)
	s.Cleanup(func() { client.Close(); server.Close() })
	return client, server
}

func (s *site) connect(from, to machine) (client, server net.Conn) {
	s.Helper()
	listener := s.listen(to)
	defer listener.Close()
	return s.dial(from, 0, listener)
}

func download(client, server net.Conn) error {
	const size = 1 << 20
	go server.Write(make([]byte, size)) //nolint:errcheck // The read fails too.
	_ = client.SetReadDeadline(time.Now().Add(patience))
	_, err := io.CopyN(io.Discard, client, size)
	return err
}

func TestRealStacksTalk(t *testing.T) {
	s := newSite(t)
	for name, c := range map[string]struct {
		from, to machine
		seenAs   netip.Addr
	}{
		"on one host":      {s.near, s.neighbour, s.near.addr},
		"between hosts":    {s.near, s.far, s.near.addr},
		"to the outside":   {s.far, s.world, s.h2.config.Tunnel.Addr()},
		"from the outside": {s.world, s.near, s.world.addr},
	} {
		client, server := s.connect(c.from, c.to)
		if err := errors.Join(download(client, server), download(server, client)); err != nil {
			t.Errorf("TCP %s: %v", name, err)
		}
		largest := 60_000
		if c.seenAs != c.from.addr {
			largest = 1472 // A masqueraded datagram must cross the uplink whole.
		}
		for _, size := range []int{1, largest} {
			a, b := s.udp(c.from), s.udp(c.to)
			sender := s.arrives(a, b, b.LocalAddr(), size)
			if sender == nil || sender.(*net.UDPAddr).AddrPort().Addr().Unmap() != c.seenAs || s.arrives(b, a, sender, size) == nil {
				t.Errorf("%d bytes %s came from %v, or had no answer", size, name, sender)
			}
		}
		closed := s.udp(c.to)
		must(t, closed.Close())
		must(t, c.from.Do(func() error {
			conn, err := net.Dial("udp4", closed.LocalAddr().String())
			must(t, errors.Join(err, conn.SetDeadline(time.Now().Add(patience))))
			_, _ = conn.Write([]byte{0})
			if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNREFUSED) {
				t.Errorf("a closed port %s gave %v", name, err)
			}
			return conn.Close()
		}))
	}
}

// The host is the first router on the way out, so traceroute and the search for a path's MTU need its errors.
func TestAVMHearsItsOwnHostsErrors(t *testing.T) {
	s := newSite(t)
	s.h1.do(func() error {
		routes, err := netlink.RouteGet(s.world.addr.AsSlice())
		must(t, err)
		return netlink.RouteAdd(&netlink.Route{Dst: netlink.NewIPNet(s.world.addr.AsSlice()), LinkIndex: routes[0].LinkIndex, MTU: 1000})
	})
	for want, sent := range map[error]struct{ ttl, size int }{syscall.EHOSTUNREACH: {1, 1}, syscall.EMSGSIZE: {64, 1200}} {
		c := s.udp(s.near)
		raw, err := c.SyscallConn()
		must(t, err)
		must(t, raw.Control(func(fd uintptr) {
			must(t, errors.Join(unix.SetsockoptInt(int(fd), unix.SOL_IP, unix.IP_TTL, sent.ttl), unix.SetsockoptInt(int(fd), unix.SOL_IP, unix.IP_RECVERR, 1)))
		}))
		_, err = c.WriteToUDPAddrPort(make([]byte, sent.size), netip.AddrPortFrom(s.world.addr, 33434))
		must(t, errors.Join(err, c.SetReadDeadline(time.Now().Add(patience))))
		if _, err := c.Read(make([]byte, 1)); !errors.Is(err, want) {
			t.Errorf("%+v gave %v, want %v", sent, err, want)
		}
	}
}

func TestRealStacksBelieveAReset(t *testing.T) {
	s := newSite(t)
	var clients []net.Conn
	for _, to := range []machine{s.neighbour, s.far} {
		client, _ := s.connect(s.near, to)
		clients = append(clients, client)
	}
	client, _ := s.connect(s.world, s.near)
	s.Sleep(flow.ConnectionIdle + time.Second)
	s.h1.lease(time.Hour)
	s.h2.lease(time.Hour)
	for _, c := range append(clients, client) {
		_, err := c.Write(make([]byte, 5000))
		must(t, errors.Join(err, c.SetReadDeadline(time.Now().Add(patience))))
		if _, err := c.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("a forgotten connection to %s gave %v", c.RemoteAddr(), err)
		}
	}
}

func flushRuleset() error {
	var conn nftables.Conn
	conn.FlushRuleset()
	return conn.Flush()
}

func TestDownloadsOutliveAFlushAndARestart(t *testing.T) {
	s := newSite(t)
	var conns [][2]net.Conn
	for _, to := range []machine{s.neighbour, s.world} {
		client, server := s.connect(s.near, to)
		conns = append(conns, [2]net.Conn{client, server})
	}
	client, server := s.connect(s.world, s.near)
	conns = append(conns, [2]net.Conn{client, server})
	check := func(when string) {
		for _, c := range conns {
			if err := download(c[0], c[1]); err != nil {
				t.Fatalf("from %s %s: %v", c[0].RemoteAddr(), when, err)
			}
		}
	}
	must(t, s.h1.wire(func() error { // which holds off the repair
		s.h1.do(flushRuleset)
		check("after a flush")
		return nil
	}))
	must(t, s.h1.wire(s.h1.look))
	must(t, s.h1.Close())
	check("with no agent")
	s.h1.open()
	check("with a new agent")
}

func TestNoVMReachesItsHost(t *testing.T) {
	s := newSite(t)
	second := netip.MustParseAddr("192.0.2.1")
	s.h1.do(func() error {
		return netlink.AddrAdd(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1, Name: "lo"}}, &netlink.Addr{IPNet: netlink.NewIPNet(second.AsSlice())})
	})
	check := func(when string) {
		for _, addr := range []netip.Addr{s.h1.config.Tunnel.Addr(), second} {
			if s.reaches(s.near, machine{s.h1.netns, addr}) {
				t.Errorf("a VM reached its host at %s %s", addr, when)
			}
		}
	}
	check("at first")
	must(t, s.h1.wire(func() error {
		s.h1.do(flushRuleset)
		check("with no rules")
		gate, err := s.h1.net.Host.LinkByName(device.GateName)
		must(t, errors.Join(err, s.h1.net.Host.QdiscDel(clsact(gate))))
		check("with no rules and no gate")
		return nil
	}))
}

func TestWithNoProgramNothingPassesUntilTheRepair(t *testing.T) {
	s := newSite(t)
	pairs := [][2]machine{{s.near, s.neighbour}, {s.near, s.far}, {s.far, s.near}, {s.near, s.world}, {s.world, s.near}}
	for _, p := range pairs {
		if !s.reaches(p[0], p[1]) {
			t.Fatalf("%s does not reach %s", p[0].addr, p[1].addr)
		}
	}
	must(t, s.h1.wire(func() error {
		s.h1.detach()
		for _, p := range pairs {
			if s.reaches(p[0], p[1]) {
				t.Errorf("%s reached %s", p[0].addr, p[1].addr)
			}
		}
		s.h1.do(func() error {
			return errors.Join(namespace.DeleteDevice(device.GateName), os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("0"), 0))
		})
		return s.h1.net.Net.Do(func() error { return namespace.DeleteDevice(device.TunnelName) })
	}))
	for _, p := range pairs {
		for start := time.Now(); !s.reaches(p[0], p[1]); time.Sleep(betweenGlances) {
			if time.Since(start) > patience {
				t.Fatalf("%s never reaches %s again", p[0].addr, p[1].addr)
			}
		}
	}
}

func TestNewAgentsDropNothing(t *testing.T) {
	s := newSite(t)
	a, b := s.udp(s.near), s.udp(s.far)
	stop, lost := make(chan struct{}), make(chan bool)
	go func() {
		for {
			select {
			case <-stop:
				lost <- false
				return
			default:
				if s.arrives(a, b, b.LocalAddr(), 1) == nil || s.arrives(b, a, a.LocalAddr(), 1) == nil {
					lost <- true
					return
				}
			}
		}
	}()
	before, err := s.h1.State()
	must(t, err)
	for v := range id.Version(3) {
		for _, h := range s.hosts {
			h.restart()
			// So many edits move both stores several times.
			for i := range id.Version(2000) {
				head := 1 + 2000*v + i
				op := policy.Op{Kind: policy.AddRule + policy.OpKind(i%2), Group: 1, Rule: ingress(1, policy.TCP, 22)}
				must(t, h.Filter.Apply(&policy.Update{Epoch: 1, From: head, To: head + 1, Edits: []policy.Edit{{Tenant: 1, Floor: head, Ops: policy.AppendChange(nil, head+1, op)}}}))
			}
		}
	}
	close(stop)
	if <-lost {
		t.Error("a packet was lost")
	}
	if after, err := s.h1.State(); err != nil || after.Token != before.Token || !after.LeasedUntil.Equal(before.LeasedUntil) {
		t.Errorf("the state went from %+v to %+v: %v", before, after, err)
	}
	if n := s.h1.instance.stores.InUse(); n > 3 {
		t.Errorf("the kernel still has %d stores", n)
	}
}

func TestAnUpdateThatFailsChangesNothing(t *testing.T) {
	s := newSite(t)
	crowded := policy.VM{ID: 9, Addr: filtertest.Pool.Addr + 9, Host: 2, Groups: groupsFrom(1, 100)}
	ops := policy.AppendChange(nil, 2, policy.Op{Kind: policy.DeleteVM, VM: siteVMs[1]}, policy.Op{Kind: policy.PutVM, VM: crowded})
	for _, u := range []*policy.Update{{Epoch: 1, From: 1, To: 2, Edits: []policy.Edit{{Tenant: 1, Floor: 2, Ops: ops}}}, {Epoch: 1, From: 1, To: 2}} {
		err := s.h1.Apply(u)
		if state, _ := s.h1.State(); err == nil || state.Head != 1 || !s.reaches(s.near, s.neighbour) {
			t.Errorf("the update gave %v, and left the head at %d or cut a flow", err, state.Head)
		}
	}
	s.load(s.h1)
	if !s.reaches(s.near, s.neighbour) {
		t.Error("the snapshot did not mend it")
	}
}

// oldHost lays a host out as release 0.2.3 did, with a port for each VM.
type oldHost struct{ plainNetwork }

func (n oldHost) Plug(spec vm.Spec, create func(string) error) error {
	mac := spec.ID.MAC()
	return n.AtPort(spec.ID, func(name string) error {
		if err := create(name); err != nil {
			return err
		}
		link, err := namespace.Up(name)
		return errors.Join(err, netlink.NeighSet(&netlink.Neigh{LinkIndex: link.Attrs().Index, IP: spec.Addr.IP().AsSlice(), HardwareAddr: mac[:], State: netlink.NUD_PERMANENT}))
	})
}

func TestGuestsOfRelease023KeepTheirPorts(t *testing.T) {
	s := newSite(t)
	must(t, s.h1.Close())
	s.h1.do(func() error {
		var conn nftables.Conn
		conn.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "palisade"})
		rule := netlink.NewRule()
		rule.Priority, rule.Table = 77, 7701
		tunnel := &netlink.Vxlan{LinkAttrs: netlink.LinkAttrs{Name: device.GateName}, FlowBased: true, Port: int(s.h1.config.Tunnel.Port())}
		return errors.Join(device.Remove(), conn.Flush(), netlink.RuleAdd(rule), netlink.LinkAdd(tunnel), netlink.LinkSetUp(tunnel))
	})
	s.near.Net = stackVM(t, oldHost{plainNetwork{Net: s.h1.netns}}, siteVMs[0])
	s.h1.open()
	if s.reaches(s.near, s.far) {
		t.Error("a packet passed before the filter had a policy")
	}
	s.load(s.h1)
	must(t, s.h1.wire(s.h1.look))
	if client, server := s.connect(s.near, s.far); download(client, server) != nil || !s.reaches(s.far, s.near) {
		t.Error("the old port does not work")
	}
	s.h1.do(func() error {
		_, tableErr := new(nftables.Conn).ListTable("palisade")
		rules, err := netlink.RuleList(netlink.FAMILY_V4)
		rules = slices.DeleteFunc(rules, func(r netlink.Rule) bool { return r.IifName != "" })
		if tableErr == nil || len(rules) != 3 {
			t.Errorf("the old table is left (%v), or some of these rules: %v", tableErr, rules)
		}
		return err
	})
}
