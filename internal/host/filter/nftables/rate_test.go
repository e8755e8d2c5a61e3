package nftables

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// plainHost forwards as a simple firewall would: a route for each VM, a point-to-point tunnel, and one rule that matters.
const plainHost = `set -e
sysctl -qw net.ipv4.ip_forward=1
ip link add tunnel address fe:00:00:00:00:0%[3]d type vxlan id 1 local %[1]s remote %[2]s dstport 4789 noudpcsum
ip link set tunnel up
ip neighbour add 169.254.1.2 lladdr fe:00:00:00:00:0%[4]d dev tunnel
ip route add 10.0.0.0/8 via 169.254.1.2 dev tunnel onlink
nft 'add table ip plain; add chain ip plain forward { type filter hook forward priority 0; policy drop; }
add rule ip plain forward ct state established accept; add rule ip plain forward udp dport 53 accept'
`

const plainPort = `set -e
ip link set %[1]s up
ip neighbour add %[2]s lladdr %[3]s dev %[1]s
ip route add %[2]s dev %[1]s
`

func shell(script string, args ...any) error {
	if out, err := exec.Command("sh", "-c", fmt.Sprintf(script, args...)).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

// udpSocket is a UDP socket that Go does not poll: waking a poller would cost more than the packet.
type udpSocket struct {
	fd   int
	addr *unix.SockaddrInet4
}

// talker makes a VM with an IP stack, and returns a socket in it.
func talker(b *testing.B, host *namespace.Net, vm policy.VM, plain bool) udpSocket {
	guest, err := namespace.New()
	must(b, err)
	b.Cleanup(func() { guest.Close() })
	conn := udpSocket{addr: &unix.SockaddrInet4{Addr: vm.Addr.IP().As4(), Port: 53}}
	up := func() error {
		return guest.Do(func() (err error) {
			conn.fd, err = unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
			return errors.Join(err, namespace.Configure("eth0", vm.Addr.IP(), Gateway, GatewayMAC), unix.Bind(conn.fd, conn.addr),
				unix.SetsockoptTimeval(conn.fd, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Sec: 10}))
		})
	}
	must(b, host.Do(func() error {
		if !plain {
			return Plug(vm.ID, vm.Addr, guest, "eth0", up)
		}
		mac, name := vm.ID.MAC(), PortName(vm.ID)
		return errors.Join(
			namespace.Link(namespace.End{Name: name, MAC: GatewayMAC}, namespace.End{Name: "eth0", MAC: mac[:]}, guest, 1450),
			shell(plainPort, name, vm.Addr, net.HardwareAddr(mac[:])),
			up(), namespace.AwaitCarrier(name))
	}))
	b.Cleanup(func() { unix.Close(conn.fd) })
	return conn
}

// talkers builds two hosts, and returns sockets in a VM on the first, in another there, and in one on the second.
func talkers(b *testing.B, plain bool) (conns [3]udpSocket) {
	n, c := newTestNetwork(b, nil), newCrowd()
	vms := []policy.VM{c.vms[0][0], c.vms[0][crowdHosts], c.vms[0][1]}
	c.rules[0] = append(c.rules[0], add(large, allEgress), add(large, ingress(large, policy.UDP, 53, 53)))
	var nets [2]*namespace.Net
	for i := range nets {
		if plain {
			var err error
			nets[i], err = n.hub.Add(namespace.MachineAddr(i))
			must(b, err)
			b.Cleanup(func() { nets[i].Close() })
			must(b, nets[i].Do(func() error { return shell(plainHost, namespace.MachineAddr(i), namespace.MachineAddr(1-i), i, 1-i) }))
			continue
		}
		h, u := n.addHost(id.Host(i+1)), c.snapshot(b, 2)
		for j := range nets {
			u.Routes[j].Tunnel = policy.Endpoint{Addr: policy.AddrFrom(namespace.MachineAddr(j + 1)), Port: 4789 + uint16(j)}
		}
		must(b, h.Apply(u))
		h.lease(time.Hour)
		nets[i] = h.net
	}
	for i, vm := range vms {
		conns[i] = talker(b, nets[vm.Host-1], vm, plain)
	}
	return conns
}

// BenchmarkPacketRate sends small datagrams of an established flow from one core, which carries each all the way
// from VM to VM. Short turns with the plain ruleset and with the filter alternate, so that both meet the same noise.
func BenchmarkPacketRate(b *testing.B) {
	const burst, turn = 100, 50
	both := [2][3]udpSocket{talkers(b, true), talkers(b, false)}
	for peer, name := range []string{1: "OneHost", 2: "TwoHosts"}[1:] {
		b.Run(name, func(b *testing.B) {
			runtime.LockOSThread()
			buf := make([]byte, 18)
			carry := func(from, to udpSocket, n int) (sending time.Duration) {
				start := time.Now()
				for range n {
					_ = unix.Sendto(from.fd, buf, 0, to.addr) // The read misses it.
				}
				sending = time.Since(start)
				for range n {
					_, err := unix.Read(to.fd, buf)
					must(b, err)
				}
				return sending
			}
			var times [2][]time.Duration
			for b.Loop() {
				for i, conns := range both {
					carry(conns[0], conns[peer+1], 1)
					carry(conns[peer+1], conns[0], 1)
					for range turn {
						times[i] = append(times[i], carry(conns[0], conns[peer+1], burst))
					}
				}
			}
			var rates [2]float64
			for i, t := range times {
				slices.Sort(t)
				rates[i] = burst / t[len(t)/2].Seconds() / 1000
			}
			b.ReportMetric(rates[0], "plain-kpps")
			b.ReportMetric(rates[1], "filter-kpps")
			b.ReportMetric(100*rates[1]/rates[0], "percent")
		})
	}
}

// BenchmarkVerdict times packets that get a whole verdict at both hosts, as a flow's first after each edit does.
func BenchmarkVerdict(b *testing.B) {
	p := newPair(b)
	p.enforce(add(servers, ingress(blues, policy.ICMP, 42<<8, 42<<8)), add(servers, ingress(blues, policy.UDP, 53, 53)))
	for name, h := range map[string]packet.Header{"Remembered": udp(53, 53), "Allowed": lone(0), "Denied": lone(1)} {
		b.Run(name, func(b *testing.B) {
			for s := aim(p.client, p.server, h, 1); b.Loop(); {
				s.send()
			}
		})
	}
}
