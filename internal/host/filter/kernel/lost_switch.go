package kernel

import (
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// closeLostTunnel frees the tunnel's UDP port from a switch whose pin was removed, and which a guest's tap keeps alive.
// The request names that switch by the number that the gate has for its other end, which the library cannot do.
func (p *plumbing) closeLostTunnel() error {
	gate, _ := p.host.LinkByName(gateName)
	if _, isPair := gate.(*netlink.Veth); !isPair || gate.Attrs().NetNsID < 0 {
		return nil
	}
	request := nl.NewNetlinkRequest(unix.RTM_DELLINK, unix.NLM_F_ACK)
	request.AddData(nl.NewIfInfomsg(unix.AF_UNSPEC))
	request.AddData(nl.NewRtAttr(unix.IFLA_TARGET_NETNSID, nl.Uint32Attr(uint32(gate.Attrs().NetNsID))))
	request.AddData(nl.NewRtAttr(unix.IFLA_IFNAME, nl.ZeroTerminated(tunnelName)))
	// A switch that nothing keeps is already going, and its number is no longer valid.
	if _, err := request.Execute(unix.NETLINK_ROUTE, 0); err != nil && !errors.Is(err, unix.ENODEV) && !errors.Is(err, unix.EINVAL) {
		return fmt.Errorf("deleting the tunnel of a switch that is no longer pinned: %w", err)
	}
	return nil
}
