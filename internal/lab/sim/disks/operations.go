package disks

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// An operation is a write that the log has accepted, and that has neither succeeded nor failed for good.
type operation struct {
	what    string
	version id.Version
	// claims leaves out each VM that someone has since asked something else of.
	claims []claim
	// empties is the host of a maintenance.
	empties *host
}

// A claim is what an operation's success says of a VM.
type claim struct {
	vm id.VM
	// on and off are hosts that it is on, and has left. Either may be zero.
	on, off id.Host
	// runs and stopped are both false if the operation says nothing of its power.
	runs, stopped bool
	// made says that its disk has been made.
	made bool
	// life, unless nil, is the guest that must not have been restarted.
	life *life
}

// guestOf returns the last that has run on a VM's disk, or nil.
func (w *world) guestOf(v *model.VM) *guest { return w.truth.lastGuest[v.Disk] }

// claimOfMove takes the VM as it was before the request.
func (w *world) claimOfMove(v *model.VM, to id.Host, live, discards bool) claim {
	c := claim{vm: v.ID, on: to}
	if to == v.Host {
		return c
	}
	c.off, c.runs = v.Host, !discards && !v.Stopped && v.Reported == vm.Running
	if g := w.guestOf(v); live && c.runs && g.isUp() {
		c.life = g.life
	}
	return c
}

func (w *world) claimOfEdit(v *model.VM, e change.Edit) claim {
	if move := e.MoveVM; move != nil {
		return w.claimOfMove(v, move.Host, move.Live, move.LoseDisk)
	}
	return claim{vm: v.ID, stopped: e.StopVM != nil, runs: e.RebootVM != nil || e.StartVM != nil}
}

func (w *world) dropClaims(on id.VM) {
	for _, o := range w.operations {
		o.claims = slices.DeleteFunc(o.claims, func(c claim) bool { return c.vm == on })
	}
}

func (w *world) follow(o *operation) {
	for _, c := range o.claims {
		w.dropClaims(c.vm)
	}
	w.operations = append(w.operations, o)
	w.judgeOperations()
}

// judgeOperations answers each as the API would, and checks the successes.
func (w *world) judgeOperations() {
	w.operations = slices.DeleteFunc(w.operations, func(o *operation) bool {
		progress := w.log.Operation(id.Fleet, o.version)
		switch {
		case len(progress.Open) > 0:
			return false
		case progress.Failure != nil:
			w.saw("failed: "+o.what, o.version, progress.Failure.Why)
		case len(w.log.RollingOut(o.version)) > 0:
			return false
		default:
			w.saw("done: "+o.what, o.version)
			w.checkSuccess(o)
		}
		return true
	})
}

func (w *world) checkSuccess(o *operation) {
	for _, c := range o.claims {
		if v := w.log.FindVM(c.vm); v != nil {
			w.checkClaim(o, c, v)
		}
	}
	h := o.empties
	if h == nil {
		return
	}
	h.emptied = true
	if left := w.log.HostVMs(h.id, "", 1).Items; len(left) > 0 {
		w.fail(TrueSuccess, "%s is said to be empty, and has %s", h.name, left[0].Name)
	}
	for _, g := range h.sortedGuests() {
		if g.isUp() {
			h.checkNotEmptied(g)
		}
	}
}

// checkNotEmptied is for a guest that runs on a host. Nothing waits for one whose disk someone has asked to have deleted, unless it is reported.
func (h *host) checkNotEmptied(g *guest) {
	d := h.w.log.Disk(g.disk.Disk)
	reported := d != nil && d.State == vm.DiskKept && d.Signs.Has(vm.Occupied)
	if h.emptied && !g.life.rolledBack && (reported || !h.w.truth.erasable[g.disk.Disk]) {
		h.w.fail(TrueSuccess, "%s is said to be empty, and runs %s on %+v", h.name, g.name, d)
	}
}

// checkClaim allows for a fault that has struck a guest since its host last spoke.
func (w *world) checkClaim(o *operation, c claim, v *model.VM) {
	var untrue string
	// The log finds another host for a VM that has no data yet, if its own is lost or has no room.
	placedAnew := v.Placed > o.version && !w.truth.copies[v.Disk]
	switch g := w.guestOf(v); {
	case !placedAnew && (c.on != 0 && v.Host != c.on || v.Host == c.off):
		untrue = "is on " + w.host(v.Host).name
	case c.made && w.log.Disk(v.Disk).State != vm.DiskReady && w.guestOf(v) == nil:
		untrue = "has no disk"
	case c.stopped && (g.isUp() || w.truth.lastGuest[v.NextDisk].isUp()):
		untrue = "runs"
	case c.runs && (g == nil || !g.isUp() && !g.life.struck && !w.leftSinceReport(g, v)):
		untrue = "does not run"
	case c.life != nil && c.life != g.life && !c.life.struck:
		untrue = "has been restarted"
	default:
		return
	}
	w.fail(TrueSuccess, "%q has succeeded as version %d, and %s %s", o.what, o.version, v.Name, untrue)
}

// leftSinceReport reports whether a handover has ended a guest that the log has as running. A handover may outlast a restore, but no report may.
func (w *world) leftSinceReport(g *guest, v *model.VM) bool {
	return slices.Contains(g.life.givenUp, g) && v.Reported == vm.Running && v.Heard.At >= w.restoredAt
}

// checkAnswers lets all come to rest while the faults last. No request may then be left waiting without being told why.
func (w *world) checkAnswers() {
	for _, h := range w.hosts {
		if h.off || h.cut {
			w.fence(h)
		}
	}
	w.rest(3 * quietRounds)
	w.checkNothingSleeps()
	for _, o := range w.operations {
		progress := w.log.Operation(id.Fleet, o.version)
		for _, c := range progress.Open {
			if w.log.Expects(o.version, c) {
				w.failToEnd(o, c)
			}
		}
		w.saw("a wait ends with its cause", o.what, o.version, progress.Problem())
	}
}

// checkEnded is for when the faults have ended.
func (w *world) checkEnded() {
	for _, o := range w.operations {
		for _, c := range w.log.Operation(id.Fleet, o.version).Open {
			w.failToEnd(o, c)
		}
		w.fail(Ends, "%q is never enforced as version %d", o.what, o.version)
	}
}

func (w *world) failToEnd(o *operation, c model.Condition) {
	w.fail(Ends, "%q still waits as version %d (%s) for %+v", o.what, o.version, c.Trouble, w.log.FindVM(c.VM))
}
