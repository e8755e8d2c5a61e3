package nft

import (
	"encoding/binary"
	"errors"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// ForgetFlows deletes the tracked IPv4 flows whose original direction is in a zone that doomed picks.
// Flows in the default zone are left alone.
func (c *Conn) ForgetFlows(doomed func(zone uint16) bool) error {
	const (
		get, remove                    = 1, 2     // IPCTNL_MSG_CT_*
		original, bothWays, oneWayZone = 1, 18, 3 // CTA_TUPLE_ORIG, CTA_ZONE, CTA_TUPLE_ZONE
	)
	request := func(kind uint16, flags netlink.HeaderFlags, body attrs) ([]netlink.Message, error) {
		m := message(0, flags, unix.NFPROTO_IPV4, body)
		m.Header.Type = netlink.HeaderType(unix.NFNL_SUBSYS_CTNETLINK<<8 | kind)
		return c.sock.Execute(m)
	}
	flows, err := request(get, netlink.Dump, nil)
	for _, flow := range flows {
		tuple := field(flow.Data[4:], original)
		name, zone := attrs{}.nest(original, tuple), field(tuple, oneWayZone)
		if z := field(flow.Data[4:], bothWays); z != nil {
			name, zone = name.bytes(bothWays, z), z
		}
		if zone == nil || !doomed(binary.BigEndian.Uint16(zone)) {
			continue
		}
		if _, err := request(remove, netlink.Acknowledge, name); err != nil && !errors.Is(err, unix.ENOENT) {
			return err
		}
	}
	return err
}
