package reconcile

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

const (
	// Retry is how long an action that has failed rests.
	Retry = 5 * time.Second
	// ClearPatience is how long a start waits for VMs that are being ended. A new VM may need an old one's memory.
	// It can have the address at once, since the filter has already cut the old one off.
	ClearPatience = 2 * time.Second
)

// Failure is what became of an action that did not succeed.
type Failure struct {
	// Phase is what to report of the VM that the action was for. A guest that has Ignored its button is not asked again unless its owner asks.
	Phase  vm.Phase
	Reason string
	Signs  vm.Signs
	// Blamed is that of a sweep's vm.SnapshotStatus.
	Blamed id.Version
}

// FailureOf describes an action's error.
func FailureOf(err error) *Failure {
	blamed, _ := errors.AsType[vm.KeptDamagedError](err)
	return &Failure{Phase: vm.Failed, Reason: err.Error(), Signs: vm.SignsOf(err), Blamed: id.Version(blamed)}
}

type failure struct {
	Failure
	at time.Time
}

// Tracker follows the actions that a host has begun. Its zero value is ready for use.
type Tracker struct {
	busy   map[Action]time.Time // since when
	failed map[Action]failure
	held   map[Action]time.Time // since when each action has been put off
	// waiting are the VMs that wait for their tenants.
	waiting []id.VM
	// concluded is for Concluded.
	concluded map[Action]vm.SnapshotStatus
	// attempts is for countAttempts.
	attempts map[id.Snapshot]int
}

// Step is what a host should do now.
type Step struct {
	// Begin lists the actions to begin. Finished must follow each.
	Begin []Action
	// Cancel lists those under way that are of no use any more.
	Cancel []Action
	Report
}

// Next decides, and leaves out of the plan what is under way, or has only just failed.
func (t *Tracker) Next(now time.Time, want *vm.Assignment, seen Seen) Step {
	return t.next(now, want, seen, false, nil)
}

// NextFor is Next for some VMs of a host that has no store, and for any that are waiting. Without disks, no VM's plan depends on another's.
func (t *Tracker) NextFor(now time.Time, want *vm.Assignment, vms []id.VM, find func(id.VM) (vm.Status, bool)) Step {
	vms = slices.Concat(vms, t.waiting)
	for a := range t.held {
		vms = append(vms, a.VM)
	}
	slices.Sort(vms)
	vms = slices.Compact(vms)
	var seen Seen
	for _, v := range vms {
		if s, found := find(v); found {
			seen.VMs = append(seen.VMs, s)
		}
	}
	return t.next(now, new(want.Only(vms...)), seen, true, vms)
}

func (t *Tracker) next(now time.Time, want *vm.Assignment, seen Seen, partial bool, of []id.VM) Step {
	if t.busy == nil {
		t.busy, t.failed, t.concluded = map[Action]time.Time{}, map[Action]failure{}, map[Action]vm.SnapshotStatus{}
	}
	plan := Decide(want, seen, t.failed[Action{Task: Adopt}].Reason)
	plan.Partial, plan.Of, t.waiting = partial, of, plan.Waiting
	decided := func(a Action) bool { return a.VM == 0 || plan.Covers(a.VM) }
	planned := make(map[Action]bool, len(plan.Actions))
	for _, a := range plan.Actions {
		planned[a] = true
	}
	maps.DeleteFunc(t.failed, func(a Action, f failure) bool {
		return decided(a) && (!planned[a] || f.Phase == vm.Ignored && !seen.runs(a.VM))
	})
	maps.DeleteFunc(t.concluded, func(a Action, _ vm.SnapshotStatus) bool { return !isOrdered(a, want) })
	step := Step{Report: t.withoutBusy(plan.Report)}
	t.addUnnoted(&step, now, want, seen)
	for a := range t.busy {
		if decided(a) && outdated(a, planned[a], want) {
			step.Cancel = append(step.Cancel, a)
		}
	}
	slices.SortFunc(step.Cancel, func(a, b Action) int {
		return cmp.Or(cmp.Compare(a.VM, b.VM), cmp.Compare(a.Disk, b.Disk), cmp.Compare(a.Snapshot.ID, b.Snapshot.ID))
	})
	step.Begin = t.begin(now, plan.Actions, want)
	t.countAttempts(step.Begin, want)
	for _, a := range plan.Actions {
		if f, failed := t.failed[a]; failed {
			step.addFailure(a, f.Failure, want, seen)
		}
		if status, concluded := t.concluded[a]; concluded {
			step.Snapshots = append(step.Snapshots, status)
		}
	}
	return step
}

// outdated reports whether to call off an action that is under way.
func outdated(a Action, planned bool, want *vm.Assignment) bool {
	switch a.Task {
	case Start: // a driver may list the VM as running just before its start returns
		spec := want.Spec(a.VM)
		return spec == nil || spec.Serial != a.Serial || spec.Boot != a.Boot
	case Receive: // Its disk is whole before it ends.
		return !want.Disk(a.Disk).Arrives()
	case Capture, Sweep:
		return !isOrdered(a, want)
	case Stop, SetAside, Reserve, Make, MakeRescue, Fill, HandOver:
		return !planned
	}
	return false
}

// withoutBusy leaves out what an action under way may be about to change.
func (t *Tracker) withoutBusy(r Report) Report {
	vms, disks := map[id.VM]Task{}, map[id.Disk]Task{}
	for a := range t.busy {
		vms[a.VM], disks[a.Disk] = a.Task, a.Task
		if a.Task == HandOver { // It may yet store a verdict, which a restored log must hear of before it trusts the disk.
			r.Store.Census = 0
		}
	}
	r.VMs = slices.DeleteFunc(r.VMs, func(s vm.Status) bool {
		task := vms[s.ID]
		return task != 0 && task != Grow && task != Attach && (task != HandOver || s.Phase != vm.Running)
	})
	if slices.ContainsFunc(r.Disks, func(s vm.DiskStatus) bool { return s.Stray && disks[s.ID] == Receive }) {
		r.Store.Census = 0
	}
	r.Disks = slices.DeleteFunc(r.Disks, func(s vm.DiskStatus) bool {
		return disks[s.ID] == Receive && s.Condition != vm.DiskNoted || disks[s.ID] != 0 && (s.Condition == vm.DiskAbsent || s.Condition == vm.DiskVacant)
	})
	return r
}

func (t *Tracker) begin(now time.Time, actions []Action, want *vm.Assignment) (begun []Action) {
	vms, disks, clearing := map[id.VM]bool{}, map[id.Disk]bool{}, false
	occupy := func(a Action, since time.Time) {
		vms[a.VM], disks[a.Disk] = a.VM != 0, a.Disk != 0
		clearing = clearing || (a.Task == Destroy || a.Task == SetAside) && now.Sub(since) < ClearPatience
	}
	for a, since := range t.busy {
		occupy(a, since)
	}
	held := map[Action]time.Time{}
	for _, a := range actions { // those that clear come before those that start
		_, busy := t.busy[a]
		f, failed := t.failed[a]
		if busy || vms[a.VM] || disks[a.Disk] || failed && (f.Phase == vm.Ignored || now.Sub(f.at) < Retry) {
			continue
		}
		if a.Task != Sweep && f.Signs.Has(vm.SnapshotDamaged) || t.awaitsSnapshots(a) || isSpared(a, actions, want) {
			continue
		}
		since := cmp.Or(t.held[a], now)
		if a.Task == Start && clearing && now.Sub(since) < ClearPatience || lingers(a, want) && now.Sub(since) < Linger {
			held[a] = since
			continue
		}
		t.busy[a], begun = now, append(begun, a)
		occupy(a, now)
	}
	t.held = held
	return begun
}

func (s *Step) addFailure(a Action, f Failure, want *vm.Assignment, seen Seen) {
	spec := want.Spec(a.VM)
	switch {
	case a.Task == HandOver || a.Task == Keep && a.For != 0: // The guest is none the worse, and the target gives the cause.
	case a.Task == Keep && spec != nil && !seen.runs(a.VM):
		s.VMs = append(s.VMs, statusOf(spec, vm.Failed, "its host cannot take back the disk that it had given up: "+f.Reason))
	case a.Task == SetAside && f.Phase == vm.Ignored:
		const earlier = "still runs an earlier guest of the VM, on a kept disk, which has not obeyed the power button"
		s.addPlaceTaken(a.VM, want, earlier)
		if spec != nil && spec.Stopped {
			s.VMs = append(s.VMs, statusOf(spec, vm.Ignored, ""))
		} else if spec != nil {
			s.VMs = append(s.VMs, statusOf(spec, vm.Failed, "its host "+earlier+"; to cut its power, stop or reboot the VM with force"))
		}
	case (a.Task == SetAside || a.Task == Destroy) && a.Disk != 0: // The cause stays in the agent's log, since that disk may be another tenant's.
		const stuck = "cannot clear an earlier disk of the VM out of its place"
		s.addPlaceTaken(a.VM, want, stuck)
		if spec != nil && (!spec.Stopped || !seen.runs(a.VM)) {
			s.VMs = append(s.VMs, statusOf(spec, vm.Failed, "its host "+stuck))
		}
	case a.Task == Fill || a.Task == Receive:
		s.Disks = append(s.Disks, vm.DiskStatus{ID: a.Disk, Condition: vm.DiskReserved, Reason: f.Reason, Signs: f.Signs})
	case a.Task == Sweep:
		s.Snapshots = append(s.Snapshots, vm.SnapshotStatus{SnapshotJob: a.Snapshot, Failure: f.Reason, Blamed: f.Blamed})
	case a.Task == Accept:
		const why = "it is an old copy, and its host cannot accept it: "
		if i := slices.IndexFunc(s.Disks, func(d vm.DiskStatus) bool { return d.ID == a.Disk }); i >= 0 {
			s.Disks[i].Reason = why + f.Reason
		}
		if spec != nil && !spec.Stopped {
			s.VMs = append(s.VMs, statusOf(spec, vm.Failed, "its disk must not boot: "+why+f.Reason))
		}
	case a.Task == Grow:
		if i := slices.IndexFunc(s.Disks, func(d vm.DiskStatus) bool { return d.ID == a.Disk }); i >= 0 {
			s.Disks[i].GrowthFault = f.Reason
		}
	case spec == nil || a.Disk != spec.Disk || a.Task == Destroy:
	case f.Phase == vm.Ignored && a.Task == Stop:
		status := statusOf(spec, vm.Ignored, "")
		if i := slices.IndexFunc(seen.VMs, func(v vm.Status) bool { return v.ID == a.VM }); i >= 0 {
			status.Mark(seen.VMs[i].Signs & (vm.NoRoom | vm.WritesFail))
		}
		s.VMs = append(s.VMs, status)
	case !spec.Stopped || spec.MakesDisk: // one that could not be stopped may still run, so it has no status but that it is stopping
		status := statusOf(spec, f.Phase, f.Reason)
		status.Signs = f.Signs
		s.VMs = append(s.VMs, status)
	}
}

// addPlaceTaken fails the moves that wait for a VM's place here to be cleared.
func (s *Step) addPlaceTaken(v id.VM, want *vm.Assignment, why string) {
	for _, disk := range want.Disks {
		if disk.VM == v && movesIn(want, &disk) {
			s.Disks = append(s.Disks, vm.DiskStatus{ID: disk.ID, Condition: vm.DiskReserved, Reason: "its target " + why})
		}
	}
}

// Finished takes the end of an action. f is nil if it succeeded or was called off, in which case the host sees how far it came.
func (t *Tracker) Finished(now time.Time, a Action, f *Failure) {
	delete(t.busy, a)
	delete(t.failed, a)
	if f != nil {
		t.failed[a] = failure{*f, now}
	}
}
