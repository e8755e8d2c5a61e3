package device

import (
	"errors"
	"fmt"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// Listing devices and their filters takes the one lock that all of the machine's networking shares.
// So the filter has the kernel say when anything changes, and lists them only then.

// subscribe has s.Changed signalled after each change of a device, address, route, rule or tc filter.
func (s *Switch) subscribe() error {
	const devices = unix.RTMGRP_LINK | unix.RTMGRP_TC
	const routing = unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV4_RULE | 1<<(unix.RTNLGRP_IPV4_NETCONF-1)
	changed := make(chan struct{}, 1)
	s.Changed = changed
	listen := func(in *namespace.Net, family int, groups uint32) error {
		conn, err := netlink.Dial(family, &netlink.Config{Groups: groups, NetNS: int(in.FD())})
		if err != nil {
			return fmt.Errorf("following changes of the host's network: %w", err)
		}
		s.subscriptions = append(s.subscriptions, conn)
		go func() {
			for {
				// ENOBUFS says that some changes were too many to tell.
				if _, err := conn.Receive(); err != nil && !errors.Is(err, unix.ENOBUFS) {
					return
				}
				select {
				case changed <- struct{}{}:
				default:
				}
			}
		}()
		return nil
	}
	return errors.Join(listen(s.HostNet, unix.NETLINK_ROUTE, devices|routing), listen(s.Net, unix.NETLINK_ROUTE, devices),
		listen(s.HostNet, unix.NETLINK_NETFILTER, 1<<(unix.NFNLGRP_NFTABLES-1)))
}
