package qemu

import (
	"fmt"
	"os"

	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// createTap puts a tap device behind the filter. It lasts as long as a process has the file open.
func createTap(n driver.Network, spec vm.Spec) (file *os.File, err error) {
	err = n.Plug(spec, func(name string) error {
		tap := &netlink.Tuntap{
			LinkAttrs:  netlink.LinkAttrs{Name: name},
			Mode:       netlink.TUNTAP_MODE_TAP,
			Flags:      netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR | netlink.TUNTAP_TUN_EXCL,
			NonPersist: true,
			Queues:     1,
		}
		if err := netlink.LinkAdd(tap); err != nil {
			return fmt.Errorf("creating the tap device: %w", err)
		}
		file = tap.Fds[0]
		return nil
	})
	return file, err
}
