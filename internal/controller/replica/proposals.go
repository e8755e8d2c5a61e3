package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// proposals are what hosts have asked to have logged. A host asks again for whatever does not get there.
type proposals struct {
	commands  []state.Command
	reports   []state.VMReport
	disks     []state.DiskReport
	snapshots []state.SnapshotReport
	// booted counts the joins of new filters since a time.
	booted int
	since  time.Time
}

const (
	// Every host is told of every join, so a fleet that starts all at once makes work by the square of its size.
	// The replicas together take this many new filters in a timing.Retry, and fewer while hosts are slow.
	bootsPerRetry = 400
	// reportsPerCommand keeps the start of a whole fleet from making one huge command.
	reportsPerCommand = 2000
)

// consider reads the state alone. boots is how many new filters this replica may take in a timing.Retry.
func (p *proposals) consider(now time.Time, s *state.State, q *request, boots int) {
	h := s.Ledger().Host(q.host)
	if record, _ := s.Host(q.host); h == nil || record.Revoked {
		return
	}
	// A refused join is logged once, so that status can name its cause.
	refused := q.Join != nil && (h.Misplaced == q.Join.Tunnel.Addr || h.Misplaced == q.Join.NAT) && s.Ledger().Misplaces(h, h.Misplaced)
	if q.Join != nil && !refused && q.Join.After == h.Latest && (q.token == h.Token || p.admitsBoot(now, s.Ledger(), h, boots)) {
		p.commands = append(p.commands, state.Command{Rollout: &rollout.Command{Join: &rollout.Join{
			Host: h.ID, Token: q.token, After: q.Join.After, Lease: timing.Lease, Tunnel: q.Join.Tunnel, NAT: q.Join.NAT, Witness: q.Addr,
		}}})
		q.joining = true
	}
	if h.Session(q.Returns, q.token) != nil {
		p.commands = append(p.commands, state.Command{Rollout: &rollout.Command{Return: &rollout.Return{Host: h.ID, Session: q.Returns, Token: q.token}}})
	}
	if live := h.Live(); live == nil || live.ID != q.Session {
		return
	}
	sent := state.Sent{Session: q.Session, At: q.ID.At}
	note := &state.HostNote{Host: h.ID, Release: q.Release, CutOff: q.CutOff, Kind: q.Kind, Store: q.Store, Exposed: q.Exposed, Resolvers: q.Resolvers, Faults: q.Faults, Sent: sent}
	note.CertificateEnds = state.TimeOf(time.Unix(q.CertificateEnds, 0))
	if s.NoteChanges(note) {
		p.commands = append(p.commands, state.Command{Note: note})
	}
	q.reported = s.Ledger().Version() >= q.head // a replica that is behind may not know the VMs
	for _, status := range q.Reports {
		if report := (state.VMReport{Host: h.ID, Status: status, Sent: sent}); s.ReportChanges(report) {
			p.reports, q.reported = append(p.reports, report), false
		}
	}
	for _, status := range q.Snapshots {
		if report := (state.SnapshotReport{Host: h.ID, Status: status}); s.SnapshotReportChanges(report) {
			p.snapshots, q.reported = append(p.snapshots, report), false
		}
	}
	for _, status := range q.Disks {
		if report := (state.DiskReport{Host: h.ID, Status: status, Session: q.Session}); s.DiskReportChanges(report) {
			p.disks, q.reported = append(p.disks, report), false
		}
	}
}

func (p *proposals) considerResignation(s *state.State, r *rollout.Resignation) {
	if s.Ledger().Vacates(r) {
		p.commands = append(p.commands, state.Command{Rollout: &rollout.Command{Resignation: r}})
	}
}

func (r *Replica) boots() int {
	return int(bootsPerRetry*timing.Beat/max(r.Trip(), timing.Beat)) / max(1, len(r.orders.Load().live))
}

func (p *proposals) admitsBoot(now time.Time, ledger *rollout.Ledger, h *rollout.Host, boots int) bool {
	if now.Sub(p.since) >= timing.Retry {
		p.since, p.booted = now, 0
	}
	p.booted++
	// No fenced lease is lost without the witnesses.
	return p.booted <= boots || ledger.Panel().Has(h.ID) || ledger.PreviousPanel().Has(h.ID)
}

func (p *proposals) take() []state.Command {
	// Reports go first, so that no VM which runs is moved off a host that is cut off.
	var commands []state.Command
	for reports := range slices.Chunk(p.disks, reportsPerCommand) {
		commands = append(commands, state.Command{DiskReports: reports})
	}
	for reports := range slices.Chunk(p.reports, reportsPerCommand) {
		commands = append(commands, state.Command{Reports: reports})
	}
	for reports := range slices.Chunk(p.snapshots, reportsPerCommand) {
		commands = append(commands, state.Command{SnapshotReports: reports})
	}
	commands = append(commands, p.commands...)
	p.commands, p.reports, p.disks, p.snapshots = nil, nil, nil, nil
	return commands
}
