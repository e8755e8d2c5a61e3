package disks

import (
	"maps"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// switchTruth is when each disk was its VM's. Times count events, and no restore turns them back.
type switchTruth struct {
	clock int
	// chosen is when someone last asked for a VM to go on with each disk as it is. A move's copy has that of its original, or the original's last boot.
	chosen map[id.Disk]int
	// booted is when each disk last booted as its VM's, and vmOf names that VM.
	booted map[id.Disk]int
	vmOf   map[id.Disk]string
	// named is when the log first had each disk as its VM's.
	named map[id.Disk]int
	// replaced are the disks that imports have replaced, which are kept until their VM is deleted.
	replaced map[string][]id.Disk
}

func newSwitchTruth() switchTruth {
	return switchTruth{chosen: map[id.Disk]int{}, booted: map[id.Disk]int{}, vmOf: map[id.Disk]string{}, named: map[id.Disk]int{}, replaced: map[string][]id.Disk{}}
}

func (t *switchTruth) tick() int {
	t.clock++
	return t.clock
}

// followSwitches comes after each command. A disk that is no move's copy is new only because someone has asked for it.
func (w *world) followSwitches() {
	t := &w.truth
	for _, h := range w.hosts {
		if record, _ := w.log.Host(h.id); !record.Live || h.notesStuck {
			h.unableAt = t.tick()
		}
		if w.log.Ledger().Host(h.id).Off || h.notesStuck {
			h.excusedAt = t.tick()
		}
	}
	for _, v := range w.vms() {
		if t.named[v.Disk] == 0 {
			t.named[v.Disk] = t.tick()
		}
		for _, disk := range []id.Disk{v.Disk, v.NextDisk} {
			if disk != 0 && t.chosen[disk] == 0 && (disk == v.Disk || v.Transfer.To == 0) {
				t.chosen[disk] = t.tick()
			}
		}
	}
}

// followCopy gives a move's copy the standing of its original.
func (t *switchTruth) followCopy(original, copied id.Disk) {
	if t.chosen[copied] == 0 {
		t.chosen[copied] = max(t.chosen[original], t.booted[original])
	}
}

// checkSuccession wants no disk to boot while what its VM has since written to another is there to be found.
func (w *world) checkSuccession(h *host, name string, f *folder) {
	t := &w.truth
	for _, later := range slices.Sorted(maps.Keys(t.booted)) {
		if t.vmOf[later] != name || t.booted[later] <= max(t.chosen[f.Disk], t.booted[f.Disk]) || f.holds(t.latest[later]) || t.mayErase(t.latest[later]) {
			continue
		}
		for _, other := range w.hosts {
			for _, found := range other.realFolders() {
				if found.holds(t.latest[later]) && !t.erasable[found.Disk] && (found.Disk == later || t.named[found.Disk] != 0) {
					w.fail(NotOld, "%s boots %s on %s, though %s has the later writes of %s in %s", h.name, name, f.Disk, other.name, later, found.Disk)
				}
			}
		}
	}
	t.booted[f.Disk], t.vmOf[f.Disk] = t.tick(), name
	h.soleWitness = h.soleWitness || w.isSoleWitness(h, t.named[f.Disk])
}

// isSoleWitness reports whether no other host could have noted a switch that was made at some time, and none had to be waited for.
func (w *world) isSoleWitness(h *host, since int) bool {
	others := slices.DeleteFunc(slices.Clone(w.hosts), func(other *host) bool { return other == h })
	return slices.ContainsFunc(others, (*host).owesCensus) ||
		!slices.ContainsFunc(others, func(other *host) bool { return other.unableAt < since }) &&
			slices.ContainsFunc(others, func(other *host) bool { return other.excusedAt >= since })
}

func (h *host) owesCensus() bool {
	record, _ := h.w.log.Host(h.id)
	return record.Store.Census != 0
}

// mustBeHeard is the assumption of docs/guarantees.md: a restore hears at least one host that noted a VM's last switch.
func (h *host) mustBeHeard() bool { return h.soleWitness && h.owesCensus() }

func (h *host) realFolders() []*folder { return append(h.store.sorted(), h.displaced...) }

// writeNotes leaves the former map as it is, since surveys share that.
func (h *host) writeNotes(news []vm.Note) {
	notes := vm.Notes{}
	maps.Copy(notes, h.notes)
	for _, n := range news {
		if !notes.Has(n) {
			notes[n.Disk] = n
		}
	}
	h.notes = notes
}

// checkHolds is for when every host has reported. A VM may then be held only for a disk that is there, and that it has been switched or handed to.
func (w *world) checkHolds() {
	for _, v := range w.vms() {
		if d := w.log.Disk(v.Disk); d.Signs.Has(vm.LeftBehind) && w.laterDiskOf(v) == nil {
			w.fail(NotHeldInVain, "%s is held on %s: %s", v.Name, d.ID, d.Fault)
		} else if d.Signs.Has(vm.LeftBehind) && w.guestOf(v).isUp() {
			w.fail(NotOld, "%s runs on %s: %s", v.Name, d.ID, d.Fault)
		}
	}
}

// laterDiskOf returns the kept disk that a VM's problem names, if its host has that, and the VM did go on with it.
func (w *world) laterDiskOf(v *model.VM) *model.Disk {
	for _, kept := range w.log.KeptOf(v.Tenant, v.ID) {
		f := w.host(kept.Host).store.folders[kept.ID]
		if f != nil && !f.Blank && (w.truth.named[kept.ID] != 0 || w.truth.handedTo[kept.ID]) && strings.Contains(w.log.Disk(v.Disk).Fault, kept.ID.String()) {
			return kept
		}
	}
	return nil
}

// settleHold does one of the things that a held VM's problem advises.
func (w *world) settleHold(v *model.VM) {
	switch later := w.laterDiskOf(v); {
	case later == nil:
		if w.apply(apply.Command{AcceptDisk: v.Disk}).Err == nil {
			w.saw("asked: accept a disk", v.Name, v.Disk)
			w.truth.chosen[v.Disk] = w.truth.tick()
		}
	case w.IntN(2) == 0:
		w.deleteDisk(later)
	case w.edit(v, "import a later disk", change.Edit{ImportDisk: &change.ImportDisk{VM: model.VMRef{ID: v.ID}, Kept: later.ID}}):
		w.truth.replaced[v.Name] = append(w.truth.replaced[v.Name], v.Disk)
	}
}

// playForgottenSwitches gives a VM other disks while its first host may be away, and then restores a backup from before, perhaps without some hosts.
// Under the full load, few old disks last until a restore.
func (w *world) playForgottenSwitches() {
	if w.Violation != "" {
		return
	}
	w.create(pick(w, w.tenants), 0)
	w.settle()
	for _, h := range w.hosts {
		h.soleWitness = false
		for _, d := range w.log.Disks(h.id, "", 1000, func(d *model.Disk) bool { return d.State == vm.DiskKept }).Items {
			w.deleteDisk(d)
		}
	}
	w.rest(quietRounds)
	v := pick(w, slices.DeleteFunc(w.vms(), func(v *model.VM) bool { return v.Reported != vm.Running }))
	if v == nil {
		return
	}
	w.backups = [][]byte{w.snapshot()}
	for range 1 + w.IntN(3) {
		w.switchOnce(w.log.FindVM(v.ID))
	}
	for range 1 + w.IntN(2) {
		w.restore()
		for _, h := range w.hosts {
			if h.mend(); w.IntN(3) == 0 {
				w.declareOff(h)
			} else if w.IntN(2) == 0 {
				h.powerOff()
				h.mend()
			}
		}
		w.rest(quietRounds)
		if held := w.log.FindVM(v.ID); w.log.Disk(held.Disk).Signs.Has(vm.LeftBehind) {
			w.saw("a restore holds a VM", v.Name, w.log.Disk(held.Disk).Fault)
			if w.IntN(2) == 0 {
				w.settleHold(held)
				w.rest(quietRounds)
			}
		}
	}
	w.settle()
	w.checkHolds()
	if vms := w.vms(); len(vms) > 2 {
		w.delete(pick(w, vms))
	}
}

// switchOnce strikes a host, and has the VM moved, or discarded and reset. It may end at any step of that.
func (w *world) switchOnce(v *model.VM) {
	ref, from := model.VMRef{ID: v.ID}, w.host(v.Host)
	switch h := pick(w, []*host{from, from, pick(w, w.hosts)}); w.IntN(6) {
	case 0:
		h.powerOff()
		w.fence(h)
	case 1:
		h.cut = true
		w.fence(h)
	case 2:
		h.readOnly, h.notesStuck = true, w.IntN(2) == 0
	case 3:
		h.mend()
	}
	if !w.edit(v, "move", change.Edit{MoveVM: &change.MoveVM{VM: ref, Force: from.readOnly, Live: !from.readOnly && w.IntN(2) == 0}}) {
		w.discard(v, 0)
		w.rest(4)
		w.reset(w.log.FindVM(v.ID))
		w.edit(v, "start", change.Edit{StartVM: &ref})
	}
	for range 1 + w.IntN(2*quietRounds) {
		w.rest(1)
		if w.IntN(2*quietRounds) == 0 {
			w.backups = append(w.backups, w.snapshot())
		}
	}
}
