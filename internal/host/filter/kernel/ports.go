package kernel

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/outermap"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// A port's name has its VM's id, and its alias the rest of its identity, so a new instance needs only the devices.
const (
	portPrefix = "pvm"
	aliasText  = "tenant %x address %x records %d"
)

func portName(v id.VM) string { return fmt.Sprintf("%s%010x", portPrefix, uint64(v)) }

func aliasOf(i layout.Identity) string {
	return fmt.Sprintf(aliasText, uint32(i.Tenant), uint32(i.Addr), i.Records)
}

func identify(link netlink.Link) (i layout.Identity, isPort bool) {
	number, err := strconv.ParseUint(strings.TrimPrefix(link.Attrs().Name, portPrefix), 16, id.VMBits)
	_, aliasErr := fmt.Sscanf(link.Attrs().Alias, aliasText, &i.Tenant, &i.Addr, &i.Records)
	i.VM, i.Device = id.VM(number), uint32(link.Attrs().Index)
	if link.Type() == "veth" {
		i.Veth = 1
	}
	return i, err == nil && aliasErr == nil
}

// AtPort implements driver.Network.
func (f *Filter) AtPort(v id.VM, do func(name string) error) error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.instance == nil {
		return errNoLife
	}
	return f.net.switchNet.Do(func() error { return do(portName(v)) })
}

// Plug implements driver.Network.
func (f *Filter) Plug(spec vm.Spec, create func(name string) error) error {
	if err := f.AtPort(spec.ID, create); err != nil {
		return err
	}
	return f.wireVM(func() error {
		h := f.net.inside
		link, err := h.LinkByName(portName(spec.ID))
		if err != nil {
			return fmt.Errorf("finding the port %s: %w", portName(spec.ID), err)
		}
		link.Attrs().Alias = aliasOf(layout.Identity{Tenant: spec.Tenant, Addr: spec.Addr, Records: uint32(flow.RoomFor(spec.MemoryMB))})
		port, _ := identify(link)
		err = errors.Join(f.fitDevices(), h.LinkSetMTU(link, f.instance.mtu()), h.LinkSetHardwareAddr(link, driver.GatewayMAC), h.LinkSetAlias(link, link.Attrs().Alias))
		if err != nil {
			return fmt.Errorf("setting up the port %s: %w", portName(spec.ID), err)
		}
		return errors.Join(f.connect(link, port), f.routeVMs())
	})
}

func (f *Filter) connect(link netlink.Link, port layout.Identity) error {
	if err := f.instance.rooms.provide(port); err != nil {
		return fmt.Errorf("making room for the flows of %s: %w", port.VM, err)
	}
	return attach(f.net.inside, link, arriving(f.instance.program))
}

// Unplug implements driver.Network.
func (f *Filter) Unplug(v id.VM) error {
	if err := f.deletePort(v); err != nil {
		return err
	}
	return f.wireVM(func() error { return errors.Join(f.instance.rooms.release(v), f.routeVMs()) })
}

// deletePort returns once the device is gone. The kernel takes tens of milliseconds more, for which the host's next VM would wait.
func (f *Filter) deletePort(v id.VM) error {
	find := func() (link netlink.Link, err error) {
		err = f.AtPort(v, func(name string) (err error) {
			link, err = netlink.LinkByName(name)
			return err
		})
		return link, err
	}
	gone := func(err error) bool {
		return errors.As(err, new(netlink.LinkNotFoundError)) || errors.Is(err, unix.ENODEV)
	}
	link, err := find()
	if err == nil {
		// It goes by its index, since the VM's next port will have the same name.
		remove := func() error { return f.AtPort(v, func(string) error { return netlink.LinkDel(link) }) }
		err = outermap.UntilSeen(new(sync.WaitGroup), remove, func() bool { _, err := find(); return gone(err) })
	}
	if gone(err) {
		return nil
	}
	return err
}

// repairPorts gives every port its room and the program, and frees the rooms of ports that are gone.
func (f *Filter) repairPorts() error {
	links, err := f.net.inside.LinkList()
	for errors.Is(err, netlink.ErrDumpInterrupted) { // A driver is making or deleting a device.
		links, err = f.net.inside.LinkList()
	}
	if err != nil {
		return err
	}
	present := map[id.VM]bool{}
	for _, link := range links {
		if link.Attrs().Alias == unidentified {
			err = errors.Join(err, f.identifyByPolicy(link))
		}
		if port, ok := identify(link); ok {
			present[port.VM] = true
			if failed := f.connect(link, port); !errors.Is(failed, unix.ENODEV) {
				err = errors.Join(err, failed)
			}
		}
	}
	for v := range f.instance.rooms.byVM {
		if !present[v] {
			err = errors.Join(err, f.instance.rooms.release(v))
		}
	}
	return err
}
