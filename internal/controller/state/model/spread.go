package model

import (
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// MaxSpreadVMs is the size of the largest spread group. It bounds the hosts that one placement passes over.
const MaxSpreadVMs = 256

// Spread is a VM's membership of a spread group, whose VMs never share a host. A group has no record: it exists while a VM names it.
type Spread struct {
	// Group is in lower case, and empty for a VM that is in none.
	Group string `cbor:"1,keyasint,omitempty"`
	// OverZones says that they never share a zone either. All the VMs of a group agree on it.
	OverZones bool `cbor:"2,keyasint,omitempty"`
}

// Over names what the group's VMs do not share. It is empty for no group.
func (s Spread) Over() string {
	switch {
	case s.OverZones:
		return "zones"
	case s.Group != "":
		return "hosts"
	}
	return ""
}

// SpreadGroup is worked out from its VMs.
type SpreadGroup struct {
	Spread
	VMs int
	// Seats has the member on each host. One that is moving has a seat on both.
	Seats cow.Sorted[id.Host, id.VM]
}

// HostsOf returns where a VM is, and where it is bound for. Either may be zero.
func HostsOf(v *VM) [2]id.Host { return [...]id.Host{v.Host, v.Transfer.To} }

func (g *SpreadGroup) Add(gen cow.Generation, v *VM) {
	g.Spread = v.Spread
	g.VMs++
	for _, h := range HostsOf(v) {
		if h != 0 {
			g.Seats.Set(gen, h, v.ID)
		}
	}
}

func (g *SpreadGroup) Remove(gen cow.Generation, v *VM) {
	g.VMs--
	for _, h := range HostsOf(v) {
		if g.Seats.Get(h) == v.ID { // another VM of the same change may have taken the seat already
			g.Seats.Delete(gen, h)
		}
	}
}

func (v *VM) IsBounded() bool { return v.Zone != "" || v.Spread.Group != "" }
