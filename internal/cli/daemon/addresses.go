package daemon

import (
	"net"
	"net/netip"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/shield"
)

// hostAddresses returns the agent's way to list this machine's addresses. A host whose tunnel is
// on loopback gets none: its whole cluster is on this machine, and no VM of that has a way out.
func hostAddresses(tunnel netip.AddrPort) func() ([]policy.Addr, error) {
	if tunnel.Addr().IsLoopback() {
		return nil
	}
	return machineAddresses
}

func machineAddresses() (addrs []policy.Addr, _ error) {
	own, _, err := shield.Addresses()
	for _, a := range own {
		addrs = append(addrs, policy.AddrFrom(a))
	}
	slices.Sort(addrs)
	return slices.Compact(addrs), err
}

// addrsOf returns the IPv4 addresses of a list, in order and once each.
func addrsOf(ips []net.IP) (addrs []policy.Addr) {
	for _, ip := range ips {
		if a, ok := netip.AddrFromSlice(ip.To4()); ok {
			addrs = append(addrs, policy.AddrFrom(a))
		}
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}
