package daemon

import (
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// learnedBy are the marks with which BIRD and FRR install the routes of BGP and OSPF, whose packets have a TTL of 1.
var learnedBy = []netlink.RouteProtocol{unix.RTPROT_BIRD, unix.RTPROT_ZEBRA, unix.RTPROT_BGP, unix.RTPROT_OSPF}

// checkRoutingPeers names the routers that the shield would shut out after a boot. A host that needs their routes could then never rejoin.
func (f *findings) checkRoutingPeers(routes []netlink.Route, management []string) error {
	var listed []netip.Prefix
	for _, text := range management {
		p, err := parseManagement(text)
		if err != nil {
			return err
		}
		listed = append(listed, p)
	}
	var shut []string
	for _, r := range routes {
		for _, hop := range append(r.MultiPath, &netlink.NexthopInfo{Gw: r.Gw}) {
			router, isIPv4 := netip.AddrFromSlice(hop.Gw.To4())
			if isIPv4 && slices.Contains(learnedBy, r.Protocol) && !slices.ContainsFunc(listed, func(p netip.Prefix) bool { return p.Contains(router) }) {
				shut = append(shut, router.String())
			}
		}
	}
	if len(shut) > 0 {
		f.problem("after a boot it could lose the routes that it learns from %s: make their links management networks, as docs/operators/network.md says, and name those with --management", someOf(shut))
	}
	return nil
}
