package usage

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// epochLoop has the leader tell the state of each epoch that has written a sheet, so that no id in the sheets is issued again.
// The state lacks those that a restore of 0.6.0 or earlier has ended, and those of a lost history whose sheets were copied in.
func (k *Keeper) epochLoop(ctx context.Context) {
	epochs := map[rank]id.Epoch{}
	for wait := time.Second; pause.For(ctx, wait) == nil; {
		m := k.latest.Load()
		if _, leads := k.Term(); !leads || m == nil {
			continue
		}
		wait = pollEvery
		sheets, _ := k.list() // It tries again, and copyLoop reports the trouble.
		var unknown []id.Epoch
		for _, s := range sheets {
			if epochs[s.rank] == 0 {
				_ = k.reading([]sheet{s}, func(files []*file) error { epochs[s.rank] = files[0].handover().Epoch; return nil })
			}
			if e := epochs[s.rank]; e != 0 && e != m.scene.Ledger().Epoch() && !slices.Contains(m.scene.FormerEpochs(), e) && !slices.Contains(unknown, e) {
				unknown = append(unknown, e)
			}
		}
		if unknown != nil {
			k.NoteEpochs(ctx, unknown)
		}
	}
}
