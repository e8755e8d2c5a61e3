package qemu

import (
	"errors"
	"fmt"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter/nftables"
)

// createTap puts a tap device behind the filter. It lasts as long as a process has the file open.
func createTap(spec vm.Spec) (*os.File, error) {
	tap := &netlink.Tuntap{
		LinkAttrs:  netlink.LinkAttrs{Name: nftables.PortName(spec.ID)},
		Mode:       netlink.TUNTAP_MODE_TAP,
		Flags:      netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR | netlink.TUNTAP_TUN_EXCL,
		NonPersist: true,
		Queues:     1,
	}
	if err := netlink.LinkAdd(tap); err != nil {
		return nil, fmt.Errorf("creating the tap device: %w", err)
	}
	return tap.Fds[0], nftables.Attach(spec.ID, spec.Addr)
}

// removeTap does not leave the device to vanish with QEMU, which takes a moment in which its name is still taken.
func removeTap(vmID id.VM) error {
	link, err := netlink.LinkByName(nftables.PortName(vmID))
	if err == nil {
		err = netlink.LinkDel(link)
	}
	if errors.As(err, new(netlink.LinkNotFoundError)) || errors.Is(err, unix.ENODEV) {
		return nil
	}
	return err
}
