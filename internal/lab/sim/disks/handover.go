package disks

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A handover is the connection between one HandOver and one Receive. Each end takes its steps only while its own action lasts,
// so a kill or a cancellation can fall between any two.
type handover struct {
	from, to *host
	guest    *guest
	original *folder
	stage    stage
	// disturbed is the last stage that has had its chance of a fault.
	disturbed stage
}

type stage uint8

const (
	connected stage = iota // the target has a QEMU that waits
	paused                 // the source's guest stands still
	synced                 // the target has committed its disk
	givenUp                // the source has stored that
	told                   // and has said so
)

// send takes the source's next step, and reports whether its action has ended.
func (h *host) send(j *job) (done bool) {
	x := j.handover
	switch {
	case x == nil:
	case x.stage < givenUp && (x.guest.disk == nil || x.stage < synced && !x.to.takesPart(x)):
		return true
	case x.stage == connected:
		x.stage, x.guest.pausedFor = paused, x
	case x.stage == synced:
		h.w.saw("a guest is given up", h.name, j.VM)
		x.stage, x.original.Verdict = givenUp, j.want.Disk(j.Disk).Departure.Verdict()
		h.w.truth.handedTo[j.For] = true
		x.guest.life.givenUp = append(x.guest.life.givenUp, x.guest)
		h.end(j.VM)
	case x.stage == givenUp:
		x.stage = told
		return true
	}
	return false
}

func (h *host) takesPart(x *handover) bool {
	return slices.ContainsFunc(h.busy, func(j job) bool { return j.handover == x })
}

// runs is false while the guest stands still. A source resumes it as soon as its action has ended, or its agent has restarted.
func (g *guest) runs() bool {
	return g.disk != nil && !g.Signs.Has(vm.Arriving) && (g.pausedFor == nil || !g.pausedFor.from.takesPart(g.pausedFor))
}

// receive is send for the target.
func (h *host) receive(j *job) (done bool, _ *reconcile.Failure) {
	broken := &reconcile.Failure{Phase: vm.Failed, Reason: "the source does not answer"}
	x, disk := j.handover, j.want.Disk(j.Disk)
	f := h.volume().folders[j.Disk]
	switch {
	case x == nil:
		j.tries++
		return f == nil || !h.connect(j, disk, f) && j.tries > 8, broken
	case x.stage == told:
		h.resume(h.guests[j.VM])
		if h.w.IntN(4) > 0 && !h.readOnly { // Otherwise the note fails.
			f.Verdict = vm.Verdict{On: f.Disk, Left: true}
		}
		return true, nil
	case !x.from.takesPart(x):
		return true, broken
	case x.stage == paused:
		h.w.copyDisk(x.original, f)
		x.stage, h.guests[j.VM].panicked = synced, x.guest.panicked
	}
	return false, nil
}

func (h *host) connect(j *job, disk *vm.DiskSpec, f *folder) bool {
	from := h.w.host(disk.Source.Host)
	i := slices.IndexFunc(from.busy, func(j job) bool { return j.Task == reconcile.HandOver && j.For == disk.ID && j.handover == nil })
	if i < 0 || !from.guests[disk.VM].isUp() {
		return false
	}
	leaving := from.guests[disk.VM]
	j.handover = &handover{from: from, to: h, guest: leaving, original: leaving.disk}
	from.busy[i].handover = j.handover
	status := leaving.Status
	status.Signs, status.Instance.Serial = vm.Arriving, uint64(disk.ID)
	f.Attached, h.guests[disk.VM] = true, &guest{Status: status, name: leaving.name, epoch: leaving.epoch, disk: f, life: leaving.life}
	return true
}

func (h *host) resume(g *guest) {
	h.w.saw("a guest goes on at its target", h.name, g.ID)
	h.w.checkBoot(h, &vm.Spec{Name: g.name, Tenant: g.Instance.Tenant}, g.epoch, g.disk)
	if h.letRun(g); g.panicked {
		h.w.saw("a guest arrives that has panicked", h.name, g.ID)
		h.watch()
	}
}

// declareOff is for a host that is in fact off.
func (w *world) declareOff(h *host) {
	h.powerOff()
	w.fence(h)
	if h.mustBeHeard() {
		return
	}
	for _, v := range w.vms() {
		if v.Transfer.Step >= model.TransferMirroring && (v.Host == h.id || v.Transfer.To == h.id) {
			w.saw("a host is declared off in a handover", h.name, v.ID)
			if v.Transfer.To == h.id { // The manual says that the VM then goes on with the source's disk.
				w.truth.chosen[v.Disk] = w.truth.tick()
			}
			if _, synced := w.truth.latest[v.NextDisk]; synced && v.Host == h.id {
				w.truth.leftBehind[v.NextDisk] = w.truth.latest[v.Disk]
			}
		}
	}
	w.apply(apply.Command{DeclareHostOff: &apply.HostCommand{Host: h.id}})
}

// disturbHandover aims a fault at the few steps in which a guest stands still.
func (w *world) disturbHandover(x *handover) {
	if x.stage == x.disturbed || w.aiming {
		return
	}
	x.disturbed = x.stage
	switch h := pick(w, []*host{x.from, x.to}); w.IntN(20) {
	case 0, 1:
		h.agent = agent{}
	case 2:
		h.powerOff()
	case 3:
		w.declareOff(h)
	case 4:
		w.fence(h)
	case 5:
		if v := w.log.FindVM(x.guest.ID); v != nil {
			ref := &model.VMRef{ID: v.ID}
			w.edit(v, "interrupt", pick(w, []change.Edit{{StopVM: ref}, {RebootVM: ref}, {MoveVM: &change.MoveVM{VM: *ref, Host: v.Host}}}))
		}
	case 6:
		if x.stage == synced {
			w.loseResumedSource(x.from)
		}
	case 7:
		w.saw("a controller is salvaged in a handover")
		w.backups = [][]byte{w.snapshot()}
		w.restore()
	}
}

// loseResumedSource has a source resume its guest, whose disk the target has committed, and die before the log hears of that.
func (w *world) loseResumedSource(h *host) {
	h.agent = agent{}
	h.guestsWrite()
	w.declareOff(h)
}

// playHandover moves a running guest live, with few faults but those that are aimed at it. Under the full load, few moves get that far.
func (w *world) playHandover() {
	if w.Violation != "" {
		return
	}
	w.settle()
	if v := pick(w, slices.DeleteFunc(w.vms(), func(v *model.VM) bool { return v.Reported != vm.Running })); v != nil {
		w.edit(v, "move", change.Edit{MoveVM: &change.MoveVM{VM: model.VMRef{ID: v.ID}, Live: true}})
	}
	w.calm = 20
	for i := 0; i < steps/2 && w.Violation == ""; i++ {
		w.step()
	}
}
