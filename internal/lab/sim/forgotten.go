package sim

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// filterLife is one life of a machine's filter, as its agents know it. A witness notes its vouches there, so it knows of none before.
type filterLife struct {
	token id.Token
	found record.Time
}

// recordForgottenVouches records a vouch for every host at the last time when most of a panel may have given one that nobody can now report.
// If most are down, that is an outage instead.
func (w *world) recordForgottenVouches(p rollout.Panel) {
	var buffer [rollout.PanelSize]record.Time
	unknownUntil := buffer[:0]
	for _, h := range w.hosts {
		switch {
		case !p.Has(h.id):
		case h.faults > 0 || h.excused != 0:
			unknownUntil = append(unknownUntil, record.Forever)
		default:
			unknownUntil = append(unknownUntil, h.life.found)
		}
	}
	minority := len(unknownUntil) - rollout.Majority(len(p.Seats))
	if minority < 0 {
		return
	}
	slices.Sort(unknownUntil)
	at := unknownUntil[minority]
	if at == record.Forever || w.now.Sub(at) > timing.Lease || slices.Contains(w.forgottenVouches, at) {
		return
	}
	w.forgottenVouches = append(w.forgottenVouches, at)
	for _, h := range w.hosts {
		w.rec.Vouches = append(w.rec.Vouches, record.Vouch{Host: record.Host(h.id), At: at})
	}
}
