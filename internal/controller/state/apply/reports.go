package apply

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/place"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (w *write) report(reports []model.VMReport) {
	var crashed []id.VM
	for _, r := range reports {
		stored := w.FindVM(r.Status.ID)
		if !w.IsNews(r, stored) {
			continue
		}
		v, phase, signs := *stored, r.Status.Phase, r.Status.Signs
		if signs.Has(vm.AwaitsCensus) { // Whatever waits for its start goes on waiting.
			v.Heard, v.LastOff = r.Sent, true
			w.setPhase(v, 0, "", 0)
			continue
		}
		if signs.Has(vm.Isolated) { // So does this, since "running" must mean that packets pass.
			v.Heard, v.LastOff = r.Sent, false
			w.setPhase(v, 0, "", vm.Isolated)
			w.noteRanOn(w.Disk(v.Disk))
			continue
		}
		v.Heard, v.HasRun = r.Sent, v.HasRun || phase == vm.Running || phase == vm.Crashed || phase == vm.Ignored || phase == vm.Paused
		if v.Held != (model.Size{}) && phase != vm.Ignored { // the former guest has ended
			v.Held = model.Size{}
			w.StoreVM(model.Diff[model.VM]{Before: stored, After: new(v)})
		}
		w.setPhase(v, phase, model.Shorten(r.Status.Reason, model.MaxReasonLength), signs)
		if phase == vm.Running || phase == vm.Paused {
			w.noteRanOn(w.Disk(v.Disk))
		}
		if phase == vm.Failed {
			w.noteDamage(w.Disk(v.Disk), signs)
			w.recoverFromEarlier(v.ID)
		}
		if phase == vm.Crashed {
			crashed = append(crashed, v.ID)
		}
	}
	w.stopCrashed(crashed)
}

// reassign tells a host that its assignment has changed, but none of the specs.
func (w *write) reassign(h *store.HostEntry) { w.amend(h, model.Amended{Host: h.ID}) }

// reassignVM tells a host that the spec or the disks of one VM have changed, or what the state shows of them.
func (w *write) reassignVM(h *store.HostEntry, v id.VM) { w.amend(h, model.Amended{Host: h.ID, VM: v}) }

// reassignAll tells a host that any of its specs may have changed.
func (w *write) reassignAll(h *store.HostEntry) { w.amend(h, model.Amended{Host: h.ID, Whole: true}) }

func (w *write) amend(h *store.HostEntry, part model.Amended) {
	w.result.Amended = append(w.result.Amended, part)
	h.Reassigned = w.version
	w.result.Reassigned = append(w.result.Reassigned, h.ID)
}

func (w *write) note(n *model.HostNote) {
	h := w.EditHost(n.Host)
	if h == nil || w.IsOvertaken(h.ID, n.Sent, h.Heard) {
		return
	}
	w.noteAddresses(h, n)
	h.Faults = n.KeptFaults()
	h.Heard, h.CertificateEnds = n.Sent, n.CertificateEnds
	w.UpdateHost(h, func() { h.Release, h.CutOff = model.Shorten(n.Release, model.MaxNameLength), n.CutOff })
	w.noteStore(h, n)
	w.followNotesOfHost(h.ID)
	w.rehome(h)
}

// rehome moves the new VMs that a host has said it cannot start. One that has nowhere else to go waits for it.
func (w *write) rehome(h *store.HostEntry) {
	d, p := w.newDraft(), place.New(w.View)
	for _, v := range w.VMsOn(h) {
		canStart := !h.CutOff && store.SlotOf(&h.Host).Takes(p.Need(v))
		if canStart || w.mayHaveRun(v) || v.Reported != 0 || v.Pinned {
			continue
		}
		if to := p.Choose(v, h.ID); to != 0 {
			d.Move(v, to, false)
		}
	}
	why := "the host could not start the VM"
	if h.CutOff {
		why = "the host was cut off from the controllers before it ran the VM"
	}
	w.commitMoves(d, why)
}
