package disks

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

const aimedMoves = 12

// RunWithMishaps is Run with more kinds of fault. It first aims them at single moves, since under the full load few reach their later stages.
func RunWithMishaps(seed uint64, trace func(string)) Outcome {
	w := newWorld(seed, trace)
	for i := 0; i < aimedMoves && w.Violation == ""; i++ {
		n := int(seed)*aimedMoves + i // Each pair has its turn.
		w.playAimedMove(aim{aimedMishaps[n%len(aimedMishaps)], moveStages[n/len(aimedMishaps)%len(moveStages)]})
	}
	w.mishaps, w.calm = mishaps, min(w.calm, 2)
	w.play()
	w.checkAnswers()
	w.checkRecovery()
	return w.Outcome
}

// moveStages are the steps of a move in the log, and then those between the two hosts of a handover.
var moveStages = []string{"preparing", "stopping", "copying", "binding", "mirroring", "recalling", "switched", "connected", "paused", "synced", "given up", "told"}

var aimedMishaps = append(slices.Clone(mishaps),
	mishap{"a controller is salvaged", func(h *host, _ id.VM) {
		h.w.backups = [][]byte{h.w.snapshot()}
		h.w.restore()
	}},
	mishap{"a backup from before the move is restored", func(h *host, _ id.VM) { h.w.restore() }},
)

// An aim is a mishap that waits for a stage of a move.
type aim struct {
	mishap
	stage string
}

// stagesOf gives those that a VM's move from a host is at.
func stagesOf(v *model.VM, from *host) (stages []string) {
	if v.Host != from.id {
		stages = append(stages, "switched")
	} else if v.Transfer.Step != 0 {
		stages = append(stages, model.Transfer{Step: v.Transfer.Step}.String())
	}
	for _, h := range from.w.hosts {
		for _, j := range h.busy {
			if j.handover != nil && j.VM == v.ID {
				stages = append(stages, moveStages[slices.Index(moveStages, "connected")+int(j.handover.stage)])
			}
		}
	}
	return stages
}

// playAimedMove moves a guest, alone or by a drain, through one or two mishaps of either host. Those stay until all is at rest.
func (w *world) playAimedMove(first aim) {
	w.create(pick(w, w.tenants), 0)
	w.settle()
	v := pick(w, slices.DeleteFunc(w.vms(), func(v *model.VM) bool { return v.Reported != vm.Running }))
	if v == nil {
		return
	}
	w.backups = [][]byte{w.snapshot()}
	w.guestOf(v).life.deaf = w.IntN(4) == 0
	aims, from := []aim{first}, w.host(v.Host)
	if w.IntN(2) == 0 {
		aims = append(aims, aim{pick(w, aimedMishaps), pick(w, moveStages)})
	}
	switch {
	case first.stage == "stopping" || first.stage == "copying" || w.IntN(8) == 0:
		w.edit(v, "move", change.Edit{MoveVM: &change.MoveVM{VM: model.VMRef{ID: v.ID}}})
	case w.IntN(2) == 0:
		w.maintain(from)
	default:
		w.edit(v, "move", change.Edit{MoveVM: &change.MoveVM{VM: model.VMRef{ID: v.ID}, Live: true}})
	}
	if v = w.log.FindVM(v.ID); v.Transfer.To != 0 {
		w.followMove(v, aims)
	}
	w.checkAnswers()
	if w.IntN(4) == 0 {
		w.maintain(pick(w, w.hosts))
		w.checkAnswers()
	}
	w.checkForce()
	if vms := w.vms(); len(vms) > 2 { // Any two hosts must have room for all.
		w.delete(pick(w, vms))
	}
	w.deleteKeptDisk()
}

func (w *world) followMove(v *model.VM, aims []aim) {
	ends := []*host{w.host(v.Host), w.host(v.Transfer.To)}
	w.aiming = true
	defer func() { w.aiming = false }()
	for left := steps; left > 0 && w.Violation == ""; left-- {
		v = w.log.FindVM(v.ID)
		stages := stagesOf(v, ends[0])
		switch i := slices.IndexFunc(aims, func(a aim) bool { return slices.Contains(stages, a.stage) }); {
		case i >= 0:
			h := pick(w, ends)
			w.saw(aims[i].name+": "+aims[i].stage, h.name, v.ID)
			aims[i].strike(h, v.ID)
			aims, w.aiming = slices.Delete(aims, i, i+1), w.aiming && i > 0
		case len(aims) > 0 && aims[0].stage == "recalling" && v.Transfer.Step == model.TransferMirroring && w.IntN(40) == 0:
			w.edit(v, "interrupt", change.Edit{MoveVM: &change.MoveVM{VM: model.VMRef{ID: v.ID}, Host: v.Host}})
		case v.NextDisk == 0:
			left = min(left, steps/10)
			fallthrough
		default:
			w.now = w.now.Add(stepTime)
			w.proceed(pick(w, w.hosts), w.IntN(routineShare))
		}
	}
}

// checkForce wants a forced stop to end any guest that ignores its button, whatever is wrong with its host's store.
func (w *world) checkForce() {
	for _, h := range w.hosts {
		for _, g := range h.sortedGuests() {
			if !g.ignoresButton() || w.IntN(2) == 0 {
				continue
			}
			switch d, v := w.log.Disk(g.disk.Disk), w.log.FindVM(g.ID); {
			case d != nil && d.State == vm.DiskStaged && (w.host(v.Host).off || w.host(v.Host).cut): // Only its dead source could tell the log that it is here.
				continue
			case v != nil && v.Host == h.id:
				w.edit(v, "force a guest off", change.Edit{StopVM: &model.VMRef{ID: v.ID}, Force: true})
			default:
				w.saw("asked: cut the power on a kept disk", g.disk.Disk)
				w.apply(apply.Command{CutPowerOnDisk: g.disk.Disk})
			}
			if w.rest(quietRounds); g.isUp() {
				w.fail(Ends, "%s still runs %s, which is forced off", h.name, g.name)
			}
		}
	}
}
