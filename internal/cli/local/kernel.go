package local

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/node"
)

// addMachines gives every host a namespace, joined by the one that this process is in.
func (c *Cluster) addMachines() error {
	hub, err := namespace.OwnHub()
	if err != nil {
		return err
	}
	defer hub.Close()
	for i, h := range c.Hosts {
		h.Address, h.Args = namespace.MachineAddr(i), []string{"agent", "--dir", h.Dir}
		if h.Net, err = hub.Add(h.Address); err != nil {
			return err
		}
	}
	return nil
}

// reachableFromMachines moves the port that serves hosts off the loopback block.
func reachableFromMachines(a node.Addresses, n int) node.Addresses {
	a.Hosts = netip.AddrPortFrom(namespace.HubAddr(byte(n)), netip.MustParseAddrPort(a.Hosts).Port()).String() // node.AddressesAt made it
	return a
}

// Doors makes the cluster's folder if need be. If its hosts are namespaces, the cluster must
// run under namespace.Isolate, and Doors returns the sockets on this machine's loopback that
// lead to its API, for that call to hand down.
func Doors(cfg Config) (doors []*os.File, err error) {
	if err := errors.Join(cfg.Check(), os.MkdirAll(cfg.Dir, 0o700)); err != nil {
		return nil, err
	}
	c := &Cluster{cfg: cfg, lock: flock.New(filepath.Join(cfg.Dir, "lock"))}
	if err := c.claim(); err != nil {
		return nil, err
	}
	defer c.lock.Close()
	l, err := c.loadOrFound()
	if err != nil || !l.Kernel {
		return nil, err
	}
	for _, controller := range l.Controllers {
		listener, err := net.Listen("tcp", controller.Listen.API)
		if err != nil {
			return nil, err
		}
		door, err := listener.(*net.TCPListener).File()
		listener.Close()
		if err != nil {
			return nil, err
		}
		doors = append(doors, door)
	}
	return doors, nil
}

// OpenDoors serves the sockets that Doors made, in the process that inherited them.
func (c *Cluster) OpenDoors(proxies *Network) error {
	for i, controller := range c.Controllers {
		door := os.NewFile(uintptr(3+i), "door")
		listener, err := net.FileListener(door)
		door.Close()
		if err != nil {
			return err
		}
		proxies.serve(listener, controller.Listen.API)
	}
	return nil
}
