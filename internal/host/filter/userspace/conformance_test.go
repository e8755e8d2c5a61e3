package userspace_test

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
)

func TestConformance(t *testing.T) {
	filtertest.Run(t, func(_ *testing.T, outside filtertest.Deliver) filtertest.Network {
		return &network{outside: outside}
	})
}

// network carries datagrams at once, and has a clock that moves only when told.
type network struct {
	outside filtertest.Deliver
	hosts   []*host
	elapsed atomic.Int64
	lives   id.Token
	drops   func(userspace.Drop)
}

func (n *network) Now() time.Time        { return time.Unix(0, n.elapsed.Load()) }
func (n *network) Settle()               {}
func (n *network) Sleep(d time.Duration) { n.elapsed.Add(int64(d)) }

func (n *network) AddHost(hostID id.Host) filtertest.Host {
	h := &host{net: n, id: hostID, tunnel: policy.Endpoint{Addr: 0xc0000201 + policy.Addr(len(n.hosts)), Port: 4789}}
	n.hosts = append(n.hosts, h)
	h.Wipe()
	return h
}

type host struct {
	*userspace.Core
	net    *network
	id     id.Host
	tunnel policy.Endpoint
	ports  []*port
}

func (h *host) Tunnel() policy.Endpoint { return h.tunnel }
func (h *host) FromOutside(b []byte)    { h.FromUplink(b) }

func (h *host) Wipe() {
	h.net.lives++
	h.Core = userspace.NewCore(userspace.Config{
		Host: h.id, Token: h.net.lives, Uplink: h.net.outside, Observe: h.net.drops,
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
		p.plug()
	}
}

type port struct {
	*userspace.Port
	plug func()
}

func (h *host) Plug(tenant id.Tenant, vm id.VM, addr policy.Addr, deliver filtertest.Deliver) filtertest.Port {
	p := &port{}
	p.plug = func() { p.Port = h.Core.Plug(tenant, vm, addr, deliver) }
	p.plug()
	h.ports = append(h.ports, p)
	return p
}
