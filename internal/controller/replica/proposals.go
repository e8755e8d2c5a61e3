package replica

import (
	"runtime"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// proposals are what hosts have asked to have logged. A host asks again for whatever does not get there.
type proposals struct {
	commands  []apply.Command
	reports   []model.VMReport
	disks     []model.DiskReport
	snapshots []model.SnapshotReport
	recaps    recaps
	// booted counts, since a time, the joins of new filters that other hosts are told of.
	booted int
	since  time.Time
}

const (
	// Every host is told of a join that brings a new route or ends a session, so many of those make work by the square of their number.
	// The replicas together take this many from new filters in a timing.Retry, and fewer while hosts are slow.
	bootsPerRetry = 400
	// reportsPerCommand keeps the start of a whole fleet from making one huge command.
	reportsPerCommand = 2000
)

// consider reads the state alone. boots is how many new filters this replica may take in a timing.Retry.
func (p *proposals) consider(now time.Time, s *store.View, q *request, boots int) {
	h := s.Ledger().Host(q.host)
	if record, _ := s.Host(q.host); h == nil || record.Revoked {
		return
	}
	// A refused join is logged once, so that status can name its cause.
	refused := q.Join != nil && (h.Misplaced == q.Join.Tunnel.Addr || h.Misplaced == q.Join.NAT) && s.Ledger().Misplaces(h, h.Misplaced)
	if q.Join != nil && !refused && q.Join.After == h.Latest && (q.token == h.Token || isUntold(h, q.Join) || p.admitsBoot(now, s.Ledger(), h, boots)) {
		p.commands = append(p.commands, apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{
			Host: h.ID, Token: q.token, After: q.Join.After, Lease: timing.Lease, Tunnel: q.Join.Tunnel, NAT: q.Join.NAT, Witness: q.Addr, KeptFloating: q.Join.KeptFloating,
		}}})
		q.joining = true
	}
	if h.Session(q.Returns, q.token) != nil {
		p.commands = append(p.commands, apply.Command{Rollout: &rollout.Command{Return: &rollout.Return{Host: h.ID, Session: q.Returns, Token: q.token}}})
	}
	if live := h.Live(); live == nil || live.ID != q.Session {
		return
	}
	sent := model.Sent{Session: q.Session, At: q.ID.At}
	note := &model.HostNote{Host: h.ID, Release: q.Release, CutOff: q.CutOff, Kind: q.Kind, Store: q.Store, Exposed: q.Exposed, Sheltered: q.Sheltered, Page: q.Page, Resolvers: q.Resolvers, Faults: q.Faults, Sent: sent}
	note.CertificateEnds = model.DateOf(time.Unix(q.CertificateEnds, 0))
	// Word that the host is cut off moves the VMs that it has not reported.
	if (!q.CutOff || !q.Unreported) && s.NoteChanges(note) {
		p.commands = append(p.commands, apply.Command{Note: note})
	}
}

// considerReport takes what is news in a report. The host repeats a recap that finds no room.
func (p *proposals) considerReport(now time.Time, s *store.View, r *hostReport) {
	runtime.KeepAlive(store.PrefetchVMs(s, r.VMs, func(status *vm.Status) id.VM { return status.ID }))
	var recap []model.VMReport
	for _, status := range r.VMs {
		switch report := r.ofVM(status); {
		case !s.ReportChanges(report):
		case isRecap(s, report):
			recap = append(recap, report)
		default:
			p.reports = append(p.reports, report)
		}
	}
	if len(recap) > 0 && p.recaps.admit(now, s, recap) {
		p.reports = append(p.reports, recap...)
	}
	for _, status := range r.Snapshots {
		if report := r.ofSnapshot(status); s.SnapshotReportChanges(report) {
			p.snapshots = append(p.snapshots, report)
		}
	}
	for _, status := range r.Disks {
		if report := r.ofDisk(status); s.DiskReportChanges(report) {
			p.disks = append(p.disks, report)
		}
	}
}

// isUntold reports whether a join leaves the host's entry in the directory as it is.
func isUntold(h *rollout.Host, j *wire.Join) bool {
	return h.Live() == nil && h.Tunnel == j.Tunnel && (h.NAT == j.NAT || h.NAT == 0 && j.NAT == j.Tunnel.Addr)
}

func (p *proposals) considerResignation(s *store.View, r *rollout.Resignation) {
	if s.Ledger().Vacates(r) {
		p.commands = append(p.commands, apply.Command{Rollout: &rollout.Command{Resignation: r}})
	}
}

func (r *Replica) boots() int {
	return int(bootsPerRetry*timing.Beat/max(r.Trip(), timing.Beat)) / max(1, len(r.orders.Load().Live))
}

func (p *proposals) admitsBoot(now time.Time, ledger *rollout.Ledger, h *rollout.Host, boots int) bool {
	if now.Sub(p.since) >= timing.Retry {
		p.since, p.booted = now, 0
	}
	p.booted++
	// No fenced lease is lost without the witnesses.
	return p.booted <= boots || ledger.Seated(h.ID)
}

func (p *proposals) take() []apply.Command {
	// Reports go first, so that no VM which runs is moved off a host that is cut off.
	var commands []apply.Command
	for reports := range slices.Chunk(p.disks, reportsPerCommand) {
		commands = append(commands, apply.Command{DiskReports: reports})
	}
	for reports := range slices.Chunk(p.reports, reportsPerCommand) {
		commands = append(commands, apply.Command{Reports: reports})
	}
	for reports := range slices.Chunk(p.snapshots, reportsPerCommand) {
		commands = append(commands, apply.Command{SnapshotReports: reports})
	}
	commands = append(commands, p.commands...)
	p.commands, p.reports, p.disks, p.snapshots = nil, nil, nil, nil
	return commands
}
