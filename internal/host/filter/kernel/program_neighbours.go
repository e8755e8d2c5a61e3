package kernel

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// The host makes an entry for each next hop that it must ask for, in one table for the whole machine. So each VM has a share of that.
const (
	// neighbourLife is how soon Linux may free an entry to make room. A VM may ask for neighbourShare in that time.
	neighbourLife  = 5 * time.Second
	neighbourShare = 512
	// neighboursOfAVM is the most that one can then hold: a burst, what comes in the life of that, and those that it keeps asking for.
	neighboursOfAVM = 2*neighbourShare + len(roomHeader{}.askedFor)
	// hostsNeighbours is Linux's own limit, which is left to the host.
	hostsNeighbours = 1024
)

// askForNeighbour charges the room's VM for a next hop that the host does not know, unless it has just paid. It gives the reason to drop.
func (g *gateProgram) askForNeighbour(addr any) *uint64 {
	return g.Call("ask_for_neighbour", func(params []*uint64) {
		room := pageOf[roomHeader](g.program, &g.room, 0)
		last := bpf.Element(g.Builder, room.askedFor[:], params[0])
		g.ReturnIf(eq(last, params[0]), 0)
		g.ReturnIf(g.overspends(&room.askedUntil, neighbourLife, neighbourLife/neighbourShare), packet.FlowLimit)
		g.Set(last, params[0])
	}, addr)
}
