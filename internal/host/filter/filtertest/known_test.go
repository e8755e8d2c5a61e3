package filtertest

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// arrives sends a packet. The reference network has carried it by the time that returns.
func (w *world) arrives(h *half) bool {
	_, arrived := w.arrived[h.send()]
	return arrived
}

// Bug 23. Both changes are below the floor of the snapshot, which is all that the host gets.
func TestKnownAConnectionOutlivesADetachmentThatItsHostMissed(t *testing.T) {
	w := newWorld(t, Reference)
	a := w.boot(red, w.h1, clients)
	w.enforce(red, add(clients, allEgress), add(clients, from(0, https)), a.floats(site))
	connection := w.flow(outsider(w.h1, stranger), a, https).via(site)
	connection.passesAs(site)
	w.change(red, a.floats(0))
	w.h1.floor = w.change(red, a.floats(site))
	w.reset(w.h1)
	known.Issue(t, w.arrives(connection.out))
}

// Bug 55. Every version of the window allows the flow, whose packets come a millisecond apart.
func TestKnownAFlowThatIsHandedBetweenGroupsUsesUpItsVMsShare(t *testing.T) {
	limited := func(turns int) bool {
		w := newWorld(t, Reference)
		a, b := w.pair(w.h2)
		var groups []id.Group
		var others []policy.Op
		for i := range id.Group(16) {
			groups = append(groups, servers+i)
			for port := range uint16(199) {
				others = append(others, add(servers+i, from(clients, service{policy.UDP, 1000 + port})))
			}
		}
		rule := from(clients, dns)
		w.enforce(red, others...)
		w.enforce(red, b.in(groups...), add(groups[0], rule))
		f := w.open(a, b, dns)
		for turn := range turns {
			w.change(red, remove(groups[turn%16], rule), add(groups[(turn+1)%16], rule))
		}
		w.push(w.hosts()...)
		for range 1000 {
			if w.net.Sleep(time.Millisecond); !w.arrives(f.out) {
				return w.drops(b).To[packet.FlowLimit] > 0
			}
		}
		return false
	}
	known.Issue(t, limited(600) && !limited(2))
}
