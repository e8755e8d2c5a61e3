package daemon

import (
	"net"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

func TestTheUpgradeCheckNamesRoutingPeersOutsideTheManagementNetworks(t *testing.T) {
	routes := []netlink.Route{
		{Protocol: unix.RTPROT_DHCP, Gw: net.IPv4(192, 0, 2, 1)},
		{Protocol: unix.RTPROT_BIRD},
		{Protocol: unix.RTPROT_BIRD, Gw: net.IPv4(198, 18, 0, 1)},
		{Protocol: unix.RTPROT_OSPF, MultiPath: []*netlink.NexthopInfo{{Gw: net.IPv4(198, 18, 1, 1)}}},
	}
	for given, want := range map[string]string{"": "from 198.18.0.1; 198.18.1.1:", "198.18.0.1": "from 198.18.1.1:", "198.18.0.0/16": ""} {
		var f findings
		err := f.checkRoutingPeers(routes, strings.Fields(given))
		if got := strings.Join(f.problems, ""); err != nil || !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("with --management %q it finds %q: %v", given, got, err)
		}
	}
}
