package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestATenantThatIsShedJustBeforeAnOutageIsLoadedSoonAfterIt(t *testing.T) {
	scriptOn(t, twoTenants, func(w *world) {
		l := w.newHeavy(80)
		w.send(l.tenant, w.allowFor(l.tenant.groups[0], fromOutside, 0))
		w.pass(time.Second)
		end := w.begin("scripted", false, l.host)
		w.blame("scripted", l.host, l.tenant.id)
		l.host.byteTime = 20 * time.Second / 512_000
		l.replaceRules()
		w.await(timing.Lease, "the tenant to be shed", func() bool { return !l.host.holds(l.tenant.id) })
		w.blackout(8*time.Second, true)
		l.host.byteTime = 0
		end()
		w.callFromOutside(l.host, l.tenant, 8*time.Second)
		w.await(regrouping+timing.Lease, "the tenant to be loaded again", func() bool { return l.host.holds(l.tenant.id) })
	})
}
