package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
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

// darkens reports whether the host loses its lease within a time.
func (l *heavy) darkens(d time.Duration) bool {
	for range d / timing.Beat {
		if l.pass(timing.Beat); !l.host.leased() {
			return true
		}
	}
	return false
}

// The change is 26 KB, and the link, which queues all of it, takes 40 kbit/s.
func TestKnownAFirstPushDarkensAHostOnAVerySlowLink(t *testing.T) {
	t.Parallel()
	known.Issue(t, inAnySeed(t, twoTenants, func(w *world) bool {
		l := w.newHeavy(4)
		w.begin("scripted", true, l.host)
		l.host.byteTime = time.Second / 5000
		l.replaceRules()
		return l.darkens(2 * timing.Lease)
	}))
}

func TestKnownAnOutageInALeasesLastMomentDarkensALaggingHost(t *testing.T) {
	t.Parallel()
	known.Issue(t, inAnySeed(t, func(w *world) { twoTenants(w); w.maxUpdate = 200 }, func(w *world) bool {
		return w.newHeavy(1).alone().outageWithLeaseLeft(timing.Retry).darkens(timing.Renew)
	}))
}

func TestKnownAFewLostDatagramsMakeAChangeLate(t *testing.T) {
	t.Parallel()
	known.Issue(t, inAnySeed(t, func(w *world) { ideal(w); w.net.latency, w.maxUpdate = 10*time.Millisecond, 2000 }, func(w *world) bool {
		h, tenant, lost := w.ordinary(), w.tenants[0], 0
		h.losesDatagram = func([]byte) bool { lost++; return lost <= 5 }
		w.send(tenant, bulk(tenant, 40, true))
		w.await(timing.Renew, "the change to be logged", func() bool { return len(w.truth.unconfirmed) > 0 })
		w.pass(250 * time.Millisecond)
		return !w.truth.Settled(tenant.id)
	}))
}

// A change that revokes and grants has two steps. One follower's first report of each is lost on its way to the leader.
func TestKnownTwoLostReportsMakeAChangeLate(t *testing.T) {
	t.Parallel()
	known.Issue(t, inAnySeed(t, ideal, func(w *world) bool {
		w.ordinary()
		tenant, leader := w.tenants[0], w.leader()
		rule := policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: 2000, Hi: 2000}
		w.send(tenant, bulk(tenant, 1, true))
		for try := range 150 { // with each follower, and at many moments between two shares
			w.pass(w.between(timing.Share, 2*timing.Share))
			follower, lostAt, lost := w.controllers[try%len(w.controllers)], w.truth.Ledger().Version(), 0
			follower.loses = func(to *controller, payload []byte) bool {
				var m struct {
					Echo  any  `cbor:"6,keyasint"`
					ToAll bool `cbor:"8,keyasint"`
				}
				w.must(wire.Unmarshal(payload, &m))
				if v := w.truth.Ledger().Version(); to == leader && m.Echo == nil && !m.ToAll && v > lostAt && lost < 2 {
					lostAt, lost = v, lost+1
					return true
				}
				return false
			}
			var d draft
			d.removeRule(tenant.groups[0], rule)
			rule.Lo, rule.Hi = rule.Lo+1, rule.Hi+1
			d.addRule(tenant.groups[0], rule)
			w.send(tenant, d)
			w.pass(250 * time.Millisecond)
			follower.loses = nil
			if !w.truth.Settled(tenant.id) {
				return true
			}
		}
		return false
	}))
}

// The host's grants are lost until the witnesses have replied to it. It is renewed, and then goes deaf.
func TestKnownAHostThatGoesDeafJustAfterMissedRenewalsHoldsABarrierLonger(t *testing.T) {
	t.Parallel()
	known.Issue(t, inAnySeed(t, ideal, func(w *world) bool {
		const deafBound = 5500 * time.Millisecond
		h, replied := w.ordinary(), false
		h.losesDatagram = func(b []byte) bool {
			replied = replied || wire.KindOf(b) == wire.KindReceipt
			return !replied && wire.KindOf(b) == wire.KindGrant
		}
		w.await(timing.Late, "a witness to reply", func() bool { return replied })
		w.pass(timing.Retry)
		w.deafenFor(3*timing.Lease, h)
		v, logged := w.barrier(), w.now
		w.await(2*timing.Lease, "the change to be confirmed", func() bool { return w.truth.Enforced(w.tenants[0].id, v) })
		return w.now > logged.Add(deafBound)
	}))
}
