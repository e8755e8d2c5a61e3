package kernel

import (
	"errors"
	"io"
	"maps"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// These tests are of who gets which of the host's ports.

// stranger gives a new tenant a VM on the first host, and returns how it sends a datagram.
func (s *site) stranger(tenant id.Tenant) func(from int, to netip.AddrPort, text string) {
	v := policy.VM{ID: id.VM(10 + tenant), Addr: filtertest.Pool.Addr + 10 + policy.Addr(tenant), Host: 1, Groups: []id.Group{1}}
	table, err := policy.LoadTable(policy.AppendChange(nil, 1, addRule(1, allEgress), policy.Op{Kind: policy.PutVM, VM: v}), 1)
	must(s, err)
	must(s, s.h1.Apply(&policy.Update{Epoch: 1, From: 1, To: 1, Loads: []policy.Load{{Tenant: tenant, Table: table}}}))
	port := s.h1.Plug(tenant, v.ID, v.Addr, func([]byte) {})
	return func(from int, to netip.AddrPort, text string) {
		port.Send(datagramOf(machine{addr: v.Addr.IP()}, from, to).Append(nil, []byte(text)))
	}
}

// flood has a new tenant open flows to one service.
func (s *site) flood(tenant id.Tenant, to netip.AddrPort, flows int) {
	send := s.stranger(tenant)
	for i := range flows {
		send(1+i, to, "")
	}
	s.Settle()
}

// holders returns the tenants that have a service's ports.
func (s *site) holders(m *ebpf.Map, service netip.AddrPort) map[layout.MappingKey]id.Tenant {
	held := s.allHolders(m)
	maps.DeleteFunc(held, func(k layout.MappingKey, _ id.Tenant) bool { return k.Service != bpf.NewBE16(service.Port()) })
	return held
}

func (s *site) allHolders(m *ebpf.Map) map[layout.MappingKey]id.Tenant {
	var k layout.MappingKey
	var v layout.Mapping
	held, each := map[layout.MappingKey]id.Tenant{}, m.Iterate()
	for each.Next(unsafe.Pointer(&k), unsafe.Pointer(&v)) {
		held[k] = v.Tenant
	}
	must(s, each.Err())
	return held
}

func TestNoTenantTakesAnothersPort(t *testing.T) {
	s := newSite(t)
	service := endOf(s.udp(s.world))
	var before map[layout.MappingKey]id.Tenant
	for tenant := id.Tenant(2); tenant < 14; tenant++ {
		s.flood(tenant, service, 4000)
		now := s.holders(s.h1.instance.nat.Mappings, service)
		for k, holder := range before {
			if now[k] != holder {
				t.Fatalf("a port of tenant %d has gone to %d", holder, now[k])
			}
		}
		if len(now) == len(before) {
			t.Fatalf("tenant %d got no port", tenant)
		}
		before = now
	}
}

func TestAnEndedFlowsPortRests(t *testing.T) {
	for name, end := range map[string]func(*site){
		"its VM is deleted": func(s *site) { must(s, s.h1.Unplug(2)) },
		"its record is replaced": func(s *site) {
			var flood [][]byte
			for port := range 2 * flow.MinRoom {
				flood = append(flood, datagramOf(s.neighbour, 1, netip.AddrPortFrom(s.world.addr, uint16(1+port))).Append(nil, nil))
			}
			s.inject(s.neighbour, flood...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			server, nat := s.udpAt(s.world, 50_000), s.h1.instance.nat
			var streaming *net.UDPAddr
			for port := range 200 {
				streaming = s.call(s.udpAt(s.neighbour, 7000+port), server)
			}
			old := s.holders(nat.Mappings, endOf(server))
			end(s)
			s.flood(2, endOf(server), 8000)
			for k, tenant := range s.holders(nat.Mappings, endOf(server)) {
				if old[k] != 0 && tenant != old[k] {
					t.Fatal("another tenant has the port")
				}
			}
			if name != "its VM is deleted" {
				return
			}
			s.Sleep(flow.DatagramIdle * 3 / 4)
			s.passes(server, s.udp(s.near), streaming)
			s.call(s.udp(s.near), s.udp(s.world))
			s.Sleep(flow.DatagramIdle * 3 / 4)
			must(t, nat.ForgetRested(t.Context(), s.h1.instance.rooms.sweeper))
			if left := s.holders(nat.Resting, endOf(server)); len(left) != 1 {
				t.Errorf("%d ports are at rest, and the peer has gone on sending to one", len(left))
			}
		})
	}
}

// The server closes first, and keeps each connection in TIME_WAIT whatever resets come.
func TestAReusedPortMeetsNoTimeWait(t *testing.T) {
	s := newSite(t)
	var listener net.Listener
	must(t, s.world.Do(func() (err error) {
		listener, err = net.Listen("tcp4", netip.AddrPortFrom(s.world.addr, 80).String())
		return errors.Join(err, device.RaiseSetting("ipv4/tcp_rfc1337", 1))
	}))
	defer listener.Close()
	must(t, s.neighbour.Do(func() error {
		for range 10_000 {
			client, err := net.DialTimeout("tcp4", listener.Addr().String(), patience)
			if err != nil {
				return err
			}
			server, err := listener.Accept()
			if err != nil {
				return err
			}
			server.Close()
			if _, err := io.Copy(io.Discard, client); errors.Join(err, client.Close()) != nil {
				return err
			}
		}
		return nil
	}))
}

// The tenant has no allowance, so it has only its private ports, and each has had a connection.
func TestADeadConnectionGivesUpItsPort(t *testing.T) {
	for name, end := range map[string]func(s *site, client, server *net.TCPConn){
		"the server never closes": func(s *site, client, _ *net.TCPConn) { must(s, client.CloseWrite()) },
		"the VM never closes":     func(s *site, _, server *net.TCPConn) { must(s, server.CloseWrite()) },
		"a retry gets no answer": func(s *site, client, server *net.TCPConn) {
			const ttlAt = 8
			h := datagramOf(s.neighbour, int(endOf(client).Port()), endOf(server))
			h.Proto, h.Flags = packet.TCP, packet.SYN
			must(s, errors.Join(client.SetLinger(0), client.Close()))
			retry := h.Append(nil, nil)
			retry[ttlAt] = 1
			s.inject(s.neighbour, retry)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			must(t, s.h1.instance.nat.Charges.Put(unsafe.Pointer(&layout.TenantRef{Bits: layout.TenantRefBits, Tenant: 1}), uint64(1<<29)))
			listener := s.listen(s.world)
			for range mostPrivate {
				client, server := s.dial(s.neighbour, 0, listener)
				end(s, client, server)
			}
			s.call(s.udp(s.neighbour), s.udp(s.world)) // Meanwhile the last of that arrives.
			s.Sleep(flow.DatagramIdle + time.Second)
			must(t, download(s.dial(s.near, 0, listener)))
		})
	}
}

func TestCPUsReusePortsTogether(t *testing.T) {
	s := newSite(t)
	server := s.udp(s.world)
	s.call(s.udp(s.neighbour), server)
	var senders sync.WaitGroup
	for first := range 4 {
		var queries [][]byte
		for port := 1 + first; port < 1<<16; port += 4 {
			queries = append(queries, datagramOf(s.neighbour, port, endOf(server)).Append(nil, nil))
		}
		senders.Go(func() { s.inject(s.neighbour, queries...) })
	}
	senders.Wait()
	if drops, err := s.h1.Drops(2); err != nil || drops.From[packet.FlowLimit] != 0 {
		t.Errorf("%d flows were refused: %v", drops.From[packet.FlowLimit], err)
	}
}

// A busy machine can only lengthen the wait.
func TestANewFlowWaitsLongForALockWhoseHolderStandsStill(t *testing.T) {
	s := newSite(t)
	server := s.udp(s.world)
	s.call(s.udp(s.neighbour), server)
	var held layout.NATLocks
	for i := range held {
		held[i] = 1
	}
	must(t, s.h1.instance.nat.Locks.Put(uint32(0), unsafe.Pointer(&held)))
	shortest := time.Hour
	for port := range 5 {
		began := time.Now()
		s.inject(s.neighbour, datagramOf(s.neighbour, 1+port, endOf(server)).Append(nil, nil))
		shortest = min(shortest, time.Since(began))
	}
	if shortest < 20*time.Millisecond {
		t.Errorf("it gave up after %v", shortest)
	}
	t.Log(shortest)
}
