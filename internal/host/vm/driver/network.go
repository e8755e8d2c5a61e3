package driver

import (
	"net"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// Gateway is every VM's next hop, and its resolver. It is no address of the host's.
var Gateway = names.Server.IP()

// GatewayMAC is the address of the host's end of every port.
var GatewayMAC = net.HardwareAddr{0xfe, 0x70, 0x61, 0x6c, 0x69, 0x01}

// Network is a filter for VMs that have a network device, their port. Its methods may run at the same time.
type Network interface {
	filter.Mover
	// Plug has create make the port, as AtPort would, and leave it down. It then brings it up behind the filter.
	Plug(spec vm.Spec, create func(name string) error) error
	// MTU is that of a VM which is plugged in now.
	MTU() int
	// AtPort calls do in the network namespace of the ports, with the name of the VM's.
	AtPort(vm id.VM, do func(name string) error) error
	// Ports lists the VMs that have a port, whether or not a driver knows of them.
	Ports() ([]id.VM, error)
	// Unplug deletes the VM's port, if it has one, and all that the filter remembers of its traffic.
	Unplug(vm id.VM) error
}

// PlugVeth gives a VM a veth pair whose far end is the device of that name in its own
// namespace. up must bring that end up. When PlugVeth returns, packets can pass both ways.
func PlugVeth(n Network, spec vm.Spec, guest *namespace.Net, device string, up func() error) error {
	mac, mtu := spec.ID.MAC(), n.MTU()
	err := n.Plug(spec, func(name string) error {
		return namespace.Link(namespace.End{Name: name, MAC: GatewayMAC}, namespace.End{Name: device, MAC: mac[:]}, guest, mtu)
	})
	if err == nil {
		err = up()
	}
	if err != nil {
		return err
	}
	return n.AtPort(spec.ID, namespace.AwaitCarrier)
}
