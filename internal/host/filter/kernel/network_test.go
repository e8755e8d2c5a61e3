package kernel

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

func TestMain(m *testing.M) { namespacetest.Main(m) }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newNet(t testing.TB) *namespace.Net {
	n, err := namespace.New()
	must(t, err)
	t.Cleanup(func() { n.Close() })
	return n
}

// testNetwork is kernel hosts around a hub. For the suite, each host has a second uplink, which leads to its outside.
type testNetwork struct {
	t       testing.TB
	hub     *namespace.Hub
	guests  *namespace.Net
	outside filtertest.Deliver
	hosts   []*testHost
	skew    atomic.Int64
	*courier
}

func newTestNetwork(t testing.TB, outside filtertest.Deliver) *testNetwork {
	hub, err := namespace.NewHub(newNet(t))
	must(t, err)
	n := &testNetwork{t: t, hub: hub, guests: newNet(t), outside: outside}
	n.courier = newCourier(t, n.guests)
	return n
}

func suiteNetwork(t *testing.T, outside filtertest.Deliver) filtertest.Network {
	return newTestNetwork(t, outside)
}

func (n *testNetwork) Now() time.Time { return boottime.Now().Add(time.Duration(n.skew.Load())) }

func (n *testNetwork) Sleep(d time.Duration) {
	n.Settle()
	n.skew.Add(int64(d))
	for _, h := range n.hosts {
		h.setClock()
	}
}

// A courier sends and receives all of a network's frames on one CPU. The kernel carries a
// frame there too, in the order of its arrival, so the courier can tell when all have arrived.
type courier struct {
	jobs     chan func()
	loopback int
	mu       sync.Mutex
	taps     map[int]filtertest.Deliver // by socket
}

func newCourier(t testing.TB, n *namespace.Net) *courier {
	c := &courier{jobs: make(chan func(), 256), taps: map[int]filtertest.Deliver{}}
	self := &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: 9}
	must(t, n.Do(func() (err error) {
		c.loopback, err = unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		return errors.Join(err, unix.Bind(c.loopback, self), unix.Connect(c.loopback, self))
	}))
	t.Cleanup(func() { close(c.jobs) })
	go func() {
		runtime.LockOSThread()
		var allowed, one unix.CPUSet
		for _ = unix.SchedGetaffinity(0, &allowed); one.Count() == 0; {
			if cpu := rand.IntN(1024); allowed.IsSet(cpu) {
				one.Set(cpu)
			}
		}
		_ = unix.SchedSetaffinity(0, &one) // A case fails if packets are late.
		for done := 1; ; done++ {
			job, ok := <-c.jobs
			if !ok {
				break
			}
			job()
			if len(c.jobs) == 0 || done%64 == 0 {
				c.collect()
			}
		}
		unix.Close(c.loopback)
		for socket := range c.taps {
			unix.Close(socket)
		}
	}()
	return c
}

func (c *courier) collect() {
	const hops = 12 // of a packet between hosts, and of its reset
	buf := make([]byte, 2048)
	for range hops {
		_, _ = unix.Write(c.loopback, buf[:1])
		for _, err := unix.Read(c.loopback, buf); errors.Is(err, unix.EINTR); {
			_, err = unix.Read(c.loopback, buf)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for socket, deliver := range c.taps {
		for {
			n, err := unix.Read(socket, buf)
			if err != nil {
				break
			}
			deliver(buf[program.EthLen:n])
		}
	}
}

func (c *courier) Settle() {
	done := make(chan struct{})
	c.jobs <- func() {
		c.collect()
		close(done)
	}
	<-done
}

// A tap is a device as the courier uses it.
type tap struct {
	*courier
	socket int
}

// tap opens a device of the calling thread's namespace.
func (c *courier) tap(name string, deliver filtertest.Deliver) (tap, error) {
	link, err := namespace.Up(name)
	if err != nil {
		return tap{}, err
	}
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	device := link.Attrs().Index
	c.mu.Lock()
	defer c.mu.Unlock()
	c.taps[socket] = deliver
	return tap{c, socket}, errors.Join(err, unix.SetsockoptInt(socket, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1),
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 4<<20), unix.Bind(socket, &unix.SockaddrLinklayer{Protocol: unix.ETH_P_ALL << 8, Ifindex: device}))
}

func (t tap) send(to, from []byte, etherType uint16, payload []byte) {
	frame := slices.Concat(to, from, binary.BigEndian.AppendUint16(nil, etherType), payload)
	t.jobs <- func() { _, _ = unix.Write(t.socket, frame) } // A lost packet fails the case.
}

type testHost struct {
	*Filter
	*testNetwork
	netns  *namespace.Net
	config Config
	// gate and world are the two ways in from the outside, and own is a raw socket of the host's.
	gate, world tap
	own         int
}

func (n *testNetwork) AddHost(host id.Host) filtertest.Host { return n.addHost(host) }

// addHost gives each host another port, which takes the longer way through its rules.
func (n *testNetwork) addHost(host id.Host) *testHost {
	return n.addHostAt(host, 4789+uint16(len(n.hosts)))
}

func (n *testNetwork) addHostAt(host id.Host, port uint16) *testHost {
	addr := namespace.MachineAddr(len(n.hosts))
	h := &testHost{testNetwork: n, config: Config{Host: host, Dir: n.t.TempDir(), Tunnel: netip.AddrPortFrom(addr, port), Log: slog.New(slog.DiscardHandler)}}
	var err error
	h.netns, err = n.hub.Add(addr)
	must(n.t, err)
	n.hosts = append(n.hosts, h)
	// Distributions turn this on, and it must not stop the filter's own packets.
	h.do(func() error { return device.RaiseSetting("ipv4/conf/all/rp_filter", 1) })
	h.open()
	n.t.Cleanup(func() {
		h.Close()
		go func() { // That waits for the kernel, and many can wait at once.
			_ = h.netns.Do(device.Remove)
			h.netns.Close()
		}()
	})
	if n.outside != nil {
		h.joinOutside()
	}
	return h
}

// joinOutside gives the outside what leaves for its addresses, and also whatever else comes as far as the gate.
func (h *testHost) joinOutside() {
	const name = "world"
	blocks := []policy.Prefix{filtertest.Outside, filtertest.Office, filtertest.FloatingPool}
	far, router := fmt.Sprint(name, guestDevices.Add(1)), net.IPv4(169, 254, 9, 1)
	h.do(func() error {
		err := errors.Join(namespace.Link(namespace.End{Name: name, MAC: namespace.UplinkMAC}, namespace.End{Name: far, MAC: namespace.HubMAC}, h.guests, 1500), namespace.DisableIPv6(name))
		link, upErr := namespace.Up(name)
		if err = errors.Join(err, upErr); err != nil {
			return err
		}
		var rawErr error
		h.own, rawErr = unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
		h.t.Cleanup(func() { unix.Close(h.own) })
		h.gate, err = h.tap(device.GateName, func(b []byte) {
			if len(b) < program.IPLen || !filtertest.MayAnswerNAT(b) && !slices.ContainsFunc(blocks, func(p policy.Prefix) bool { return p.Contains(device.AddrOf(b[dstAt:][:4])) }) {
				h.outside(b)
			}
		})
		for _, p := range blocks {
			block := &net.IPNet{IP: p.Addr.IP().AsSlice(), Mask: net.CIDRMask(int(p.Bits), 32)}
			err = errors.Join(err, netlink.RouteAdd(&netlink.Route{Dst: block, LinkIndex: link.Attrs().Index, Gw: router, Flags: unix.RTNH_F_ONLINK}))
		}
		return errors.Join(err, rawErr, netlink.NeighSet(&netlink.Neigh{LinkIndex: link.Attrs().Index, IP: router, HardwareAddr: namespace.HubMAC, State: netlink.NUD_PERMANENT}))
	})
	must(h.t, h.guests.Do(func() (err error) {
		h.world, err = h.tap(far, h.outside)
		return errors.Join(err, namespace.AwaitCarrier(far))
	}))
	h.do(func() error { return namespace.AwaitCarrier(name) })
	must(h.t, h.wire(h.look))
}

// Places in the IP header.
const ipIDAt, dstAt = 4, 16

func (h *testHost) do(f func() error) {
	h.t.Helper()
	must(h.t, h.netns.Do(f))
}

func (h *testHost) open() {
	h.t.Helper()
	h.do(func() (err error) {
		h.Filter, err = Open(h.config)
		return err
	})
	h.setClock()
}

// restart is an agent's end and the next one's start.
func (h *testHost) restart() {
	h.t.Helper()
	must(h.t, h.Close())
	h.open()
}

func (h *testHost) setClock() { h.instance.state.Skew = uint64(h.skew.Load()) }

func (h *testHost) State() (filter.State, error) {
	h.Settle()
	defer h.setClock()
	return h.Filter.State()
}

func (h *testHost) Apply(u *policy.Update) error {
	h.Settle()
	return h.Filter.Apply(u)
}

func (h *testHost) Extend(until time.Time) error {
	h.Settle()
	return h.Filter.Extend(until)
}

func (h *testHost) EndLease() error {
	h.Settle()
	return h.Filter.EndLease()
}

func (h *testHost) Tunnel() policy.Endpoint { return policy.EndpointFrom(h.config.Tunnel) }

// FromOutside spares what is not for the NAT address the host's own checks, so that the filter's are tested.
func (h *testHost) FromOutside(b []byte) {
	if len(b) >= program.IPLen && device.AddrOf(b[dstAt:][:4]) == h.Tunnel().Addr {
		h.world.send(namespace.UplinkMAC, namespace.HubMAC, unix.ETH_P_IP, b)
	} else {
		h.gate.send(driver.GatewayMAC, driver.GatewayMAC, unix.ETH_P_IP, b)
	}
}

func (h *testHost) FromHost(b []byte) {
	h.jobs <- func() { _ = unix.Sendto(h.own, b, 0, &unix.SockaddrInet4{Addr: [4]byte(b[dstAt:])}) } // The filter may refuse it.
}

// detach takes the programs off all devices, and flushes the host's ruleset.
func (h *testHost) detach() {
	h.Settle()
	for _, handle := range []*netlink.Handle{h.net.Inside, h.net.Host} {
		links, err := handle.LinkList()
		must(h.t, err)
		for _, link := range links {
			_ = handle.QdiscDel(clsact(link)) // Not all have one.
		}
	}
	h.do(flushRuleset)
}

// Tamper does not wait a second for the repair.
func (h *testHost) Tamper() {
	h.detach()
	must(h.t, h.wire(h.look))
}

func (h *testHost) Wipe() {
	must(h.t, h.wire(func() error { return unix.Unmount(filepath.Join(h.net.Dir, device.MapsDir), unix.MNT_DETACH) }))
	h.detach()
}

type testPort struct {
	tap
	host *testHost
	vm   id.VM
}

var guestDevices atomic.Int64

func (h *testHost) Plug(tenant id.Tenant, v id.VM, addr policy.Addr, deliver filtertest.Deliver) filtertest.Port {
	return h.plugSpec(vm.Spec{ID: v, Tenant: tenant, Addr: addr}, deliver)
}

func (h *testHost) PlugRanged(tenant id.Tenant, v id.VM, addr policy.Addr, deliver filtertest.Deliver) filtertest.Port {
	return h.plugSpec(vm.Spec{ID: v, Tenant: tenant, Addr: addr, Ranged: true}, deliver)
}

func (h *testHost) plugSpec(spec vm.Spec, deliver filtertest.Deliver) filtertest.Port {
	h.Settle()
	p, device := &testPort{host: h, vm: spec.ID}, fmt.Sprint("guest", guestDevices.Add(1))
	must(h.t, driver.PlugVeth(h.Filter, spec, h.guests, device, func() error {
		return h.guests.Do(func() (err error) {
			p.tap, err = h.tap(device, deliver)
			return err
		})
	}))
	return p
}

func (p *testPort) Send(b []byte) {
	if b[0]>>4 == 6 {
		p.SendFrame(p.vm.MAC(), unix.ETH_P_IPV6, b)
	} else {
		p.SendFrame(p.vm.MAC(), unix.ETH_P_IP, b)
	}
}

func (p *testPort) SendFrame(from [6]byte, etherType uint16, payload []byte) {
	to := driver.GatewayMAC
	if etherType == unix.ETH_P_ARP {
		to = bytes.Repeat([]byte{0xff}, 6)
	}
	p.send(to, from[:], etherType, payload)
}

func (p *testPort) Close() {
	p.Settle()
	must(p.host.t, p.host.Unplug(p.vm))
}

func TestConformance(t *testing.T) { filtertest.Run(t, suiteNetwork) }

func (h *testHost) lease(length time.Duration) { must(h.t, h.Extend(h.Now().Add(length))) }

func clsact(link netlink.Link) netlink.Qdisc {
	return &netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_CLSACT}}
}
