package masquerade

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
)

// shadowedPorts says which sockets of the calling thread's network namespace are cut off, since their ports are for masquerading. It is empty if none is.
func shadowedPorts(config nat.Config) (string, error) {
	ports := map[uint16]bool{}
	var err error
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		streams, streamsErr := device.ListAgain(func() ([]*netlink.Socket, error) { return tcpListeners(family) })
		datagrams, datagramsErr := device.ListAgain(func() ([]*netlink.Socket, error) { return netlink.SocketDiagUDP(family) })
		err = errors.Join(err, streamsErr, datagramsErr)
		for _, s := range append(streams, datagrams...) {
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

// tcpListeners writes its own request, since package netlink asks for every state, and Linux then walks all of the machine's connections.
func tcpListeners(family uint8) (sockets []*netlink.Socket, _ error) {
	// These are of struct inet_diag_req_v2, and of the answer's struct inet_diag_msg.
	const requestLen, statesAt, listening, portAt, addrAt = 56, 4, 10, 4, 8
	body, addrLen := make([]byte, requestLen), net.IPv4len
	body[0], body[1] = family, unix.IPPROTO_TCP
	if family == unix.AF_INET6 {
		addrLen = net.IPv6len
	}
	binary.NativeEndian.PutUint32(body[statesAt:], 1<<listening)
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP)
	request.AddRawData(body)
	answers, err := request.Execute(unix.NETLINK_INET_DIAG, nl.SOCK_DIAG_BY_FAMILY)
	for _, a := range answers {
		sockets = append(sockets, &netlink.Socket{ID: netlink.SocketID{SourcePort: binary.BigEndian.Uint16(a[portAt:]), Source: a[addrAt:][:addrLen]}})
	}
	return sockets, err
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
