package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// reportsPerCommand keeps the start of a whole fleet from making one huge command.
const reportsPerCommand = 2000

// isNews is false once the report's host has left. It repeats its reports wherever it is served next, and those are newer.
func (r *Replica) isNews(report state.VMReport) bool {
	return r.state.ReportChanges(report.Host, report.Status) && r.links.newest(r.state.Ledger().Host(report.Host).Slot()) != nil
}

// reportsDue returns the VM reports to propose now. Each is proposed until the state shows it.
func (r *Replica) reportsDue(now time.Time, fresh []state.VMReport) []state.VMReport {
	s := &r.stepper
	s.reports = append(s.reports, fresh...)
	if s.sent > 0 && now.Sub(s.reportedAt) < proposalLost && r.isNews(s.reports[s.sent-1]) {
		return nil
	}
	if len(s.reports) == 0 {
		return nil
	}
	type key struct {
		id.Host
		id.VM
	}
	seen := make(map[key]bool, len(s.reports))
	var kept []state.VMReport
	for _, report := range slices.Backward(s.reports) {
		if k := (key{report.Host, report.Status.ID}); !seen[k] {
			if seen[k] = true; r.isNews(report) {
				kept = append(kept, report)
			}
		}
	}
	slices.Reverse(kept)
	s.reports, s.sent, s.reportedAt = kept, min(len(kept), reportsPerCommand), now
	return kept[:s.sent]
}
