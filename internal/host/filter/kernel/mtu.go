package kernel

import (
	"errors"
	"sync/atomic"

	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/internal/core/packet"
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

func (in *instance) mtu() int { return int(atomic.LoadUint32(&in.state.MTU)) }

// fitDevices gives the VMs' MTU to the devices that they share. The controllers change it only while no VM runs.
// The way to the outside takes any size, since a masqueraded datagram travels whole. The routes to VMs have their MTU instead.
func (f *Filter) fitDevices() error {
	mtu := f.instance.mtu()
	fit := func(h *netlink.Handle, name string, mtu int) error {
		link, err := h.LinkByName(name)
		if err != nil || link.Attrs().MTU == mtu {
			return unlessMissing(err) // A repair makes it again, and then fits it.
		}
		return h.LinkSetMTU(link, mtu)
	}
	inside := f.net.inside
	return errors.Join(fit(inside, tunnelName, mtu), fit(inside, plainInName, mtu), fit(inside, plainOutName, mtu),
		fit(inside, outsideName, packet.MaxLen), fit(f.net.host, gateName, packet.MaxLen))
}
