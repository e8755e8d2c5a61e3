package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Two of the five witnesses are lost, as with a zone, so their fences need the word of each of the other three.
func TestAWitnessThatLacksATenantsChangesHoldsUpNoLoss(t *testing.T) {
	scriptOn(t, twoTenants, func(w *world) {
		seated := slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return !w.truth.Ledger().Panel().Has(h.id) })
		l, dead := &heavy{world: w, host: seated[0], tenant: w.tenants[1], groups: 20}, seated[1:3]
		w.bring(l.tenant, l.host)
		l.addGroups()
		for _, h := range dead {
			w.lasting(3*timing.Lease, w.begin("reboot", true, h), h.powerOff())
		}
		w.pass(timing.Fence - timing.Renew - timing.Retry) // no fence comes sooner

		end := w.begin("scripted", true, l.host)
		l.host.losesDatagram = func(b []byte) bool { return wire.KindOf(b) == wire.KindParts || len(b) > wire.MaxUpdate/4 }
		l.host.pullTime = timing.Lease // parts may also come through another witness
		l.replaceRules()
		w.await(timing.Late, "a fence", func() bool { return w.truth.Ledger().Host(dead[0].id).Live() == nil })
		w.await(1250*time.Millisecond, "the loss", func() bool { return len(w.truth.Ledger().Host(dead[0].id).Sessions) == 0 })
		l.host.losesDatagram, l.host.pullTime = nil, 0
		w.pass(timing.Lease)
		end()
	})
}
