package agent

import (
	"net/netip"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/agent/core"
)

// known is the controllers that the cluster has named, and the hosts that can name later ones. A backup may be restored where any controller was.
type known struct {
	Present []string         `json:"controllers"`
	Former  []string         `json:"former,omitempty"` // the latest first
	Peers   []netip.AddrPort `json:"peers,omitempty"`
}

func (k known) after(s core.Saved) known {
	former := slices.DeleteFunc(slices.Concat(k.Present, k.Former), func(addr string) bool { return slices.Contains(s.Controllers, addr) })
	next := known{Present: s.Controllers, Former: former[:min(len(former), core.FormerKept)]}
	for _, peer := range s.Peers {
		next.Peers = append(next.Peers, peer.IP())
	}
	return next
}

func endpointsOf(addrs []netip.AddrPort) (endpoints []policy.Endpoint) {
	for _, addr := range addrs {
		endpoints = append(endpoints, policy.EndpointFrom(addr))
	}
	return endpoints
}

func (k known) equal(other known) bool {
	return slices.Equal(k.Present, other.Present) && slices.Equal(k.Former, other.Former) && slices.Equal(k.Peers, other.Peers)
}
