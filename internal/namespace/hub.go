package namespace

import (
	"encoding/hex"
	"errors"
	"net"
	"net/netip"
	"os"

	"github.com/vishvananda/netlink"
)

// Uplink is the name of the device that leads from a machine to its Hub.
const Uplink = "eth0"

// The two ends of every uplink.
var (
	HubMAC    = net.HardwareAddr{0xfe, 0x68, 0x75, 0x62, 0, 1}
	UplinkMAC = net.HardwareAddr{0xfe, 0x68, 0x75, 0x62, 0, 2}
)

// Hub is a namespace that routes between machines, each a namespace too.
type Hub struct {
	*Net
	gateway netip.Addr
}

// NewHub makes a router of a namespace that the caller has made. Every address of own becomes the hub's.
func NewHub(n *Net, own netip.Prefix) (*Hub, error) {
	h := &Hub{n, own.Addr().Next()}
	return h, n.Do(func() error {
		lo, err := netlink.LinkByName("lo")
		if err != nil {
			return err
		}
		// On the loopback device, an address with a prefix makes the whole block local.
		block := &net.IPNet{IP: h.gateway.AsSlice(), Mask: net.CIDRMask(own.Bits(), 32)}
		return errors.Join(netlink.AddrReplace(lo, &netlink.Addr{IPNet: block}), os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
	})
}

// PortOf is the name of the hub's end of a machine's uplink.
func PortOf(addr netip.Addr) string { return "m" + hex.EncodeToString(addr.AsSlice()) }

// Add makes a machine that has this address, in place of any that had it.
func (h *Hub) Add(addr netip.Addr) (*Net, error) {
	machine, err := New()
	if err != nil {
		return nil, err
	}
	err = h.Do(func() error {
		if old, err := netlink.LinkByName(PortOf(addr)); err == nil {
			_ = netlink.LinkDel(old) // The kernel may be deleting it already, with its namespace.
		}
		if err := Link(End{PortOf(addr), HubMAC}, End{Uplink, UplinkMAC}, machine, 1500); err != nil {
			return err
		}
		link, err := Up(PortOf(addr))
		if err != nil {
			return err
		}
		index := link.Attrs().Index
		return errors.Join(
			netlink.NeighSet(&netlink.Neigh{LinkIndex: index, IP: addr.AsSlice(), HardwareAddr: UplinkMAC, State: netlink.NUD_PERMANENT}),
			netlink.RouteAdd(&netlink.Route{LinkIndex: index, Dst: netlink.NewIPNet(addr.AsSlice()), Scope: netlink.SCOPE_LINK}),
		)
	})
	if err == nil {
		err = machine.Do(func() error { return Configure(Uplink, addr, h.gateway, HubMAC) })
	}
	if err == nil {
		err = h.Do(func() error { return AwaitCarrier(PortOf(addr)) })
	}
	if err != nil {
		machine.Close()
		return nil, err
	}
	return machine, nil
}
