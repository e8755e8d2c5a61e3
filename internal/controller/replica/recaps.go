package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// A recap is what a host that has joined says of the VMs that it had before. A zone that returns has hundreds of thousands,
// which take the applier seconds, and every read, lease and revocation would wait behind them. So each replica keeps only
// a few in the log at a time. A host whose recap finds no room repeats it.
type recap struct {
	// last stands for all of its reports.
	last       model.VMReport
	reports    int
	proposedAt time.Time
}

// recaps are those that a replica has proposed, and has not yet seen applied.
type recaps []recap

// recapWindow is how many of their reports fill the room. It is some milliseconds of the applier's time.
const recapWindow = 400

func isRecap(s *store.View, r model.VMReport) bool {
	v := s.FindVM(r.Status.ID)
	return v != nil && v.Heard.Session != r.Sent.Session && v.Placed < r.Sent.Session.Joined()
}

// admit reports whether there is room for a recap, and then takes it. One that is not applied within a renewal is taken for lost.
func (open *recaps) admit(now time.Time, s *store.View, reports []model.VMReport) bool {
	*open = slices.DeleteFunc(*open, func(r recap) bool { return now.Sub(r.proposedAt) > timing.Renew || !s.ReportChanges(r.last) })
	used := 0
	for _, r := range *open {
		used += r.reports
	}
	if used >= recapWindow {
		return false
	}
	*open = append(*open, recap{reports[len(reports)-1], len(reports), now})
	return true
}
