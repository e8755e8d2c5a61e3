package reconcile

import (
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (d *decision) decideSnapshots() {
	for _, order := range d.want.Snapshots.Orders {
		if order.Task != vm.TakeSnapshot {
			d.do(Action{Task: Sweep, Snapshot: order.SnapshotJob})
		} else if d.trusted {
			d.decideCapture(order)
		}
	}
}

// decideCapture takes no snapshot of a disk that must not boot, since a restore of that would.
func (d *decision) decideCapture(order vm.SnapshotOrder) {
	switch disk := d.want.Disk(order.Disk); {
	case d.sound(disk) == nil:
		d.Snapshots = append(d.Snapshots, vm.SnapshotStatus{SnapshotJob: order.SnapshotJob, Failure: "its disk is missing from its host, or is not fit to boot"})
	case !slices.ContainsFunc(d.Actions, func(a Action) bool { return a.VM == disk.VM && (a.Task == Attach || a.Task == Resume) }):
		d.do(Action{Task: Capture, Snapshot: order.SnapshotJob, For: disk.ID})
	}
}

// isOrdered reports whether the order for a Capture or a Sweep stands.
func isOrdered(a Action, want *vm.Assignment) bool {
	order := want.Snapshots.Order(a.Snapshot.ID)
	return order != nil && order.SnapshotJob == a.Snapshot
}

// rearranged returns the disk whose nodes an action changes in a running QEMU, if any.
func (a Action) rearranged() id.Disk {
	switch a.Task {
	case Capture:
		return a.For
	case Grow, HandOver, Receive:
		return a.Disk
	}
	return 0
}

// awaitsSnapshots reports whether an action has been concluded, or would get in the way of one on the same snapshot or QEMU.
// A Capture holds up nothing else, so that no repository can delay a start or a stop.
func (t *Tracker) awaitsSnapshots(a Action) bool {
	if a.Snapshot.ID == 0 && a.rearranged() == 0 {
		return false
	}
	for other := range t.busy {
		if a.Snapshot.ID != 0 && a.Snapshot.ID == other.Snapshot.ID || a.rearranged() != 0 && a.rearranged() == other.rearranged() {
			return true
		}
		if a.Task == Capture && a.For == other.Disk { // A start or a stop that is under way would only break it off.
			return true
		}
	}
	_, concluded := t.concluded[a]
	return concluded
}

// countAttempts counts those at each snapshot, since only a first can know of all its writes. An earlier agent may have begun any order of the first assignment.
func (t *Tracker) countAttempts(begun []Action, want *vm.Assignment) {
	if t.attempts == nil {
		t.attempts = map[id.Snapshot]int{}
		for _, order := range want.Snapshots.Orders {
			t.attempts[order.ID]++
		}
	}
	maps.DeleteFunc(t.attempts, func(s id.Snapshot, _ int) bool { return want.Snapshots.Order(s) == nil })
	for _, a := range begun {
		if a.Task == Capture {
			t.attempts[a.Snapshot.ID]++
		}
	}
}

// Concluded is Finished for a Capture that has ended either way, or for a Sweep that has succeeded. Nothing on the host shows
// that, so the tracker reports it for as long as the order stands.
func (t *Tracker) Concluded(a Action, stored vm.Stored, failure error) {
	delete(t.busy, a)
	delete(t.failed, a)
	stored.Settled = stored.Settled && t.attempts[a.Snapshot.ID] == 1
	status := vm.SnapshotStatus{SnapshotJob: a.Snapshot, Stored: stored}
	if failure != nil {
		status.Failure, status.Signs = failure.Error(), vm.SignsOf(failure)
	}
	t.concluded[a] = status
}
