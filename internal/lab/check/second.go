package check

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// While a VM has two hosts, either may deliver its packets, both must be healthy for any to be owed, and its flows go along with its guest.

// lastHandover returns the VM's last handover in a span of time, or nil.
func (w *firewall) lastHandover(vm record.VM, from, to record.Time) *record.Handover {
	for i, h := range slices.Backward(w.rec.Handovers) {
		if h.VM == vm && from <= h.At && h.At <= to {
			return &w.rec.Handovers[i]
		}
	}
	return nil
}

// places reports whether an edit is of a kind that the controllers make for several tenants in one command.
func places(e record.Edit) bool {
	return e.Op == record.MoveVM || e.Op == record.BindSecond || e.Op == record.SwapHosts
}

// hostsOf returns an end's host, and those that have shared its VM in a live move from the start of one flight to the end of another.
func (w *firewall) hostsOf(e end, first, last *flight) []record.Host {
	hosts, v := []record.Host{e.host}, w.view(last, false)
	for k := min(w.settledAt(first.start), w.oldest(first.start)); k <= w.newest(last.end); {
		state, next := v.vm(e.vm, k)
		if state.second != 0 {
			hosts = append(hosts, state.host, state.second)
		}
		k = next
	}
	return hosts
}

func (w *firewall) anyUnhealthy(hosts []record.Host, f *flight) bool {
	return slices.ContainsFunc(hosts, func(h record.Host) bool { return w.hosts.unhealthy.touch(h, f.start, f.end) })
}

// followed is the host that has an end's flows after a step at which the end is genuine.
func (v *view) followed(e end, k step) record.Host {
	if state, _ := v.vm(e.vm, k); state.second != 0 {
		return state.host
	}
	return e.host
}

// outlivesSecond reports whether a VM with two hosts loses one on which the packet depended: the one at which it came in from the
// outside, or the first, in a move that restarts the VM on the second.
func (w *firewall) outlivesSecond(f *flight, vm record.VM) bool {
	var was vmState
	v := w.view(f, false)
	for k := w.settledAt(f.start); k <= w.newest(f.end); {
		is, next := v.vm(vm, k)
		if was.second != 0 && is.second == 0 && (is.host != was.host || f.From == 0 && f.Host == was.second) {
			return true
		}
		was, k = is, next
	}
	return false
}
