package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// Each of these stories took about one seed in 50,000 to draw.

func TestAHostWithSlowPullsCatchesUpFromTheUpdatesThatItGets(t *testing.T) {
	scriptOn(t, twoTenants, func(w *world) {
		l := w.newHeavy(1)
		core, end := l.host.agent.core, w.begin(slowPulls, false, l.host)
		w.unscheduled, l.host.pullTime, core.LongestStride = true, 900*time.Millisecond, 1
		w.lasting(timing.MaxRetry, w.net.cut(append(w.controllerNodes(nil), w.machineNodes()...), []*node{l.host.node}))
		for port := range uint16(8) {
			var d draft
			d.addRule(l.tenant.groups[0], policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: 2000 + port, Hi: 2000 + port})
			w.send(l.tenant, d)
		}
		l.expectLit(timing.Lease)
		l.expectShed(false)
		l.host.pullTime, core.LongestStride = 0, 0
		end()
	})
}

// The outage may end just after a vouch, and the next two requests may be lost.
func TestSlowAnswersBeforeAnOutageDelayNoHostAfterIt(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h := w.ordinary()
		w.lasting(timing.Late, w.begin("slow", true, h), func() { h.lag = 0 })
		h.lag = 150 * time.Millisecond
		w.pass(timing.Late)
		w.cutAllFromHosts(2 * timing.Lease)
		w.pass(timing.Lease + timing.Late)
		least := timing.Lease
		for range timing.Off / timing.Beat {
			w.pass(timing.Beat)
			least = min(least, h.filter.LeaseLeft())
		}
		if cycle := timing.Lease - least; cycle > returnTime {
			w.fail(Reconnected, "it takes %v to try two replicas and the witnesses", cycle)
		}
	})
}

// The network has kept requests of a host that fell silent before an election. It delivers them late, or the first of them in good time.
func TestRequestsFromBeforeAnElectionAddToNoWait(t *testing.T) {
	for name, test := range map[string]struct {
		first  time.Duration
		second int
	}{"one, twice": {timing.Late, 0}, "two": {timing.Late, 1}, "two, the first at once": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, ideal, func(w *world) {
				h := w.ordinary()
				var requests [][]byte
				h.tap = func(b []byte) { requests = append(requests, slices.Clone(b)) }
				h.losesDatagram = func([]byte) bool { return true }
				w.await(timing.Late, "two requests", func() bool { return len(requests) >= 2 })
				h.tap, h.losesDatagram = nil, nil
				w.lasting(15*time.Second, w.begin("reboot", true, h), h.powerOff())
				w.blackout(timing.Retry, false)
				w.await(regrouping, "a leader", func() bool { return slices.ContainsFunc(w.controllers, (*controller).leads) })
				w.after(test.first, func() { w.leader().receive(h.endpoint(), slices.Clone(requests[0])) })
				w.after(timing.Off, func() { w.leader().receive(h.endpoint(), slices.Clone(requests[test.second])) })
				w.await(bound, "the lease to be lost", func() bool { return len(w.truth.Ledger().Host(h.id).Sessions) == 0 })
			})
		})
	}
}

// The run's own checks find a lease that outlasts its session, as one would that came from a request which the leader had doubted.
func TestADoubtedRequestIsWorthNoLease(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h := w.ordinary()
		w.lasting(15*time.Second, w.begin("pause", true, h))
		resume := h.pause()
		w.handOverTo(w.leader(), w.follower)
		w.pass(timing.Off)
		resume()
		w.pass(timing.Retry / 2)
		w.lasting(8*time.Second, h.pause())
		w.every(func() time.Duration { return timing.Beat }, func() bool { w.checkLease(h.machine); return h.faults > 0 })
		w.pass(12 * time.Second)
	})
}
