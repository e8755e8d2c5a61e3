package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// slowLoad gives a host its first VM of a tenant, which it takes 20 s to load.
func (w *world) slowLoad() (*host, *tenant) {
	h, t := w.alone()
	w.evict(t, h)
	h.loadTime = 20 * time.Second
	w.lasting(25*time.Second, w.begin(slowLoads, false, h), func() { h.loadTime = 0 })
	w.bring(t, h)
	w.pass(2 * time.Second)
	return h, t
}

func TestNoVMIsDeniedAConfirmedGrantWhileItsHostLoads(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		h, tenant := w.slowLoad()
		var d draft
		d.addRule(tenant.groups[0], fromOutside)
		w.send(tenant, d)
		w.callFromOutside(h, tenant, 25*time.Second)
		if len(w.worked) == 0 {
			w.fail(Progress, "no call reached the VM")
		}
	})
}

func TestARestartedAgentDoesNotCallALoadDone(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		h, tenant := w.slowLoad()
		channel, acks := w.channel(h), 0
		h.tap = func(b []byte) {
			var a wire.Ack
			if body, ok := channel.Open(slices.Clone(b)); ok && isAck(b) && a.Parse(body) == nil {
				hasVM := slices.Contains(w.truth.Ledger().Host(h.id).Tenants(), tenant.id) // the run's last change may delete it
				acks++
				if hasVM && len(a.Loading) == 0 && !h.holds(tenant.id) {
					w.fail(RunningIsLoaded, "%s acknowledges a tenant that it lacks", h.name)
				}
			}
		}
		w.lasting(time.Millisecond, w.begin("kill", false, h), h.stopAgent())
		w.pass(3 * time.Second)
		if acks == 0 {
			w.fail(Progress, "%s was silent", h.name)
		}
		h.loadTime = 0 // or one more load could begin under the fault, and outlast it
	})
}
