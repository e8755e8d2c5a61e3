package kernel

import (
	"errors"
	"fmt"
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/packet"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/outermap"
)

// MTU implements driver.Network.
func (f *Filter) MTU() int {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.instance == nil {
		return 0 // The port that it is asked for cannot be made either.
	}
	return f.instance.mtu()
}

// Ports implements driver.Network.
func (f *Filter) Ports() (vms []id.VM, err error) {
	err = f.AtPort(0, func(string) error {
		links, err := device.ListAgain(netlink.LinkList)
		for _, link := range links {
			// A port whose agent ended while plugging it has its name, and no alias.
			if port, _ := device.Identify(link); link.Attrs().Name == device.PortName(port.VM) {
				vms = append(vms, port.VM)
			}
		}
		return err
	})
	return vms, err
}

// AtPort implements driver.Network.
func (f *Filter) AtPort(v id.VM, do func(name string) error) error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.instance == nil {
		return errNoLife
	}
	return f.net.Net.Do(func() error { return do(device.PortName(v)) })
}

// Plug implements driver.Network.
func (f *Filter) Plug(spec vm.Spec, create func(name string) error) error {
	if err := f.AtPort(spec.ID, create); err != nil {
		return err
	}
	defer f.portChanges.Tell()
	return f.wireVM(func() error {
		link, err := f.net.Inside.LinkByName(device.PortName(spec.ID))
		if err != nil {
			return fmt.Errorf("finding the port %s: %w", device.PortName(spec.ID), err)
		}
		wanted, mtu := layout.Identity{Tenant: spec.Tenant, Addr: spec.Addr, Records: uint32(flow.RoomFor(spec.MemoryMB))}, f.instance.mtu()
		if spec.Ranged {
			wanted.Ranged = 1
		}
		if err := errors.Join(f.net.Fit(mtu), f.net.SetUpPort(link, wanted, mtu)); err != nil {
			return err
		}
		port, _ := device.Identify(link)
		return errors.Join(f.connect(link, port), f.instance.rooms.limit(spec.ID, spec.Limits.Bandwidth), f.routeVMs())
	})
}

func (f *Filter) connect(link netlink.Link, port layout.Identity) error {
	if err := f.instance.rooms.provide(port); err != nil {
		return fmt.Errorf("making room for the flows of %s: %w", port.VM, err)
	}
	return device.Attach(f.net.Inside, link, device.Arriving(f.instance.program))
}

// Unplug implements driver.Network.
func (f *Filter) Unplug(v id.VM) error {
	if err := f.deletePort(v); err != nil {
		return err
	}
	defer f.portChanges.Tell()
	return f.wireVM(func() error {
		return errors.Join(f.instance.rooms.release(v), f.instance.rooms.standBy(v, false), f.routeVMs())
	})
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
	links, err := device.ListAgain(f.net.Inside.LinkList)
	if err != nil {
		return err
	}
	present := map[id.VM]bool{}
	f.portsAwaitPolicy.Store(false)
	for _, link := range links {
		if link.Attrs().Alias == device.Unidentified {
			f.portsAwaitPolicy.Store(true)
			err = errors.Join(err, f.identifyByPolicy(link))
		}
		if port, ok := device.Identify(link); ok {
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

// identifyByPolicy gives a port its alias, once the policy has its VM on this host. The VM has the smallest room until it next starts.
func (f *Filter) identifyByPolicy(link netlink.Link) error {
	port, _ := device.Identify(link)
	port.Tenant, port.Addr = f.instance.tables.FindLocal(port.VM)
	if port.Tenant == 0 {
		return nil
	}
	port.Records = flow.MinRoom
	return f.net.SetUpPort(link, port, packet.MTU)
}
