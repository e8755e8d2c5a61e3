package core

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// reports take the statuses to a replica. Each leaves at once while few are unanswered, so they grow, and come less often, as answers slow.
type reports struct {
	statuses
	open []report
	// failures counts the reports in a row that went unanswered, but only once for those that were open together.
	failures int
	// took is how long the last answer took.
	took time.Duration
	// stamped is the latest time that a status or a report was given.
	stamped int64
	// darkSince is the end of the lease for which reports last had to wait.
	darkSince time.Time
}

// report is one that is unanswered.
type report struct {
	id       wire.ReportID
	statuses []*status
	failures int // when it left
	due      time.Time
}

// stamp never gives the same time twice, since the log orders what a host says by it.
func (r *reports) stamp(now time.Time) int64 {
	r.stamped = max(r.stamped+1, now.UnixNano())
	return r.stamped
}

// unreported reports whether the state may lack the status of a VM.
func (r *reports) unreported() bool {
	ofVM := func(s *status) bool { return !s.settled && s.other == nil }
	return slices.ContainsFunc(r.unsent, ofVM) || slices.ContainsFunc(r.open, func(open report) bool { return slices.ContainsFunc(open.statuses, ofVM) })
}

// mayReport is false while the host is dark, as far as it has noticed.
func (c *Core) mayReport() bool {
	r := &c.reports
	return len(r.unsent) > 0 && len(r.open) < wire.MaxReports && c.served && c.leasedUntil.After(r.darkSince)
}

func (c *Core) tickReports(now time.Time) {
	r := &c.reports
	r.open = slices.DeleteFunc(r.open, func(open report) bool {
		if open.due.After(now) {
			return false
		}
		r.unsent, r.failures = append(r.unsent, open.statuses...), max(r.failures, open.failures+1)
		return true
	})
	if now.After(c.leasedUntil) {
		r.darkSince = c.leasedUntil
	}
	for c.mayReport() {
		if statuses := c.takeUnsent(); len(statuses) > 0 {
			c.sendReport(now, statuses)
		}
	}
}

// takeUnsent returns as many as fit a report. It withholds a VM whose tenant the filter lacks, since "running" must mean that packets pass.
func (c *Core) takeUnsent() (taken []*status) {
	r, room := &c.reports, wire.MaxReport
	for ; len(r.unsent) > 0 && room > 0; r.unsent = r.unsent[1:] {
		switch s := r.unsent[0]; {
		case s.settled:
		case s.Phase == vm.Running && !s.Signs.Has(vm.Isolated) && !c.holdsTenantOf(s):
			r.withheld = append(r.withheld, s)
		default:
			taken, room = append(taken, s), room-s.size()
		}
	}
	if len(r.unsent) == 0 {
		r.unsent = nil
	}
	return taken
}

func (c *Core) holdsTenantOf(s *status) bool {
	spec := c.vms.Spec(s.ID)
	return spec != nil && has(c.held, spec.Tenant)
}

// size is about that of its CBOR.
func (s *status) size() int {
	const overhead = 56
	if o := s.other; o != nil {
		return 2*overhead + len(o.disk.Reason) + len(o.disk.GrowthFault) + len(o.snapshot.Stored.Sum) + len(o.snapshot.Failure)
	}
	return overhead + len(s.Reason)
}

func (c *Core) sendReport(now time.Time, statuses []*status) {
	r := &c.reports
	m := &wire.Report{Token: c.token, Session: c.memo.Session, At: wire.ReportID(r.stamp(now)), VMsAt: c.vms.at, Addr: c.Addr}
	for _, s := range statuses {
		switch {
		case s.other == nil:
			m.VMs = append(m.VMs, s.Status)
		case s.other.disk.ID != 0:
			m.Disks = append(m.Disks, s.other.disk)
		default:
			m.Snapshots = append(m.Snapshots, s.other.snapshot)
		}
	}
	// The answer waits for the log. To ask again sooner would only put a copy behind the first.
	wait := timing.Backoff(max(timing.Retry, 2*r.took), r.failures, timing.Renew)
	r.open = append(r.open, report{m.At, statuses, r.failures, now.Add(wait)})
	// Renewals find a replica and a way that answer, so every other try goes as they last did.
	replica, relay := c.replica, c.route.witness
	if r.failures%2 == 1 {
		replica, relay = c.NthReplica(1+r.failures/2), policy.Endpoint{}
	}
	c.sendSealed(&c.link, replica, relay, m)
}

// shown takes the answer to a report.
func (c *Core) shown(now time.Time, answered wire.ReportID) {
	r := &c.reports
	if took := now.Sub(time.Unix(0, int64(answered))); took < timing.Renew { // also if it was given up, or none would ever be waited for long enough
		r.took = took
	}
	i := slices.IndexFunc(r.open, func(open report) bool { return open.id == answered })
	if i < 0 {
		return
	}
	was := r.storeStatus()
	for _, s := range r.open[i].statuses {
		s.settled = true
	}
	r.open, r.failures = slices.Delete(r.open, i, i+1), 0
	c.followStore(was)
}

// reportAll is for a host that has had a session's first grant. The state forgets which VMs run when a session ends.
func (c *Core) reportAll() {
	r := &c.reports
	r.open, r.unsent, r.withheld, r.failures = nil, nil, nil, 0
	r.doubtAll()
	c.holder.Hurry() // a VM counts as running only once a request has said that its host is leased
}
