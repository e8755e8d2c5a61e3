package kernel

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// plainHost forwards as a simple firewall would: a route for each VM, a point-to-point tunnel, and one rule that matters.
const plainHost = `set -e
sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.default.disable_ipv6=1
ip link add tunnel address fe:00:00:00:00:0%[3]d type vxlan id 1 local %[1]s remote %[2]s dstport 4789 noudpcsum
ip link set tunnel up
ip neighbour add 169.254.1.2 lladdr fe:00:00:00:00:0%[4]d dev tunnel
ip route add 10.0.0.0/8 via 169.254.1.2 dev tunnel onlink
nft 'add table ip plain; add chain ip plain forward { type filter hook forward priority 0; policy drop; }
add rule ip plain forward ct state established accept; add rule ip plain forward th dport 53 accept'
`

// plainMasquerade is only for the hosts that need it, since a NAT chain slows all of their packets.
const plainMasquerade = `nft 'add chain ip plain leave { type nat hook postrouting priority 100; }
add rule ip plain leave oifname eth0 ip saddr 10.0.0.0/8 masquerade'
`

const plainPort = `set -e
ip link set %[1]s address %[4]s up
ip neighbour add %[2]s lladdr %[3]s dev %[1]s
ip route add %[2]s dev %[1]s
`

func shell(script string, args ...any) error {
	if out, err := exec.Command("sh", "-c", fmt.Sprintf(script, args...)).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

// plainNetwork gives VMs their ports on a plainHost.
type plainNetwork struct {
	*namespace.Net
	driver.Network
}

func (plainNetwork) MTU() int { return packet.MTU }

func (n plainNetwork) AtPort(v id.VM, do func(string) error) error {
	return n.Do(func() error { return do(device.PortName(v)) })
}

func (n plainNetwork) Plug(spec vm.Spec, create func(string) error) error {
	mac := spec.ID.MAC()
	return n.AtPort(spec.ID, func(name string) error {
		return errors.Join(create(name), shell(plainPort, name, spec.Addr, net.HardwareAddr(mac[:]), driver.GatewayMAC))
	})
}

// talker is a VM whose sockets Go does not poll: waking a poller would cost more than a packet.
type talker struct {
	*namespace.Net
	addr          *unix.SockaddrInet4
	udp, listener int
}

func newTalker(b *testing.B, n *namespace.Net, addr netip.Addr) talker {
	t := talker{Net: n, addr: &unix.SockaddrInet4{Addr: addr.As4(), Port: 53}}
	must(b, t.Do(func() error {
		t.udp, t.listener = socket(b, unix.SOCK_DGRAM), socket(b, unix.SOCK_STREAM)
		return errors.Join(unix.Bind(t.udp, t.addr), unix.Bind(t.listener, t.addr), unix.Listen(t.listener, 128))
	}))
	return t
}

func socket(b *testing.B, kind int) int {
	fd, err := unix.Socket(unix.AF_INET, kind|unix.SOCK_CLOEXEC, 0)
	must(b, err)
	return fd
}

// A bed is two hosts, with two VMs to be plugged into the first and one into the second.
type bed struct {
	hub      *namespace.Hub
	networks [2]driver.Network
	vms      [3]policy.VM
}

// newBed builds hosts that hold the crowd, or else plain ones by a script.
// The VMs are in 16 more groups, which have the given number of rules between them. None of those allows their traffic.
func newBed(b *testing.B, plain string, rules int, shape func(*crowd, *policy.Rule), more ...policy.Op) bed {
	n, c := newTestNetwork(b, nil), newCrowd()
	vms := []*policy.VM{&c.vms[0][0], &c.vms[0][crowdHosts], &c.vms[0][1]}
	if rules > 0 {
		c.rules[0] = nil
		for _, v := range vms {
			v.Groups = groupsFrom(large-15, 16)
		}
		for i := range rules - 3 {
			r := c.rule(large-id.Group(i%16), policy.Direction(1+i/16%2))
			shape(c, &r.Rule)
			c.rules[0] = append(c.rules[0], r)
		}
	}
	c.rules[0] = append(c.rules[0], addRule(large, allEgress), addRule(large, ingress(large, policy.UDP, 53)), addRule(large, ingress(large, policy.TCP, 53)))
	c.rules[0] = append(c.rules[0], more...)
	var networks [2]driver.Network
	for i := range networks {
		if plain != "" {
			host, err := n.hub.Add(namespace.MachineAddr(i))
			must(b, err)
			b.Cleanup(func() { host.Close() })
			must(b, host.Do(func() error { return shell(plain, namespace.MachineAddr(i), namespace.MachineAddr(1-i), i, 1-i) }))
			networks[i] = plainNetwork{Net: host}
			continue
		}
		h, u := n.addHostAt(id.Host(i+1), 4789), c.snapshot(b, 2)
		for j := range networks {
			u.Routes[j].Tunnel = policy.Endpoint{Addr: policy.AddrFrom(namespace.MachineAddr(j)), Port: 4789}
		}
		must(b, h.Apply(u))
		h.lease(time.Hour)
		networks[i] = h.Filter
	}
	return bed{n.hub, networks, [3]policy.VM{*vms[0], *vms[1], *vms[2]}}
}

// The ways from a bed's first VM: to each of the others, and to the outside.
var ways = [...]string{"OneHost", "TwoHosts", "Masqueraded"}

// A trial does some work from one end of a way to the other on one core, which carries each packet all along, and gives the time of each unit.
type trial[T any] func(b *testing.B, from, to T) time.Duration

// A turn is a trial on one way, in the namespace that it needs.
type turn struct {
	*namespace.Net
	try func(*testing.B) time.Duration
}

// talk gives a turn for each of the ways.
func (d bed) talk(b *testing.B, try trial[talker]) (turns []turn) {
	var all []talker
	for _, v := range d.vms {
		all = append(all, newTalker(b, stackVM(b, d.networks[v.Host-1], v), v.Addr.IP()))
	}
	for _, to := range append(all[1:], newTalker(b, d.hub.Net, namespace.HubAddr(200))) {
		turns = append(turns, turn{all[0].Net, func(b *testing.B) time.Duration { return try(b, all[0], to) }})
	}
	return turns
}

// compare has two beds take short turns, so that both meet the same noise, and reports the medians.
func compare(b *testing.B, names [2]string, first, second []turn) {
	for way := range first {
		b.Run(ways[way], func(b *testing.B) {
			runtime.LockOSThread()
			var times [2][]time.Duration
			for b.Loop() {
				for i, t := range []turn{first[way], second[way]} {
					must(b, t.Do(func() error {
						for range 20 {
							times[i] = append(times[i], t.try(b))
						}
						return nil
					}))
				}
			}
			var medians [2]float64
			for i, t := range times {
				slices.Sort(t)
				medians[i] = float64(t[len(t)/2])
				b.ReportMetric(medians[i], names[i]+"-ns")
			}
			b.ReportMetric(100*medians[0]/medians[1], "percent")
		})
	}
}

var plainAndFilter = [2]string{"plain", "filter"}

func besidePlain(b *testing.B, try trial[talker]) {
	namespacetest.Needs(b, "ip", "nft", "sysctl")
	plain := newBed(b, plainHost, 0, nil).talk(b, try)
	plain[2] = newBed(b, plainHost+plainMasquerade, 0, nil).talk(b, try)[2]
	compare(b, plainAndFilter, plain, newBed(b, "", 0, nil).talk(b, try))
}

const burst = 100

// carry times the sending of small datagrams, one from each socket.
func carry(b *testing.B, to talker, sockets ...int) time.Duration {
	buf, start := make([]byte, 18), time.Now()
	for _, fd := range sockets {
		_ = unix.Sendto(fd, buf, 0, to.addr) // The read misses it.
	}
	sending := time.Since(start)
	for range sockets {
		_, err := unix.Read(to.udp, buf)
		must(b, err)
	}
	return sending / time.Duration(len(sockets))
}

func BenchmarkSmallPackets(b *testing.B) {
	besidePlain(b, func(b *testing.B, from, to talker) time.Duration {
		// An answer goes to the address that the call seems to come from.
		must(b, unix.Sendto(from.udp, nil, 0, to.addr))
		_, caller, err := unix.Recvfrom(to.udp, nil, 0)
		must(b, err)
		must(b, unix.Sendto(to.udp, nil, 0, caller))
		_, _, err = unix.Recvfrom(from.udp, nil, 0)
		must(b, err)
		return carry(b, to, slices.Repeat([]int{from.udp}, burst)...)
	})
}

func besideNoBlocks(b *testing.B, do func(*testing.B, talker, talker) time.Duration) {
	compare(b, [2]string{"no-blocks", "10000-blocks"}, newBed(b, "", 0, nil).talk(b, do)[:2], newBed(b, "", 0, nil, newCrowd().blocks(10_000)...).talk(b, do)[:2])
}

func BenchmarkSmallPacketsBesideBlocks(b *testing.B) {
	besideNoBlocks(b, func(b *testing.B, from, to talker) time.Duration {
		return carry(b, to, slices.Repeat([]int{from.udp}, burst)...)
	})
}

// The shapes of a long list of rules. None matches UDP port 53 between the talkers, and in each some rules come near.
var shapes = map[string]func(c *crowd, r *policy.Rule){
	"Mixed": func(c *crowd, r *policy.Rule) {
		r.Proto, r.Lo, r.Hi = []policy.Proto{policy.TCP, policy.UDP}[c.IntN(2)], r.Lo+100, r.Hi+100
	},
	"OnePort": func(c *crowd, r *policy.Rule) {
		*r = policy.Rule{Direction: r.Direction, Proto: policy.UDP, Lo: 53, Hi: 53, CIDR: policy.Prefix{Addr: policy.Addr(c.Uint32()&^0xff | 1<<23), Bits: 24}}
	},
	"WideRanges": func(c *crowd, r *policy.Rule) {
		*r = policy.Rule{Direction: r.Direction, Proto: policy.UDP, Lo: uint16(c.IntN(50)), Hi: r.Hi + 100, Peer: id.Group(1 + c.IntN(crowdGroups-16))}
	},
}

// firstPackets sends datagrams that each need a whole verdict and a new record.
func firstPackets() trial[talker] {
	port := 0
	return func(b *testing.B, _, to talker) time.Duration {
		var sockets []int
		for range burst {
			fd := socket(b, unix.SOCK_DGRAM)
			defer unix.Close(fd)
			port++ // A port comes round only when the room has long forgotten it.
			must(b, unix.Bind(fd, &unix.SockaddrInet4{Port: 1024 + port%64001}))
			sockets = append(sockets, fd)
		}
		return carry(b, to, sockets...)
	}
}

func BenchmarkFirstPacket(b *testing.B) {
	first := firstPackets()
	b.Run("Blocks", func(b *testing.B) { besideNoBlocks(b, first) })
	for name, shape := range shapes {
		b.Run(name, func(b *testing.B) {
			compare(b, [2]string{"20-rules", "20000-rules"}, newBed(b, "", 20, shape).talk(b, first)[:2], newBed(b, "", 20_000, shape).talk(b, first)[:2])
		})
	}
}

// connect returns both ends of a connection, and what resets it.
func connect(b *testing.B, to talker) (client, server int, hangUp func()) {
	client = socket(b, unix.SOCK_STREAM)
	must(b, unix.Connect(client, to.addr))
	server, _, err := unix.Accept4(to.listener, unix.SOCK_CLOEXEC)
	must(b, err)
	return client, server, func() {
		must(b, errors.Join(unix.SetsockoptLinger(client, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}), unix.Close(client), unix.Close(server)))
	}
}

func BenchmarkConnections(b *testing.B) {
	besidePlain(b, func(b *testing.B, _, to talker) time.Duration {
		start := time.Now()
		for range burst {
			_, _, hangUp := connect(b, to)
			hangUp()
		}
		return time.Since(start) / burst
	})
}

// BenchmarkThroughput times 64 KiB of a connection.
func BenchmarkThroughput(b *testing.B) {
	buf := make([]byte, 64<<10)
	besidePlain(b, func(b *testing.B, _, to talker) time.Duration {
		client, server, hangUp := connect(b, to)
		defer hangUp()
		must(b, unix.SetsockoptInt(client, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1))
		start := time.Now()
		for left := burst * len(buf); left > 0; {
			_, _ = unix.SendmsgN(client, buf, nil, nil, unix.MSG_DONTWAIT) // The buffer may be full.
			n, err := unix.Read(server, buf)
			must(b, err)
			left -= n
		}
		return time.Since(start) / burst
	})
}
