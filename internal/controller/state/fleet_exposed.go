package state

import (
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// ExposedHosts describes each host that has an address which a rule could let VMs reach.
// A host reports such addresses up to a second late, so they are judged again by the present network.
func (s *State) ExposedHosts() (hosts []string) {
	fleet := s.asHostsSeeIt()
	for h := range s.ledger.Hosts() {
		record, _ := s.Host(h.ID)
		var open []string
		for _, a := range record.Exposed {
			if fleet.Bars(a, policy.AnyProto, 0) == policy.Allow {
				open = append(open, a.String())
			}
		}
		if full := len(record.Exposed) == wire.MaxExposed; full && (len(open) > 0 || slices.ContainsFunc(record.Exposed, fleet.Outside.Closes)) {
			open = append(open, "perhaps others")
		}
		if len(open) > 0 && !h.Off {
			hosts = append(hosts, fmt.Sprintf("%s (%s)", record.Name, strings.Join(open, ", ")))
		}
	}
	return hosts
}

// BarredResolvers lists the guests' resolvers to which no host forwards, since they are at a machine's address, a VM's or a reserved one.
func (s *State) BarredResolvers() (addrs []string) {
	if len(s.network.Resolvers) == 0 {
		return nil
	}
	fleet := s.asHostsSeeIt()
	for _, r := range s.network.Resolvers {
		if fleet.Bars(r.Addr, policy.UDP, policy.DNSPort) != policy.Allow {
			addrs = append(addrs, r.Addr.String())
		}
	}
	return addrs
}

func (s *State) asHostsSeeIt() *policy.Fleet {
	fleet := new(policy.Fleet)
	fleet.Network, _ = s.ledger.Network()
	for h := range s.ledger.Hosts() {
		fleet.Route(h.Route())
	}
	return fleet
}

func (h *Host) readdressedBy(n *HostNote) bool {
	return !slices.Equal(h.Resolvers, n.Resolvers) || n.Exposed != nil && !slices.Equal(h.Exposed, *n.Exposed)
}

func (w *write) noteAddresses(h *host, n *HostNote) {
	if n.Exposed != nil {
		h.Exposed = *n.Exposed
	}
	was := h.Resolvers
	h.Resolvers = n.Resolvers
	if change := w.followResolvers(was, n.Resolvers); change != "" {
		w.record(id.Fleet, change, id.Fleet)
	}
}
