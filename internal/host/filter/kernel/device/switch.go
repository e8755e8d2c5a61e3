// Package device makes and mends what the kernel filter's programs run on: the switch, its tunnel and its way to the host,
// and the host's routes and rules for that way. It knows nothing of policy or flows.
package device

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/vishvananda/netlink/nl"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/announce"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// The devices but for the ports. The last two are a veth pair, which leads from the switch to the host.
const (
	TunnelName  = "tunnel"
	OutsideName = "outside"
	GateName    = "palisade0"
)

// What is pinned in a host's folder under namespace.Pins.
const (
	SwitchFile   = "switch"
	MapsDir      = "maps"
	resolverFile = "resolver"
)

// Switch is a network namespace that has the ports and the tunnel, and no address and no route.
// So only the program moves a packet, and without it none moves. One goroutine changes it at a time.
type Switch struct {
	// Dir is where the switch and the maps are pinned.
	Dir          string
	HostNet, Net *namespace.Net
	Host, Inside *netlink.Handle
	Rules        *Rules
	// Resolver is nil until OpenResolver.
	Resolver *namespace.Net
	// Changed is signalled after anyone has changed the networking of the host or the switch.
	Changed       <-chan struct{}
	subscriptions []io.Closer
	tunnel        policy.Endpoint
	// router is ip_forward as of the last look.
	router atomic.Int64
}

// PinDir is the folder of the calling thread's network namespace.
func PinDir() (string, error) {
	identity, err := namespace.Identity()
	return filepath.Join(namespace.Pins, path.Base(identity)), err
}

// Open takes over the switch of the calling thread's network namespace, or makes one.
func Open(tunnel policy.Endpoint, masquerading nat.Config) (*Switch, error) {
	s := &Switch{tunnel: tunnel}
	if err := s.open(masquerading); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Switch) open(masquerading nat.Config) (err error) {
	own, err := netlink.AddrList(nil, netlink.FAMILY_V4)
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return err
	}
	if !slices.ContainsFunc(own, func(a netlink.Addr) bool { return a.IP.Equal(s.tunnel.Addr.IP().AsSlice()) }) {
		return fmt.Errorf("the tunnel's address %s is not one of this host's", s.tunnel.Addr)
	}
	if s.Dir, err = PinDir(); err != nil {
		return err
	}
	if s.HostNet, err = namespace.Current(); err != nil {
		return err
	}
	if s.Host, err = s.HostNet.Netlink(); err != nil {
		return err
	}
	if s.Net, err = namespace.Pinned(filepath.Join(s.Dir, SwitchFile)); err != nil {
		if s.Net, err = namespace.New(); err != nil {
			return fmt.Errorf("the kernel filter needs root: %w", err)
		}
		if err = s.closeLostTunnel(); err != nil {
			return err
		}
	}
	if s.Inside, err = s.Net.Netlink(); err != nil {
		return err
	}
	err = errors.Join(s.Pin(), s.Net.Do(func() error { return namespace.DisableIPv6("default") }))
	if err != nil {
		return err
	}
	// The rules name the gate, whose name the old tunnel has.
	if err = s.clearRelease023(); err != nil {
		return err
	}
	if s.Rules, err = openRules(s.tunnel, masquerading); err != nil {
		return err
	}
	return s.subscribe()
}

// Close lets go of the switch, which stays as it is.
func (s *Switch) Close() {
	for _, each := range s.subscriptions {
		each.Close()
	}
	if s.Rules != nil {
		s.Rules.close()
	}
	for _, h := range []*netlink.Handle{s.Host, s.Inside} {
		if h != nil {
			h.Close()
		}
	}
	for _, n := range []*namespace.Net{s.HostNet, s.Net, s.Resolver} {
		if n != nil {
			n.Close()
		}
	}
}

// closeLostTunnel frees the tunnel's UDP port from a switch whose pin was removed, and which a guest's tap keeps alive.
// The request names that switch by the number that the gate has for its other end, which the library cannot do.
func (s *Switch) closeLostTunnel() error {
	gate, _ := s.Host.LinkByName(GateName)
	if _, isPair := gate.(*netlink.Veth); !isPair || gate.Attrs().NetNsID < 0 {
		return nil
	}
	request := nl.NewNetlinkRequest(unix.RTM_DELLINK, unix.NLM_F_ACK)
	request.AddData(nl.NewIfInfomsg(unix.AF_UNSPEC))
	request.AddData(nl.NewRtAttr(unix.IFLA_TARGET_NETNSID, nl.Uint32Attr(uint32(gate.Attrs().NetNsID))))
	request.AddData(nl.NewRtAttr(unix.IFLA_IFNAME, nl.ZeroTerminated(TunnelName)))
	// A switch that nothing keeps is already going, and its number is no longer valid.
	if _, err := request.Execute(unix.NETLINK_ROUTE, 0); err != nil && !errors.Is(err, unix.ENODEV) && !errors.Is(err, unix.EINVAL) {
		return fmt.Errorf("deleting the tunnel of a switch that is no longer pinned: %w", err)
	}
	return nil
}

// tunnelPorts are the source ports of the tunnel's datagrams. Linux would take them from the host's own range, which may include the masquerading ports.
var tunnelPorts = nat.Ports{First: nat.Shared.Last + 1, Last: nat.Private.First - 1}

// tunnelDevice is made from the host, where its socket then stays.
func (s *Switch) tunnelDevice() (netlink.Link, error) {
	if link, err := s.Inside.LinkByName(TunnelName); err == nil {
		if v, ok := link.(*netlink.Vxlan); ok && v.Port == int(s.tunnel.Port) && v.PortLow == int(tunnelPorts.First) {
			return link, nil
		}
		if err := s.Inside.LinkDel(link); err != nil {
			return nil, err
		}
	}
	link := &netlink.Vxlan{LinkAttrs: netlink.NewLinkAttrs(), FlowBased: true, Port: int(s.tunnel.Port), PortLow: int(tunnelPorts.First), PortHigh: int(tunnelPorts.Last)}
	link.Name, link.MTU, link.Namespace = TunnelName, packet.MTU, s.Net.FD()
	if err := s.Host.LinkAdd(link); err != nil {
		return nil, fmt.Errorf("making a VXLAN device on UDP port %d: %w", s.tunnel.Port, err)
	}
	return s.Inside.LinkByName(TunnelName)
}

func (s *Switch) wayOut() (outside, gate netlink.Link, err error) {
	outside, outsideErr := s.Inside.LinkByName(OutsideName)
	gate, err = s.Host.LinkByName(GateName)
	if failed := errors.Join(unlessMissing(outsideErr), unlessMissing(err)); failed != nil {
		return nil, nil, failed
	}
	// Either end may have been renamed, and its name given to another device.
	if outsideErr != nil || err != nil || gate.Attrs().ParentIndex != outside.Attrs().Index {
		if err := s.Net.Do(func() error { return namespace.DeleteDevice(OutsideName) }); err != nil {
			return nil, nil, err
		}
		err := s.HostNet.Do(func() error {
			return errors.Join(namespace.DeleteDevice(GateName),
				namespace.Link(namespace.End{Name: GateName}, namespace.End{Name: OutsideName}, s.Net, packet.MTU), namespace.DisableIPv6(GateName))
		})
		if err != nil {
			return nil, nil, err
		}
	}
	if gate, err = s.Host.LinkByName(GateName); err != nil {
		return nil, nil, err
	}
	if gate.Attrs().RawFlags&unix.IFF_NOARP == 0 {
		err = s.Host.LinkSetARPOff(gate)
	}
	outside, outsideErr = s.Inside.LinkByName(OutsideName)
	return outside, gate, errors.Join(err, outsideErr)
}

func unlessMissing(err error) error {
	if errors.As(err, new(netlink.LinkNotFoundError)) {
		return nil
	}
	return err
}

// Shared are the devices that all VMs use.
type Shared struct{ Tunnel, Outside, Gate netlink.Link }

// MakeShared makes those that are missing.
func (s *Switch) MakeShared() (d Shared, err error) {
	if d.Tunnel, err = s.tunnelDevice(); err == nil {
		d.Outside, d.Gate, err = s.wayOut()
	}
	return d, err
}

// Pin keeps the switch for the next agent.
func (s *Switch) Pin() error { return s.Net.Pin(filepath.Join(s.Dir, SwitchFile)) }

// Connect puts the program on all of the switch's devices but the ports.
func (s *Switch) Connect(d Shared, program *bpf.Loaded, mtu int) error {
	return errors.Join(Attach(s.Inside, d.Tunnel, Arriving(program)), s.openPlainWay(program), s.Fit(mtu),
		Attach(s.Inside, d.Outside, Arriving(program)), s.connectResolver(program))
}

// Works reports whether the tunnel, the plain way and the way to the outside are there, and have their programs and rules.
func (s *Switch) Works(program, atGate *bpf.Loaded) bool {
	return isAttached(s.Inside, TunnelName, Arriving(program)) && isAttached(s.Inside, OutsideName, Arriving(program)) &&
		isAttached(s.Inside, plainOutName, Arriving(program)) && isAttached(s.Host, GateName, Arriving(atGate)) && s.Rules.exist()
}

// Fit gives the VMs' MTU to the devices that they share. The controllers change it only while no VM runs.
// The way to the outside takes any size, since a masqueraded datagram travels whole. The routes to VMs have their MTU instead.
func (s *Switch) Fit(mtu int) error {
	fit := func(h *netlink.Handle, name string, mtu int) error {
		link, err := h.LinkByName(name)
		if err != nil || link.Attrs().MTU == mtu {
			return unlessMissing(err) // A repair makes it again, and then fits it.
		}
		return h.LinkSetMTU(link, mtu)
	}
	return errors.Join(fit(s.Inside, TunnelName, mtu), fit(s.Inside, PlainInName, mtu), fit(s.Inside, plainOutName, mtu),
		fit(s.Inside, OutsideName, packet.MaxLen), fit(s.Host, GateName, packet.MaxLen))
}

// Remove takes the filter and all its ports from the calling thread's network namespace, as a reboot would.
func Remove() error {
	dir, err := PinDir()
	if err != nil {
		return err
	}
	for _, pin := range []string{MapsDir, resolverFile} {
		_ = unix.Unmount(filepath.Join(dir, pin), unix.MNT_DETACH) // There may be none.
	}
	if inside, missing := namespace.Pinned(filepath.Join(dir, SwitchFile)); missing == nil {
		defer inside.Close()
		err = errors.Join(inside.Do(func() error { return namespace.DeleteDevices(func(name string) bool { return name != "lo" }) }),
			unix.Unmount(filepath.Join(dir, SwitchFile), unix.MNT_DETACH))
	}
	links, listErr := ListAgain(netlink.LinkList)
	for _, link := range links {
		err = errors.Join(err, DetachBeside(new(netlink.Handle), link))
	}
	return errors.Join(err, listErr, os.RemoveAll(dir), stopForwarding(), deleteTables(rulesTable), namespace.DeleteDevice(announce.Device))
}
