package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// hostReport is a host's word on its VMs, disks and snapshots. Nothing changes it, so a lane and Step can share it.
type hostReport struct {
	host id.Host
	wire.Report
}

func (r *hostReport) ofVM(s vm.Status) model.VMReport {
	return model.VMReport{Host: r.host, Status: s, Sent: model.Sent{Session: r.Session, At: int64(r.At)}}
}

func (r *hostReport) ofDisk(s vm.DiskStatus) model.DiskReport {
	return model.DiskReport{Host: r.host, Status: s, Session: r.Session}
}

func (r *hostReport) ofSnapshot(s vm.SnapshotStatus) model.SnapshotReport {
	return model.SnapshotReport{Host: r.host, Status: s}
}

// isShown reports whether none of it would change a state.
func (r *hostReport) isShown(s *store.View) bool {
	return !slices.ContainsFunc(r.VMs, func(v vm.Status) bool { return s.ReportChanges(r.ofVM(v)) }) &&
		!slices.ContainsFunc(r.Disks, func(d vm.DiskStatus) bool { return s.DiskReportChanges(r.ofDisk(d)) }) &&
		!slices.ContainsFunc(r.Snapshots, func(n vm.SnapshotStatus) bool { return s.SnapshotReportChanges(r.ofSnapshot(n)) })
}

// openReports are those that a lane has yet to answer. It gives each to Step once, and looks again whenever the log has taken one of that host's.
type openReports struct {
	byHost map[id.Host][]openReport // oldest first
	// due are the hosts whose reports must be looked at in this turn, and early those that have one which is ahead of the lane's edition.
	due, early []id.Host
	sweptAt    time.Duration
}

type openReport struct {
	*hostReport
	from     route
	came     time.Duration
	proposed bool
}

func (l *Lane) receiveReport(now time.Duration, from route, slot int32, datagram []byte) {
	r := &hostReport{host: wire.HostOf(datagram)}
	body, opened := l.rounds.links[slot].channel.Open(datagram)
	if !opened || wire.Unmarshal(body, &r.Report) != nil { // its requests will be told of a wrong key
		return
	}
	g := &l.reports
	if g.byHost == nil {
		g.byHost = map[id.Host][]openReport{}
	}
	open := g.byHost[r.host]
	g.byHost[r.host] = append(open[max(0, len(open)+1-wire.MaxReports):], openReport{hostReport: r, from: from, came: now})
	g.due = append(g.due, r.host)
}

// follow takes an edition, which may show some of the reports.
func (g *openReports) follow(e *edition) {
	g.due, g.early = append(g.due, g.early...), nil
	for _, host := range e.reporters {
		if g.byHost[host] != nil {
			g.due = append(g.due, host)
		}
	}
}

// answerReports tells the hosts of those that the state shows, and hands Step the new ones that it does not.
func (l *Lane) answerReports(now time.Duration, out *Outbox) {
	g := &l.reports
	slices.Sort(g.due)
	for _, host := range slices.Compact(g.due) {
		var left []openReport
		for _, r := range g.byHost[host] {
			if !l.settleReport(&r, out) {
				left = append(left, r)
			}
		}
		if g.byHost[host] = left; left == nil {
			delete(g.byHost, host)
		}
	}
	g.due = nil
	if now-g.sweptAt < timing.Renew {
		return
	}
	g.sweptAt = now
	for host, open := range g.byHost { // Their hosts have given up on them by now.
		if now-open[len(open)-1].came > timing.Renew {
			delete(g.byHost, host)
		}
	}
}

// settleReport returns false if the report must wait.
func (l *Lane) settleReport(r *openReport, out *Outbox) bool {
	slot, own := l.slots.Of(r.host)
	if !own {
		return true
	}
	if l.edition.version < max(r.VMsAt, r.Session.Joined()) {
		l.reports.early = append(l.reports.early, r.host)
		return false
	}
	k := &l.rounds.links[slot]
	if live := k.host.Live(); live == nil || live.ID != r.Session || live.Token != r.Token {
		return true // The host says it all again in its next session.
	}
	if !r.isShown(l.edition.state) {
		if !r.proposed {
			r.proposed, l.tidings.urgent, l.tidings.reports = true, true, append(l.tidings.reports, r.hostReport)
		}
		return false
	}
	if to, relay, ok := l.wayBack(r.from, r.Addr, k.channel); ok && to.valid() {
		u := out.add(to)
		*u = wire.Update{Token: r.Token, Shown: r.At, Edits: u.Edits[:0]}
		if r.from.relay != 0 {
			out.through(relay, len(out.parcels)-1, 0, nil)
		}
	}
	return true
}
