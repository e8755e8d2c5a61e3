package policy

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Network is the part of the fleet's layout that is sent whole whenever it changes.
type Network struct {
	Pools       []Prefix `cbor:"1,keyasint,omitempty"`
	Controllers []Addr   `cbor:"2,keyasint,omitempty"`
}

// Route says where a host's tunnel listens. A zero Tunnel removes the host.
type Route struct {
	Host   id.Host
	Tunnel Endpoint
}

// Fleet is what every host knows of the network, whatever its tenants.
type Fleet struct {
	Network
	tunnels   map[id.Host]Endpoint
	hostAddrs map[Addr]int32 // how many hosts have each address
}

// Tunnel returns where to send packets for a host's VMs.
func (f *Fleet) Tunnel(h id.Host) (Endpoint, bool) {
	e, ok := f.tunnels[h]
	return e, ok
}

// InPool reports whether the address is one that VMs are given.
func (f *Fleet) InPool(a Addr) bool {
	return slices.ContainsFunc(f.Pools, func(p Prefix) bool { return p.Contains(a) })
}

// Reserved reports whether the address is a host's or a controller's, which no VM may reach.
func (f *Fleet) Reserved(a Addr) bool {
	return f.hostAddrs[a] > 0 || slices.Contains(f.Controllers, a)
}

func (f *Fleet) route(r Route) {
	if f.tunnels == nil {
		f.tunnels, f.hostAddrs = map[id.Host]Endpoint{}, map[Addr]int32{}
	}
	if old, ok := f.tunnels[r.Host]; ok {
		delete(f.tunnels, r.Host)
		if f.hostAddrs[old.Addr]--; f.hostAddrs[old.Addr] == 0 {
			delete(f.hostAddrs, old.Addr)
		}
	}
	if r.Tunnel != (Endpoint{}) {
		f.tunnels[r.Host] = r.Tunnel
		f.hostAddrs[r.Tunnel.Addr]++
	}
}
