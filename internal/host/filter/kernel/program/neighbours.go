package program

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// The host makes an entry for each next hop that it must ask for, in one table for the whole machine. So each VM has a share of that.
const (
	// NeighbourLife is how soon Linux may free an entry to make room. A VM may ask for NeighbourShare in that time.
	NeighbourLife  = 5 * time.Second
	NeighbourShare = 512
	// NeighboursOfAVM is the most that one can then hold: a burst, what comes in the life of that, and those that it keeps asking for.
	NeighboursOfAVM = 2*NeighbourShare + len(layout.RoomHeader{}.AskedFor)
	// HostsNeighbours is Linux's own limit, which is left to the host.
	HostsNeighbours = 1024
)

// askForNeighbour charges the room's VM for a next hop that the host does not know, unless it has just paid. It gives the reason to drop.
func (g *gateProgram) askForNeighbour(addr any) *uint64 {
	return g.Call("ask_for_neighbour", func(params []*uint64) {
		room := pageOf[layout.RoomHeader](g.program, &g.room, 0)
		last := bpf.Element(g.Builder, room.AskedFor[:], params[0])
		g.ReturnIf(eq(last, params[0]), 0)
		g.ReturnIf(g.overspends(&room.AskedUntil, NeighbourLife, NeighbourLife/NeighbourShare), packet.FlowLimit)
		g.Set(last, params[0])
	}, addr)
}
