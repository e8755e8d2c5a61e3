package device

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/internal/host/vm/driver"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// A port's name has its VM's id, and its alias the rest of its identity, so a new instance needs only the devices.
const (
	portPrefix = "pvm"
	aliasText  = "tenant %x address %x records %d"
	rangedText = " ranged"
)

// PortName is the name of a VM's device in the switch.
func PortName(v id.VM) string { return fmt.Sprintf("%s%010x", portPrefix, uint64(v)) }

// Identify reads a port's identity from its device.
func Identify(link netlink.Link) (i layout.Identity, isPort bool) {
	number, err := strconv.ParseUint(strings.TrimPrefix(link.Attrs().Name, portPrefix), 16, id.VMBits)
	_, aliasErr := fmt.Sscanf(link.Attrs().Alias, aliasText, &i.Tenant, &i.Addr, &i.Records)
	i.VM, i.Device = id.VM(number), uint32(link.Attrs().Index)
	if link.Type() == "veth" {
		i.Veth = 1
	}
	if strings.HasSuffix(link.Attrs().Alias, rangedText) {
		i.Ranged = 1
	}
	return i, err == nil && aliasErr == nil
}

// SetUpPort gives a VM's device its identity and its settings.
func (s *Switch) SetUpPort(link netlink.Link, port layout.Identity, mtu int) error {
	link.Attrs().Alias = fmt.Sprintf(aliasText, uint32(port.Tenant), uint32(port.Addr), port.Records)
	if port.Ranged != 0 {
		link.Attrs().Alias += rangedText
	}
	h := s.Inside
	if err := errors.Join(h.LinkSetMTU(link, mtu), h.LinkSetHardwareAddr(link, driver.GatewayMAC), h.LinkSetAlias(link, link.Attrs().Alias)); err != nil {
		return fmt.Errorf("setting up the port %s: %w", link.Attrs().Name, err)
	}
	return nil
}
