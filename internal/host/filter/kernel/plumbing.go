package kernel

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/announce"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// The devices but for the ports. The last two are a veth pair, which leads from the switch to the host.
const (
	tunnelName  = "tunnel"
	outsideName = "outside"
	gateName    = "palisade0"
)

// What is pinned in a host's folder under namespace.Pins.
const (
	switchFile = "switch"
	mapsDir    = "maps"
)

// plumbing is the switch, and its ways to the host. The switch is a network namespace that has the ports and
// the tunnel, and no address and no route. So only the program moves a packet, and without it none moves.
type plumbing struct {
	// router is ip_forward as of the last look.
	router             atomic.Int64
	guards             map[int]guard // by device
	dir                string
	tunnel             policy.Endpoint
	hostNet, switchNet *namespace.Net
	host, inside       *netlink.Handle
	rules              *hostRules
	uplinks            uplinks
}

// pinDir is the folder of the calling thread's network namespace.
func pinDir() (string, error) {
	identity, err := namespace.Identity()
	return filepath.Join(namespace.Pins, path.Base(identity)), err
}

func openPlumbing(tunnel policy.Endpoint, masquerading nat.Config) (*plumbing, error) {
	p := &plumbing{tunnel: tunnel}
	if err := p.open(masquerading); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *plumbing) open(masquerading nat.Config) (err error) {
	own, err := netlink.AddrList(nil, netlink.FAMILY_V4)
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return err
	}
	if !slices.ContainsFunc(own, func(a netlink.Addr) bool { return a.IP.Equal(p.tunnel.Addr.IP().AsSlice()) }) {
		return fmt.Errorf("the tunnel's address %s is not one of this host's", p.tunnel.Addr)
	}
	if p.dir, err = pinDir(); err != nil {
		return err
	}
	if p.hostNet, err = namespace.Current(); err != nil {
		return err
	}
	if p.host, err = p.hostNet.Netlink(); err != nil {
		return err
	}
	if p.switchNet, err = namespace.Pinned(filepath.Join(p.dir, switchFile)); err != nil {
		if p.switchNet, err = namespace.New(); err != nil {
			return fmt.Errorf("the kernel filter needs root: %w", err)
		}
		if err = p.closeLostTunnel(); err != nil {
			return err
		}
	}
	if p.inside, err = p.switchNet.Netlink(); err != nil {
		return err
	}
	err = errors.Join(p.switchNet.Pin(filepath.Join(p.dir, switchFile)), p.switchNet.Do(func() error { return namespace.DisableIPv6("default") }))
	if err != nil {
		return err
	}
	// The rules name the gate, whose name the old tunnel has.
	if err = p.clearRelease023(); err != nil {
		return err
	}
	p.rules, err = openHostRules(p.tunnel, masquerading)
	return err
}

func (p *plumbing) close() {
	if p.rules != nil {
		p.rules.close()
	}
	for _, h := range []*netlink.Handle{p.host, p.inside} {
		if h != nil {
			h.Close()
		}
	}
	for _, n := range []*namespace.Net{p.hostNet, p.switchNet} {
		if n != nil {
			n.Close()
		}
	}
}

// tunnelPorts are the source ports of the tunnel's datagrams. Linux would take them from the host's own range, which may include the masquerading ports.
var tunnelPorts = nat.Ports{First: nat.Shared.Last + 1, Last: nat.Private.First - 1}

// TunnelDevice is made from the host, where its socket then stays.
func (p *plumbing) tunnelDevice() (netlink.Link, error) {
	if link, err := p.inside.LinkByName(tunnelName); err == nil {
		if v, ok := link.(*netlink.Vxlan); ok && v.Port == int(p.tunnel.Port) && v.PortLow == int(tunnelPorts.First) {
			return link, nil
		}
		if err := p.inside.LinkDel(link); err != nil {
			return nil, err
		}
	}
	link := &netlink.Vxlan{LinkAttrs: netlink.NewLinkAttrs(), FlowBased: true, Port: int(p.tunnel.Port), PortLow: int(tunnelPorts.First), PortHigh: int(tunnelPorts.Last)}
	link.Name, link.MTU, link.Namespace = tunnelName, packet.MTU, p.switchNet.FD()
	if err := p.host.LinkAdd(link); err != nil {
		return nil, fmt.Errorf("making a VXLAN device on UDP port %d: %w", p.tunnel.Port, err)
	}
	return p.inside.LinkByName(tunnelName)
}

func (p *plumbing) wayOut() (outside, gate netlink.Link, err error) {
	outside, outsideErr := p.inside.LinkByName(outsideName)
	gate, err = p.host.LinkByName(gateName)
	if failed := errors.Join(unlessMissing(outsideErr), unlessMissing(err)); failed != nil {
		return nil, nil, failed
	}
	// Either end may have been renamed, and its name given to another device.
	if outsideErr != nil || err != nil || gate.Attrs().ParentIndex != outside.Attrs().Index {
		if err := p.switchNet.Do(func() error { return namespace.DeleteDevice(outsideName) }); err != nil {
			return nil, nil, err
		}
		err := p.hostNet.Do(func() error {
			return errors.Join(namespace.DeleteDevice(gateName),
				namespace.Link(namespace.End{Name: gateName}, namespace.End{Name: outsideName}, p.switchNet, packet.MTU), namespace.DisableIPv6(gateName))
		})
		if err != nil {
			return nil, nil, err
		}
	}
	if gate, err = p.host.LinkByName(gateName); err != nil {
		return nil, nil, err
	}
	if gate.Attrs().RawFlags&unix.IFF_NOARP == 0 {
		err = p.host.LinkSetARPOff(gate)
	}
	outside, outsideErr = p.inside.LinkByName(outsideName)
	return outside, gate, errors.Join(err, outsideErr)
}

func unlessMissing(err error) error {
	if errors.As(err, new(netlink.LinkNotFoundError)) {
		return nil
	}
	return err
}

// A hook is a program for all that passes a device one way.
type hook struct {
	parent, handle uint32
	program        *loaded
}

func arriving(program *loaded) hook { return hook{netlink.HANDLE_MIN_INGRESS, 1, program} }
func leaving(program *loaded) hook  { return hook{netlink.HANDLE_MIN_EGRESS, 1, program} }

func (k hook) isOn(h *netlink.Handle, link netlink.Link) (bool, error) {
	filters, err := h.FilterList(link, k.parent)
	return slices.ContainsFunc(filters, func(f netlink.Filter) bool { b, ok := f.(*netlink.BpfFilter); return ok && b.Id == int(k.program.id) }), err
}

func isAttached(h *netlink.Handle, device string, k hook) bool {
	link, err := h.LinkByName(device)
	if err != nil {
		return false
	}
	there, _ := k.isOn(h, link) // A repair reports what is wrong.
	return there
}

// putHooks puts programs on a device, in place of any earlier ones and with no gap.
func putHooks(h *netlink.Handle, link netlink.Link, hooks []hook) error {
	for _, k := range hooks {
		there, err := k.isOn(h, link)
		if !there {
			if err = h.QdiscReplace(clsact(link)); err == nil {
				err = h.FilterReplace(&netlink.BpfFilter{
					FilterAttrs: netlink.FilterAttrs{LinkIndex: link.Attrs().Index, Parent: k.parent, Handle: k.handle, Priority: 1, Protocol: unix.ETH_P_ALL},
					Fd:          k.program.FD(), Name: "palisade", DirectAction: true,
				})
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// attach puts programs on one of the filter's own devices, and brings it up.
func attach(h *netlink.Handle, link netlink.Link, hooks ...hook) error {
	// The device is the agent's, so another's qdisc or filter that is in the way goes. With no kind, the request takes either qdisc.
	err := putHooks(h, link, hooks)
	if errors.Is(err, unix.EINVAL) {
		if err = h.QdiscDel(&netlink.GenericQdisc{QdiscAttrs: *clsact(link).Attrs()}); err == nil {
			err = putHooks(h, link, hooks)
		}
	}
	if err == nil && link.Attrs().RawFlags&unix.IFF_UP == 0 {
		err = h.LinkSetUp(link)
	}
	if err != nil {
		return fmt.Errorf("putting the filter on the device %s: %w", link.Attrs().Name, err)
	}
	return nil
}

func clsact(link netlink.Link) netlink.Qdisc {
	return &netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_CLSACT}}
}

// loaded is a program that the kernel has accepted.
type loaded struct {
	*ebpf.Program
	id ebpf.ProgramID
}

// repair makes whatever is missing of the plumbing. No record and no policy is lost with it.
func (f *Filter) repair() error {
	p, in := f.net, f.instance
	tunnel, err := p.tunnelDevice()
	if err != nil {
		return err
	}
	outside, gate, err := p.wayOut()
	if err != nil {
		return err
	}
	in.state.TunnelAddr, in.state.TunnelDevice, in.state.OutsideDevice = p.tunnel.Addr, uint32(tunnel.Attrs().Index), uint32(outside.Attrs().Index)
	// The switch comes before the gate. A replaced instance then opens no more flows by the time that its ports are put to rest.
	return errors.Join(p.switchNet.Pin(filepath.Join(p.dir, switchFile)), attach(p.inside, tunnel, arriving(in.program)), p.openPlainWay(in.program), f.fitDevices(),
		attach(p.inside, outside, arriving(in.program)), f.repairPorts(), f.replaceGate(gate), f.openOutside(gate), f.routeVMs())
}

// Remove takes the filter and all its ports from the calling thread's network namespace, as a reboot would.
func Remove() error {
	dir, err := pinDir()
	if err != nil {
		return err
	}
	_ = unix.Unmount(filepath.Join(dir, mapsDir), unix.MNT_DETACH) // There may be none.
	if inside, missing := namespace.Pinned(filepath.Join(dir, switchFile)); missing == nil {
		defer inside.Close()
		err = errors.Join(inside.Do(func() error { return namespace.DeleteDevices(func(name string) bool { return name != "lo" }) }),
			unix.Unmount(filepath.Join(dir, switchFile), unix.MNT_DETACH))
	}
	links, listErr := listAgain(netlink.LinkList)
	for _, link := range links {
		err = errors.Join(err, detachFromUplink(new(netlink.Handle), link))
	}
	return errors.Join(err, listErr, os.RemoveAll(dir), stopForwarding(), deleteTables(rulesTable), namespace.DeleteDevice(announce.Device))
}
