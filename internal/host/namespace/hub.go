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
type Hub struct{ *Net }

// HubAddr is one of the hub's 256 addresses. Like the machines', they are from a block that is set aside for tests.
func HubAddr(n byte) netip.Addr { return netip.AddrFrom4([4]byte{198, 18, 0, n}) }

// MachineAddr is the address for a hub's machine, counted from zero.
func MachineAddr(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18, byte(1 + n/250), byte(1 + n%250)})
}

// OwnHub makes a hub of the namespace that Isolate put this process in.
func OwnHub() (*Hub, error) {
	if !Isolated() {
		return nil, errors.New("this process is in the machine's own network namespace, which must stay as it is")
	}
	n, err := Current()
	if err != nil {
		return nil, err
	}
	return NewHub(n)
}

// NewHub makes a router of a namespace that the caller has made.
func NewHub(n *Net) (*Hub, error) {
	return &Hub{n}, n.Do(func() error {
		lo, err := netlink.LinkByName("lo")
		if err != nil {
			return err
		}
		// On the loopback device, an address with a prefix makes the whole block local.
		block := &net.IPNet{IP: HubAddr(1).AsSlice(), Mask: net.CIDRMask(24, 32)}
		return errors.Join(LoopbackUp(), netlink.AddrReplace(lo, &netlink.Addr{IPNet: block}), os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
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
		if err := DeleteDevice(PortOf(addr)); err != nil {
			return err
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
		err = machine.Do(func() error { return Configure(Uplink, addr, HubAddr(1), HubMAC) })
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
