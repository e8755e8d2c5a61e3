package store

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Controllers returns the replicas' records, by node id. The caller must not modify them.
func (s *View) Controllers() []*model.Controller { return s.settings.Controllers }

// HostsAddrs returns where hosts can reach the replicas, or nil unless that has changed since a version.
func (s *View) HostsAddrs(since id.Version) []string {
	if s.settings.ControllersChanged <= since {
		return nil
	}
	return HostsAddrs(s.settings.Controllers)
}

func HostsAddrs(controllers []*model.Controller) (addrs []string) {
	for _, c := range controllers {
		addrs = append(addrs, c.HostsAddr)
	}
	return addrs
}

// ControllerIPs returns the addresses that VMs must not reach. A DNS name gives none.
func (s *View) ControllerIPs() (ips []policy.Addr) {
	for _, c := range s.settings.Controllers {
		ips = append(ips, c.IPs()...)
	}
	return model.SortedSet(ips)
}

// OpenToVMs returns an address of a controller that some host would let its VMs reach.
func (s *View) OpenToVMs(c *model.Controller) (policy.Addr, bool) {
	fleet := s.AsHostsSeeIt()
	for _, a := range c.IPs() {
		if s.hostNames.Len() > 0 && fleet.Bars(a, policy.AnyProto, 0) == policy.Allow {
			return a, true
		}
	}
	return 0, false
}
