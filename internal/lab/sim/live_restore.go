package sim

import (
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// noteOpenHandovers comes just before a restore, which makes the log forget them.
func (w *world) noteOpenHandovers() {
	for _, t := range w.tenants {
		for _, v := range w.vmsOf(t.id) {
			if v.Transfer.Step >= state.TransferMirroring {
				w.live.forgotten = append(w.live.forgotten, *v)
			}
		}
	}
}

// acceptGivenUpDisks is the operator's part after a restore: a disk whose guest has left by a forgotten handover boots only at their word.
// No other VM gets any help.
func (w *world) acceptGivenUpDisks() {
	if w.live == nil {
		return
	}
	for _, v := range w.live.forgotten {
		if w.live.verdicts[v.Disk] == (vm.Verdict{On: v.NextDisk, Left: true}) {
			w.tracef("the operator accepts the disk on %s, which gave VM %d up", w.hostByID(v.Host).name, v.ID)
			w.submit(state.Command{AcceptDisk: v.Disk}, func(state.Result) {})
		}
	}
}
