package kernel

import (
	"net"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

var resolverAddr = net.UDPAddrFromAddrPort(policy.Endpoint{Addr: names.Server, Port: policy.DNSPort}.IP())

func (s *site) resolver() *net.UDPConn {
	udp, tcp, err := s.h1.ListenForQueries()
	must(s, err)
	s.Cleanup(func() { _, _ = udp.Close(), tcp.Close() })
	return udp.(*net.UDPConn)
}

// query returns where the resolver sees a VM's socket, and checks whom it takes that for.
func (s *site) query(client, resolver *net.UDPConn, want id.VM) *net.UDPAddr {
	s.Helper()
	s.send(client, resolverAddr, "query")
	must(s, resolver.SetReadDeadline(time.Now().Add(patience)))
	for {
		n, alias, err := resolver.ReadFromUDP(make([]byte, 100))
		must(s, err)
		if n != len("query") {
			continue
		}
		if _, got := s.h1.Asker(policy.AddrFrom(alias.AddrPort().Addr())); got != want {
			s.Errorf("the query of %s is taken for that of %s", want, got)
		}
		return alias
	}
}

func TestALateAnswerMissesTheNextOwnerOfAnAddress(t *testing.T) {
	s := newSite(t)
	resolver, old := s.resolver(), siteVMs[0]
	late := s.query(s.udpAt(s.near, 5353), resolver, old.ID)

	next := policy.VM{ID: 9, Addr: old.Addr, Host: old.Host} // It is in no group, and so has no rule.
	must(t, s.h1.Unplug(old.ID))
	s.enforce(1, policy.Op{Kind: policy.DeleteVM, VM: old}, policy.Op{Kind: policy.PutVM, VM: next})
	client := s.udpAt(machine{stackVM(t, s.h1.Filter, next), next.Addr.IP()}, 5353)
	own := s.query(client, resolver, next.ID)
	// The second is the old alias as it would be if the new room had taken the old one's slot.
	s.send(resolver, late, "late")
	s.send(resolver, &net.UDPAddr{IP: net.IP{own.IP[0], own.IP[1] ^ 1, own.IP[2], own.IP[3]}, Port: own.Port}, "late")
	s.send(resolver, own, "its own")
	s.hearsFirst(client, "its own")
}

func TestAFloodOfQueriesCostsOnlyItsSender(t *testing.T) {
	s := newSite(t)
	resolver, flooder := s.resolver(), s.udp(s.near)
	s.query(flooder, resolver, 1)
	for sent := 0; s.dropsOf(1).From[packet.QueryLimit] == 0; sent += 100 {
		if sent > 100*program.QueryRate {
			t.Fatalf("%d queries met no limit", sent)
		}
		for range 100 {
			s.send(flooder, resolverAddr, "")
		}
	}
	s.query(s.udp(s.neighbour), resolver, 2)
}

func TestAMutedVMsQueriesAreDroppedUntilItsTimeIsUp(t *testing.T) {
	s := newSite(t)
	resolver, muted := s.resolver(), s.udp(s.near)
	s.h1.Mute(1, time.Hour)
	s.send(muted, resolverAddr, "query")
	s.query(s.udp(s.neighbour), resolver, 2)
	if s.dropsOf(1).From[packet.QueryLimit] == 0 {
		t.Error("no drop is counted")
	}
	s.h1.Mute(1, 0)
	s.query(muted, resolver, 1)
}

func TestTheWayToTheResolverIsRepaired(t *testing.T) {
	s := newSite(t)
	resolver, client := s.resolver(), s.udp(s.near)
	must(t, s.h1.wire(func() error {
		must(t, s.h1.net.Net.Do(func() error { return namespace.DeleteDevice(device.ResolverName) }))
		return s.h1.look()
	}))
	s.send(resolver, s.query(client, resolver, 1), "answer")
	s.hearsFirst(client, "answer")
}

// BenchmarkListAGroup times how long a host's updates wait for one listing in the largest tenant.
func BenchmarkListAGroup(b *testing.B) {
	h, table := newTestNetwork(b, nil).addHost(1), policy.NewTable()
	table.Advance(1)
	for i := range 100_000 {
		table.Apply(1, &policy.Op{Kind: policy.PutVM, VM: policy.VM{ID: id.VM(i + 1), Addr: policy.Addr(10<<24 + i), Host: 2, Groups: []id.Group{id.Group(1 + i%10)}}})
	}
	must(b, h.Apply(&policy.Update{Epoch: 1, To: 1, Reset: true, Loads: []policy.Load{{Tenant: 1, Table: table}}}))
	for b.Loop() {
		h.Members(1)
	}
}
