package nftables

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// mixedNetwork has one kernel host and one userspace host, which listens in the hub.
type mixedNetwork struct {
	*testNetwork
	kernelNext bool
	other      *userspaceHost
}

func (n *mixedNetwork) AddHost(host id.Host) filtertest.Host {
	if n.kernelNext = !n.kernelNext; !n.kernelNext {
		return n.addHost(host)
	}
	h := &userspaceHost{host: host, outside: n.outside, ports: map[*userspacePort]bool{}, marks: make(chan struct{})}
	must(n.t, n.hub.Do(func() (err error) {
		h.conn, err = net.ListenUDP("udp4", &net.UDPAddr{IP: namespace.HubAddr(2).AsSlice()})
		return err
	}))
	n.t.Cleanup(func() { h.conn.Close() })
	must(n.t, h.conn.SetReadBuffer(4<<20))
	h.Wipe()
	go h.receive()
	n.other = h
	return h
}

// Settle sends the userspace host an empty datagram, behind all that it has yet to read.
func (n *mixedNetwork) Settle() {
	for n.testNetwork.Settle(); ; {
		_, _ = n.other.conn.WriteTo(nil, n.other.conn.LocalAddr()) // A flood can crowd it out.
		select {
		case <-n.other.marks:
			return
		case <-time.After(time.Second):
		}
	}
}

type userspaceHost struct {
	filter.Filter
	host    id.Host
	conn    *net.UDPConn
	outside filtertest.Deliver
	marks   chan struct{}

	mu    sync.Mutex
	core  *userspace.Core
	ports map[*userspacePort]bool
}

type userspacePort struct {
	*userspace.Port
	host *userspaceHost
	plug func(*userspace.Core) *userspace.Port
}

func (h *userspaceHost) receive() {
	for buf := make([]byte, 2048); ; {
		n, from, err := h.conn.ReadFromUDPAddrPort(buf)
		if err != nil {
			return
		} else if n == 0 {
			h.marks <- struct{}{}
			continue
		}
		h.mu.Lock()
		core := h.core
		h.mu.Unlock()
		core.Receive(from, buf[:n])
	}
}

func (h *userspaceHost) Wipe() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.core = userspace.NewCore(userspace.Config{
		Host: h.host, Token: id.Token(rand.Uint64() | 1), Now: time.Now, Uplink: h.outside,
		Send: func(to netip.AddrPort, b []byte) { _, _ = h.conn.WriteToUDPAddrPort(b, to) },
	})
	h.Filter = h.core
	for p := range h.ports {
		p.Port = p.plug(h.core)
	}
}

func (h *userspaceHost) Tunnel() policy.Endpoint {
	return policy.EndpointFrom(h.conn.LocalAddr().(*net.UDPAddr).AddrPort())
}

func (h *userspaceHost) FromOutside(b []byte) { h.core.FromUplink(b) }

func (h *userspaceHost) Plug(tenant id.Tenant, vm id.VM, addr policy.Addr, deliver filtertest.Deliver) filtertest.Port {
	p := &userspacePort{host: h, plug: func(c *userspace.Core) *userspace.Port { return c.Plug(tenant, vm, addr, deliver) }}
	p.Port, h.ports[p] = p.plug(h.core), true
	return p
}

func (p *userspacePort) Close() {
	delete(p.host.ports, p)
	p.Port.Close()
}

func TestConformanceBesideUserspace(t *testing.T) {
	for name, kernelFirst := range map[string]bool{"KernelFirst": true, "KernelSecond": false} {
		t.Run(name, func(t *testing.T) {
			filtertest.Run(t, func(t *testing.T, outside filtertest.Deliver) filtertest.Network {
				return &mixedNetwork{testNetwork: newTestNetwork(t, outside), kernelNext: kernelFirst}
			})
		})
	}
}
