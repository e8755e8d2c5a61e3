package check

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// checkDrop holds a packet that might be allowed to No needless drop.
func (w *firewall) checkDrop(f *flight) {
	// Naming the host makes a move end the flow, as it may.
	v, receiver := w.view(f, false), f.receiver()
	state, _ := v.vm(receiver.vm, w.settledAt(f.start))
	receiver.host = state.host
	owedBy := func(to flow) bool { return w.mustAllow(f, &to) && w.surelyBelongs(f, &to) }
	if !owedBy(f.opening(receiver)) && (f.previous == nil || !owedBy(f.answering(receiver))) {
		return
	}
	if w.outlivesSecond(f, receiver.vm) || w.outlivesSecond(f, f.From) {
		return
	}
	if w.hosts.unhealthy.touch(f.Host, f.start, f.end) || w.anyUnhealthy(w.hostsOf(receiver, f, f), f) || w.awaitsLoad(f) || w.shedFor(f) {
		if f.ended(record.DroppedAtSource) || f.ended(record.DroppedAtDestination) {
			w.probes.DeniedAtFaultyHosts++
		}
		return
	}
	w.probes.MustAllow++
	switch {
	case f.delivered():
		return
	case f.ended(record.Lost):
		w.probes.LostInTransit++
		return
	case f.fate == nil:
		w.probes.LostInTransit++
	default:
		w.probes.WronglyDenied++
	}
	w.report(NoNeedlessDrop, w.id, f.At, "%s: both hosts were healthy, and every version around it allows it", w.describeFlight(f))
}

// awaitsLoad reports whether the packet met a host that had yet to load the tenant, and so to start the VM, and was not late with that.
// With no fault, its own or a controller's, it has as long as a change has to be confirmed.
func (w *firewall) awaitsLoad(f *flight) bool {
	if f.fate == nil || !f.fate.Loading {
		return false
	}
	timing := w.rec.Timing
	return f.start.Sub(f.fate.Placed) <= timing.Slack+trips*timing.RoundTrip || w.hosts.disturbed.touch(f.fate.Host, f.start, f.end) ||
		slices.ContainsFunc(w.rec.Faults, func(x record.Fault) bool {
			return x.Control && x.From <= f.end && f.start <= x.To.Add(timing.Lease)
		})
}

// mustAllow reports whether every version that a host may enforce during the flight allows the flow.
func (w *firewall) mustAllow(f *flight, to *flow) bool {
	v := w.view(f, false)
	return v.first(to, false, w.settledAt(f.start), w.newest(f.end)) == never
}

// mayAllow reports whether some version that can be in force during the flight does.
func (w *firewall) mayAllow(f *flight, to *flow) bool {
	v := w.view(f, true)
	return v.first(to, true, w.oldest(f.start), w.newest(f.end)) != never
}
