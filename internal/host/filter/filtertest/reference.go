package filtertest

import (
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
)

// Reference is a network of the Go filter, which is the specification.
func Reference(_ *testing.T, outside Deliver) Network { return &network{outside: outside} }

// network carries datagrams at once, and has a clock that moves only when told.
type network struct {
	outside Deliver
	hosts   []*goHost
	elapsed atomic.Int64
	lives   id.Token
}

func (n *network) Now() time.Time        { return time.Unix(0, n.elapsed.Load()) }
func (n *network) Settle()               {}
func (n *network) Sleep(d time.Duration) { n.elapsed.Add(int64(d)) }

func (n *network) AddHost(hostID id.Host) Host {
	h := &goHost{net: n, id: hostID, tunnel: policy.Endpoint{Addr: 0xc0000201 + policy.Addr(len(n.hosts)), Port: 4789}}
	n.hosts = append(n.hosts, h)
	h.Wipe()
	return h
}

type goHost struct {
	*userspace.Core
	net    *network
	id     id.Host
	tunnel policy.Endpoint
	ports  []*goPort
	nat    *nat.Table
	born   time.Time // of the Core, whose clock the table has
}

func (h *goHost) Tunnel() policy.Endpoint { return h.tunnel }
func (h *goHost) FromOutside(b []byte)    { h.FromUplink(b) }

// route does what a host's kernel and the network between hosts do with a packet that has left the filter.
func (h *goHost) route(b []byte) {
	p, _ := packet.Parse(b) // The filter has parsed it.
	for _, to := range h.net.hosts {
		if to == h && FloatingPool.Contains(p.Dst) && h.HasFloating(p.Dst) || p.Dst == to.tunnel.Addr && MayAnswerNAT(b) {
			to.FromUplink(b)
			return
		}
	}
	h.net.outside(b)
}

func (h *goHost) FromHost(b []byte) {
	if p, err := packet.Parse(b); err == nil && h.nat.FromHost(&p, h.net.Now().Sub(h.born)) {
		h.net.outside(b)
	}
}

func (h *goHost) Wipe() {
	h.net.lives++
	h.born = h.net.Now()
	h.nat = &nat.Table{Config: nat.Config{Addr: h.tunnel.Addr}, MTU: uplinkMTU, Rand: rand.New(rand.NewPCG(uint64(h.net.lives), 0))}
	h.Core = userspace.NewCore(userspace.Config{
		Host: h.id, Token: h.net.lives, Uplink: h.route, NAT: h.nat,
		Now: h.net.Now,
		Send: func(to netip.AddrPort, datagram []byte) {
			for _, other := range h.net.hosts {
				if other.tunnel.IP() == to {
					other.Receive(h.tunnel.IP(), datagram)
				}
			}
		},
	})
	for _, p := range h.ports {
		if !p.closed {
			p.plug()
		}
	}
}

type goPort struct {
	*userspace.Port
	plug   func()
	closed bool
}

func (p *goPort) Close() {
	p.closed = true
	p.Port.Close()
}

func (h *goHost) Plug(tenant id.Tenant, v id.VM, addr policy.Addr, deliver Deliver) Port {
	p := &goPort{}
	p.plug = func() { p.Port = h.Core.Plug(vm.Spec{ID: v, Tenant: tenant, Addr: addr}, deliver) }
	p.plug()
	h.ports = append(h.ports, p)
	return p
}
