package nftables

import (
	"bytes"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

func TestMain(m *testing.M) { namespacetest.Main(m) }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testNetwork is kernel hosts around a hub, which also stands for the outside.
type testNetwork struct {
	t       testing.TB
	hub     *namespace.Hub
	outside filtertest.Deliver
	hosts   byte

	mu sync.Mutex
	// inside says which VM each flow to the outside came from, so that a case can ignore masquerading.
	inside map[outsideFlow]policy.Addr
}

type outsideFlow struct {
	peer  policy.Addr
	proto uint8
	port  uint16 // the VM's, or the echo's id
}

func newTestNetwork(t testing.TB, outside filtertest.Deliver) *testNetwork {
	n, err := namespace.New()
	must(t, err)
	t.Cleanup(func() { n.Close() })
	hub, err := namespace.NewHub(n)
	must(t, err)
	// Otherwise the hub would quote a case's packets in errors of its own.
	outsideBlock := &net.IPNet{IP: filtertest.Outside.Addr.IP().AsSlice(), Mask: net.CIDRMask(int(filtertest.Outside.Bits), 32)}
	must(t, n.Do(func() error { return netlink.RouteAdd(&netlink.Route{Dst: outsideBlock, Type: unix.RTN_BLACKHOLE}) }))
	return &testNetwork{t: t, hub: hub, outside: outside, inside: map[outsideFlow]policy.Addr{}}
}

// Settle has little to wait for: the kernel carries a packet all the way within the call that sends it.
func (n *testNetwork) Settle()               { time.Sleep(time.Millisecond) }
func (n *testNetwork) Now() time.Time        { return boottime.Now() }
func (n *testNetwork) Sleep(d time.Duration) { time.Sleep(d) }

func (n *testNetwork) listen(w *namespace.Wire, deliver func([]byte)) {
	n.t.Cleanup(func() { go w.Close() }) // Closing waits for the kernel, and many can wait at once.
	go w.Receive(deliver)                //nolint:errcheck // It ends when the wire is closed.
}

type testHost struct {
	*Filter
	*testNetwork
	net, guests *namespace.Net
	cfg         Config
	uplink      *namespace.Wire
	ports       int
	// plugging, if set, runs while a port is being plugged, before its VM listens.
	plugging func()
}

func (n *testNetwork) AddHost(host id.Host) filtertest.Host { return n.addHost(host) }

func (n *testNetwork) addHost(host id.Host) *testHost {
	n.hosts++
	addr := namespace.MachineAddr(int(n.hosts))
	h := &testHost{testNetwork: n, cfg: Config{Host: host, Tunnel: netip.AddrPortFrom(addr, 4788+uint16(n.hosts)), Log: slog.New(slog.DiscardHandler)}}
	var err error
	h.net, err = n.hub.Add(addr)
	must(n.t, err)
	h.guests, err = namespace.New()
	must(n.t, err)
	// Distributions turn this on, and it must not stop the filter's own packets.
	must(n.t, h.net.Do(func() error { return writeSetting("ipv4/conf/all/rp_filter", 1+int(n.hosts%2)) }))
	h.open()
	n.t.Cleanup(func() {
		h.Close()
		h.net.Close()
		h.guests.Close()
	})
	if n.outside != nil {
		h.watch()
	}
	return h
}

func (h *testHost) open() {
	h.t.Helper()
	must(h.t, h.net.Do(func() (err error) {
		h.Filter, err = Open(h.cfg)
		return err
	}))
}

// watch reports what the host sends on untunnelled, and what its own stack takes from VMs.
func (h *testHost) watch() {
	notTunnelled := func(b []byte) {
		p, err := packet.Parse(b)
		if err != nil || p.Proto != packet.UDP || !bytes.HasPrefix(p.Payload, []byte{8, 0, 0, 0}) {
			h.outside(b)
		}
	}
	must(h.t, h.hub.Do(func() (err error) {
		h.uplink, err = namespace.Tap(namespace.PortOf(h.cfg.Tunnel.Addr()))
		return err
	}))
	h.listen(h.uplink, notTunnelled)
	for _, proto := range []string{"ip4:icmp", "ip4:tcp", "ip4:udp"} {
		var raw net.PacketConn
		must(h.t, h.net.Do(func() (err error) {
			raw, err = net.ListenPacket(proto, "0.0.0.0")
			return err
		}))
		h.t.Cleanup(func() { raw.Close() })
		go func() {
			for buf := make([]byte, 1<<16); ; {
				n, from, err := raw.ReadFrom(buf)
				if err != nil {
					return
				}
				if ip := from.(*net.IPAddr).IP; ip.IsUnspecified() || ip.To4()[0] == 10 {
					h.outside(buf[:n])
				}
			}
		}()
	}
}

func (h *testHost) Tunnel() policy.Endpoint { return policy.EndpointFrom(h.cfg.Tunnel) }

func (h *testHost) FromOutside(b []byte) {
	if p, err := packet.Parse(b); err == nil {
		h.testNetwork.mu.Lock()
		from, answers := h.inside[outsideFlow{p.Src, p.Proto, p.DstPort | p.EchoID}]
		h.testNetwork.mu.Unlock()
		if answers && from == p.Dst {
			p.Dst = h.Tunnel().Addr
			b = p.Append(nil, p.Payload)
		}
	}
	_ = h.uplink.Send(namespace.UplinkMAC, namespace.HubMAC, unix.ETH_P_IP, b) // A lost packet fails the case.
}

// nft runs the nft program on the host.
func (h *testHost) nft(args ...string) string {
	h.t.Helper()
	var out []byte
	err := h.net.Do(func() (err error) {
		out, err = exec.Command("nft", args...).CombinedOutput()
		return err
	})
	if err != nil {
		h.t.Fatalf("nft %q: %v: %s", args, err, out)
	}
	return string(out)
}

func (h *testHost) Wipe() { h.nft("flush", "ruleset") }

type testPort struct {
	host *testHost
	vm   id.VM
	wire *namespace.Wire
}

func (h *testHost) Plug(_ id.Tenant, vm id.VM, addr policy.Addr, deliver filtertest.Deliver) filtertest.Port {
	h.ports++
	p, device := &testPort{host: h, vm: vm}, fmt.Sprint("guest", h.ports)
	up := func() (err error) {
		if h.plugging != nil {
			h.plugging()
		}
		if _, err = namespace.Up(device); err == nil {
			p.wire, err = namespace.Tap(device)
		}
		return err
	}
	must(h.t, h.net.Do(func() error { return Plug(vm, addr, h.guests, device, func() error { return h.guests.Do(up) }) }))
	h.listen(p.wire, deliver)
	return p
}

func (p *testPort) Send(b []byte) {
	if b[0]>>4 == 6 {
		p.SendFrame(p.vm.MAC(), unix.ETH_P_IPV6, b)
		return
	}
	if h, err := packet.Parse(b); err == nil && filtertest.Outside.Contains(h.Dst) && (h.Proto != packet.TCP || h.Flags == packet.SYN) {
		p.host.testNetwork.mu.Lock()
		p.host.inside[outsideFlow{h.Dst, h.Proto, h.SrcPort | h.EchoID}] = h.Src
		p.host.testNetwork.mu.Unlock()
	}
	p.SendFrame(p.vm.MAC(), unix.ETH_P_IP, b)
}

func (p *testPort) SendFrame(from [6]byte, etherType uint16, payload []byte) {
	to := GatewayMAC
	if etherType == unix.ETH_P_ARP {
		to = bytes.Repeat([]byte{0xff}, 6)
	}
	_ = p.wire.Send(to, from[:], etherType, payload) // A lost packet fails the case.
}

func (p *testPort) Close() {
	must(p.host.t, p.host.net.Do(func() error { return Unplug(p.vm) }))
}

func TestConformance(t *testing.T) {
	filtertest.Run(t, func(t *testing.T, outside filtertest.Deliver) filtertest.Network { return newTestNetwork(t, outside) })
}

// restart is an agent's end and the next one's start.
func (h *testHost) restart() {
	h.t.Helper()
	must(h.t, h.Close())
	h.open()
}

func (h *testHost) lease(length time.Duration) {
	h.t.Helper()
	must(h.t, h.Extend(boottime.Now().Add(length)))
}
