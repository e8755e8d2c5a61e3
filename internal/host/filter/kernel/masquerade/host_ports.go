package masquerade

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
)

// shadowedPorts says which sockets of the calling thread's network namespace are cut off, since their ports are for masquerading. It is empty if none is.
func shadowedPorts(config nat.Config) (string, error) {
	const listening = 10 // TCP_LISTEN
	ports := map[uint16]bool{}
	var err error
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		streams, streamsErr := device.ListAgain(func() ([]*netlink.Socket, error) { return netlink.SocketDiagTCP(family) })
		datagrams, datagramsErr := device.ListAgain(func() ([]*netlink.Socket, error) { return netlink.SocketDiagUDP(family) })
		err = errors.Join(err, streamsErr, datagramsErr)
		for _, s := range append(slices.DeleteFunc(streams, func(s *netlink.Socket) bool { return s.State != listening }), datagrams...) {
			if config.Masquerades(s.ID.SourcePort) && (s.ID.Source.IsUnspecified() || s.ID.Source.Equal(config.Addr.IP().AsSlice())) {
				ports[s.ID.SourcePort] = true
			}
		}
	}
	if err != nil {
		return "", fmt.Errorf("listing the host's sockets, which needs the kernel's INET_DIAG and INET_UDP_DIAG: %w", err)
	}
	if len(ports) == 0 {
		return "", nil
	}
	const most = 12
	var names []string
	for _, port := range slices.Sorted(maps.Keys(ports))[:min(len(ports), most)] {
		names = append(names, fmt.Sprint(port))
	}
	list, more := strings.Join(names, ","), ""
	if len(ports) > most {
		more = fmt.Sprintf(" and %d more", len(ports)-most)
	}
	return fmt.Sprintf("its own sockets on port %s%s get nothing at %s, where those ports are for masquerading: start its agent with --host-ports %s, or with a second --nat-address",
		list, more, config.Addr, list), nil
}

// Check says what masquerading would cut off on the host of the calling thread, or why the host could not masquerade. It changes nothing.
func Check(config nat.Config) (faults []string, _ error) {
	h, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	defer h.Close()
	n, err := device.ReadHostNetwork(h)
	if err != nil {
		return nil, err
	}
	uplinks := n.Uplinks()
	for _, link := range n.Links {
		if !uplinks[link.Attrs().Index] || link.Attrs().Name == device.GateName {
			continue
		}
		if err := device.CheckQdisc(h, link); err != nil {
			faults = append(faults, "its VMs would not be masqueraded: "+err.Error())
		}
	}
	if !n.Has(config.Addr) {
		return faults, nil
	}
	shadowed, err := shadowedPorts(config)
	if shadowed != "" {
		faults = append(faults, shadowed)
	}
	return faults, err
}
