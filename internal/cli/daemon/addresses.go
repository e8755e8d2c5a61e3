package daemon

import (
	"errors"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// hostAddresses returns the agent's way to list this machine's addresses. A host whose tunnel is
// on loopback gets none: its whole cluster is on this machine, and no VM of that has a way out.
func hostAddresses(tunnel netip.AddrPort) func() ([]policy.Addr, error) {
	if tunnel.Addr().IsLoopback() {
		return nil
	}
	return machineAddresses
}

// machineAddresses leaves out those of "scope host", by which the operator marks a service that is meant for VMs.
func machineAddresses() ([]policy.Addr, error) {
	all, err := netlink.AddrList(nil, netlink.FAMILY_V4)
	for errors.Is(err, netlink.ErrDumpInterrupted) {
		all, err = netlink.AddrList(nil, netlink.FAMILY_V4)
	}
	all = slices.DeleteFunc(all, func(a netlink.Addr) bool { return a.Scope == unix.RT_SCOPE_HOST })
	ips := make([]net.IP, len(all))
	for i, a := range all {
		ips[i] = a.IP
	}
	return addrsOf(ips), err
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
