package store

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// MaxReported bounds the runs that close the hosts' further addresses, since every host is sent all of them.
const MaxReported = 4096

// ExposedHosts describes each host that has an address which a rule could let VMs reach.
// A host reports such addresses up to a second late, so they are judged again by the present network.
func (s *View) ExposedHosts() (hosts []string) {
	fleet := s.AsHostsSeeIt()
	told := fleet.Outside
	fleet.Outside.Reported = nil
	closed := func(a policy.Addr) bool {
		return told.Closes(a) && s.Enforced(id.Fleet, ReportedSince(s.settings.Network.Reported, a))
	}
	for h := range s.ledger.Hosts() {
		record, _ := s.Host(h.ID)
		var open []string
		for _, a := range record.Exposed {
			if fleet.Bars(a, policy.AnyProto, 0) == policy.Allow && !closed(a) {
				open = append(open, a.String())
			}
		}
		if record.Unreported {
			open = append(open, "perhaps others")
		}
		if len(open) > 0 && !h.Off {
			hosts = append(hosts, fmt.Sprintf("%s (%s)", record.Name, strings.Join(open, ", ")))
		}
	}
	return hosts
}

// RecordsAddresses returns the state's version if a request names further addresses, and the host's record has them all. Otherwise it returns zero.
func (s *View) RecordsAddresses(host id.Host, q *wire.Request) id.Version {
	if q.Exposed == nil || len(*q.Exposed)+len(q.Sheltered) == 0 {
		return 0
	}
	h := s.hosts.Get(host)
	isNew := func(a policy.Addr) bool {
		_, exposed := slices.BinarySearch(h.Exposed, a)
		_, sheltered := slices.BinarySearch(h.Sheltered, a)
		return !exposed && !sheltered
	}
	if h == nil || slices.ContainsFunc(*q.Exposed, isNew) || slices.ContainsFunc(q.Sheltered, isNew) {
		return 0
	}
	return s.ledger.Version()
}

// ClosedForWantOfRoom counts the addresses that no host has, and that are closed because the hosts' own are too scattered to be listed exactly.
func (s *View) ClosedForWantOfRoom() int {
	network, _ := s.ledger.Network()
	return network.Outside.Reported.Size() - len(s.settings.Network.Reported)
}

// BarredResolvers lists the guests' resolvers to which no host forwards, since they are at a machine's address, a VM's or a reserved one.
func (s *View) BarredResolvers() (addrs []string) {
	if len(s.settings.Network.Resolvers) == 0 {
		return nil
	}
	fleet := s.AsHostsSeeIt()
	for _, r := range s.settings.Network.Resolvers {
		if fleet.Bars(r.Addr, policy.UDP, policy.DNSPort) != policy.Allow {
			addrs = append(addrs, r.Addr.String())
		}
	}
	return addrs
}

func (s *View) AsHostsSeeIt() *policy.Fleet {
	fleet := new(policy.Fleet)
	fleet.Network, _ = s.ledger.Network()
	for h := range s.ledger.Hosts() {
		fleet.Route(h.Route())
	}
	return fleet
}

// RoutedAddresses are a host's tunnel and NAT addresses, in order, or none before its first session.
func (s *View) RoutedAddresses(host id.Host) []policy.Addr {
	h := s.ledger.Host(host)
	if h == nil || h.Latest == 0 {
		return nil
	}
	return model.SortedSet([]policy.Addr{h.Tunnel.Addr, cmp.Or(h.NAT, h.Tunnel.Addr)})
}

// Uncovered returns what lists those of a host's further addresses that must be closed one by one.
// A network may have been opened since the host's report.
func (s *View) Uncovered() func(*HostEntry) []policy.Addr {
	network, _ := s.ledger.Network()
	network.Outside.Reported = nil
	return func(h *HostEntry) []policy.Addr {
		return append(slices.DeleteFunc(slices.Clone(h.Sheltered), network.Outside.Closes), h.Exposed...)
	}
}
