package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// shedOnASlowLink has the host shed a tenant of 512 KB, which its link needs a given time to load.
func (w *world) shedOnASlowLink(load time.Duration) *heavy {
	l := w.newHeavy(80)
	w.begin("scripted", true, l.host)
	w.blame("scripted", l.host, l.tenant.id)
	l.host.byteTime = load / 512_000
	l.replaceRules()
	w.await(timing.Lease, "the tenant to be shed", func() bool { return !l.host.holds(l.tenant.id) })
	return l
}

func TestKnownATenantThatChangesFasterThanItsHostCanFollowStaysShed(t *testing.T) {
	t.Parallel()
	known.Issue(t, inAnySeed(t, twoTenants, func(w *world) bool {
		l := w.shedOnASlowLink(8 * time.Second)
		w.unscheduled, l.groups = true, 15
		for range 30 {
			l.replaceRules()
			w.pass(time.Second)
			if l.host.holds(l.tenant.id) {
				return false
			}
		}
		return l.host.leased()
	}))
}

func TestKnownAShedTenantsGrantWaitsForAsLongAsItsLoad(t *testing.T) {
	t.Parallel()
	known.Issue(t, inAnySeed(t, twoTenants, func(w *world) bool {
		l := w.shedOnASlowLink(time.Minute)
		var d draft
		d.addRule(l.tenant.groups[0], policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: 2999, Hi: 2999})
		w.send(l.tenant, d)
		w.pass(timing.MassFence + bound)
		return l.host.leased() && !w.truth.Settled(l.tenant.id)
	}))
}
