package disks

import (
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// NeverFalls holds within one history of the log.
const NeverFalls Promise = "No generation falls"

// generations is what the simulation knows of disks' generations.
type generations struct {
	// highest are those that the log heardBy has given hosts.
	highest map[id.Disk]vm.Generation
	heardBy *state.Live
	// accepted counts the operator's words on each disk that no host has acted on.
	accepted map[id.Disk]int
}

func (w *world) checkGenerations(want *vm.Assignment) {
	g := &w.generations
	if g.heardBy != w.log {
		g.heardBy, g.highest = w.log, map[id.Disk]vm.Generation{}
	}
	for _, disk := range want.Disks {
		if disk.Generation < g.highest[disk.ID] && disk.State != vm.DiskKept { // A record that has ended may come back as a stray's.
			w.fail(NeverFalls, "%s goes from %d to %d", disk.ID, g.highest[disk.ID], disk.Generation)
		}
		g.highest[disk.ID] = disk.Generation
	}
}

// accept makes a copy the disk's newest content, if the operator has asked for that.
func (h *host) accept(disk *vm.DiskSpec, f *folder) {
	w := h.w
	if w.generations.accepted[disk.ID]--; w.generations.accepted[disk.ID] < 0 {
		w.fail(NotOld, "%s accepts a copy of %s unasked", h.name, disk.ID)
	}
	f.Generation, f.CopiedInRun, f.InRun, w.truth.latest[disk.ID] = disk.Generation+1, false, false, f.last
}

// RunWithOldStores has the operator copy a host's store while its guests run or are off, go back and forth between such stores, and accept some old disks.
func RunWithOldStores(seed uint64, trace func(string)) Outcome {
	w := newWorld(seed, trace)
	h := w.hosts[0]
	w.generations.accepted = map[id.Disk]int{}
	for range 3 {
		w.create(w.tenants[0], h.id)
	}
	w.settle()
	aside := []*volume{h.store.copiedInUse()}
	for i := 0; i < steps && w.Violation == ""; i++ {
		w.now = w.now.Add(stepTime)
		switch n, v := w.IntN(100), pick(w, w.vms()); {
		case n < routineShare:
			w.proceed(h, n)
		case n < 92:
			w.edit(v, "stop", change.Edit{StopVM: &model.VMRef{ID: v.ID}})
		case n < 95:
			w.edit(v, "start", change.Edit{StartVM: &model.VMRef{ID: v.ID}})
		case n < 98:
			w.acceptOldDisk(v)
		case n < 99:
			aside = append(aside, h.store.copiedInUse())
		default:
			h.goBackTo(&aside[w.IntN(len(aside))])
		}
	}
	w.settle()
	for _, v := range w.vms() {
		w.acceptOldDisk(v)
		w.edit(v, "start", change.Edit{StartVM: &model.VMRef{ID: v.ID}})
	}
	w.checkRecovery()
	return w.Outcome
}

func (w *world) acceptOldDisk(v *model.VM) {
	if pending := w.log.Disk(v.Disk).Accepted; w.apply(apply.Command{AcceptDisk: v.Disk}).Err == nil && !pending {
		w.saw("asked: accept an old disk", v.Disk)
		w.generations.accepted[v.Disk]++
	}
}

// copiedInUse is copied for a store that guests may be writing to. The real store can tell such a disk's file from its original.
func (v *volume) copiedInUse() *volume {
	twin := v.copied()
	for _, f := range twin.folders {
		f.CopiedInRun = f.InRun
	}
	return twin
}

// goBackTo swaps the stores at a power cut. The log has first heard all generations, which the real host notes beside its store.
func (h *host) goBackTo(other **volume) {
	h.w.rest(quietRounds)
	h.powerOff()
	h.w.saw("the operator goes back to a store", h.name)
	(*other).generation = h.store.generation + 1
	h.store, *other, h.off = *other, h.store, false
	h.w.apply(apply.Command{UpdateHost: &apply.UpdateHost{Host: h.id, AcceptStore: true}})
}
