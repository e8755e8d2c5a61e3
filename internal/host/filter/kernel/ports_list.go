package kernel

import (
	"errors"

	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Ports implements driver.Network.
func (f *Filter) Ports() ([]id.VM, error) {
	var links []netlink.Link
	err := f.AtPort(0, func(string) (err error) {
		links, err = netlink.LinkList()
		for errors.Is(err, netlink.ErrDumpInterrupted) { // A device is being made or deleted.
			links, err = netlink.LinkList()
		}
		return err
	})
	var vms []id.VM
	for _, link := range links {
		// A port whose agent ended while plugging it has its name, and no alias.
		if port, _ := identify(link); link.Attrs().Name == portName(port.VM) {
			vms = append(vms, port.VM)
		}
	}
	return vms, err
}
