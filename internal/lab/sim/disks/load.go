package disks

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// request is one of a tenant or of the operator. Many are refused.
func (w *world) request() {
	v, h := pick(w, w.vms()), pick(w, w.hosts)
	if v == nil || w.IntN(5) == 0 {
		w.create(pick(w, w.tenants), 0)
		return
	}
	ref := &model.VMRef{ID: v.ID}
	if v.DiskLost && w.IntN(2) == 0 {
		w.reset(v)
		w.edit(v, "start", change.Edit{StartVM: ref})
		return
	}
	switch w.IntN(15) {
	case 10, 11, 12:
		how := w.IntN(4)
		w.edit(v, "move", change.Edit{MoveVM: &change.MoveVM{VM: *ref, Host: h.id, Force: how == 0, Live: how > 1}})
	case 13:
		w.drain(h, false)
	case 14:
		if w.log.Disk(v.Disk).Signs.Has(vm.LeftBehind) {
			w.settleHold(v)
		}
	case 0:
		w.edit(v, "stop", change.Edit{StopVM: ref})
	case 1, 2:
		w.edit(v, "start", change.Edit{StartVM: ref})
	case 3:
		w.edit(v, "reboot", change.Edit{RebootVM: ref})
	case 4:
		w.edit(v, "grow", change.Edit{UpdateVM: &change.UpdateVM{VM: *ref, DiskMiB: max(v.DiskMiB, imageMiB) + 10}})
	case 5:
		w.delete(v)
	case 6:
		w.reset(v)
	case 7:
		w.discard(v, h.id)
	case 8:
		w.drain(h, true)
	case 9:
		w.deleteKeptDisk()
	}
}

func (w *world) deleteKeptDisk() {
	kept := w.log.Disks(0, "", 1000, func(d *model.Disk) bool { return d.State == vm.DiskKept }).Items
	if d := pick(w, kept); d != nil {
		w.deleteDisk(d)
	}
}

func (w *world) deleteDisk(d *model.Disk) {
	if w.apply(apply.Command{DeleteDisk: &apply.DeleteDisk{Disk: d.ID}}).Err == nil {
		w.saw("asked: delete a kept disk", d.ID)
		w.truth.erasable[d.ID] = true
	}
}

func (w *world) create(t id.Tenant, on id.Host) {
	w.created++
	name := fmt.Sprint("guest-", w.created)
	create := &change.CreateVM{Name: name, Image: "image", DiskMiB: pick(w, []int{0, imageMiB, 2 * imageMiB}), Host: on}
	what, edits := "create", []change.Edit{{CreateVM: create}}
	if w.created%5 == 0 && on == 0 {
		what, edits = "create stopped", append(edits, change.Edit{StopVM: &model.VMRef{Name: name}})
	}
	if w.edit(&model.VM{Tenant: t, Name: name}, what, edits...) {
		w.truth.blankAsked[name] = []id.Epoch{w.epoch}
	}
}

func (w *world) edit(v *model.VM, what string, edits ...change.Edit) (accepted bool) {
	result := w.apply(apply.Command{Change: &change.Change{Tenant: v.Tenant, Edits: edits}})
	if result.Err != nil {
		return false
	}
	w.saw("asked: "+what, result.Version, v.Name, v.ID, v.Disk)
	c := w.claimOfEdit(v, edits[0])
	if edits[0].CreateVM != nil {
		c = claim{vm: result.VMs[0], made: true}
	}
	w.follow(&operation{what: what, version: result.Version, claims: []claim{c}})
	return true
}

func (w *world) delete(v *model.VM) {
	if w.edit(v, "delete", change.Edit{DeleteVM: &model.VMRef{ID: v.ID}}) {
		w.noteDeleted(v)
	}
}

func (w *world) noteDeleted(v *model.VM) {
	for _, disk := range w.truth.replaced[v.Name] {
		w.truth.erasable[disk] = true
	}
	for _, disk := range disksInUse(v) {
		w.truth.erasable[disk], w.truth.abandoned[disk] = true, w.epoch
	}
}

func (w *world) reset(v *model.VM) {
	if w.edit(v, "reset", change.Edit{ResetDisk: &model.VMRef{ID: v.ID}}) {
		w.truth.blankAsked[v.Name] = append(w.truth.blankAsked[v.Name], w.epoch)
		w.giveUp(v)
	}
}

func (w *world) discard(v *model.VM, to id.Host) {
	if to != v.Host && w.edit(v, "discard", change.Edit{MoveVM: &change.MoveVM{VM: model.VMRef{ID: v.ID}, Host: to, LoseDisk: true}}) {
		w.giveUp(v)
	}
}

func (w *world) drain(h *host, discard bool) {
	vms := w.log.HostVMs(h.id, "", 1000).Items
	if !w.empty(&operation{what: "drain"}, &apply.DrainHost{Host: h.id, LoseDisks: discard, Live: w.IntN(2) == 0}) {
		return
	}
	for _, v := range vms {
		if discard {
			w.giveUp(v)
		}
	}
	w.uncordon(h)
}

// maintain leaves the host cordoned.
func (w *world) maintain(h *host) {
	w.empty(&operation{what: "maintenance", empties: h}, &apply.DrainHost{Host: h.id, Live: true, Maintenance: true})
}

func (w *world) empty(o *operation, drain *apply.DrainHost) (accepted bool) {
	for _, v := range w.log.HostVMs(drain.Host, "", 1000).Items {
		o.claims = append(o.claims, w.claimOfMove(v, 0, drain.Live, drain.LoseDisks))
	}
	result := w.apply(apply.Command{DrainHost: drain})
	if result.Err != nil {
		return false
	}
	o.version = result.Version
	w.saw("asked: "+o.what, o.version, w.host(drain.Host).name)
	w.follow(o)
	return true
}

func (w *world) uncordon(h *host) {
	if record, _ := w.log.Host(h.id); record.Cordoned {
		w.apply(apply.Command{CordonHost: &apply.CordonHost{Host: h.id}})
	}
	h.emptied = false
	for _, o := range w.operations {
		if o.empties == h {
			o.empties = nil
		}
	}
}

// giveUp notes that a VM's owner or the operator has asked for it to go on without its data. A host that is dead must keep that.
func (w *world) giveUp(v *model.VM) {
	for _, disk := range disksInUse(v) {
		w.truth.abandoned[disk] = w.epoch
	}
	if w.log.Ledger().Live(v.Host) {
		w.truth.erasable[v.Disk] = true
	} else {
		w.saw("a disk is given up on a dead host")
	}
}

// disksInUse are those on which a VM's guest may be running.
func disksInUse(v *model.VM) []id.Disk {
	if v.Transfer.Step >= model.TransferMirroring {
		return []id.Disk{v.Disk, v.NextDisk}
	}
	return []id.Disk{v.Disk}
}
