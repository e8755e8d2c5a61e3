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
	commands []state.Command
	reports  []state.VMReport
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

func (p *proposals) consider(now time.Time, r *Replica, q *request) {
	h := r.state.Ledger().Host(q.host)
	if channel, _ := r.channel(q.host); channel == nil {
		return
	}
	if q.Join != nil && q.Join.After == h.Latest && (q.token == h.Token || p.admitsBoot(now, r, h)) {
		p.commands = append(p.commands, state.Command{Rollout: &rollout.Command{Join: &rollout.Join{
			Host: h.ID, Token: q.token, After: q.Join.After, Lease: timing.Lease, Tunnel: q.Join.Tunnel, Witness: q.Addr,
		}}})
	}
	if live := h.Live(); live == nil || live.ID != q.Session {
		return
	}
	if note := (&state.HostNote{Host: h.ID, Release: q.Release, CutOff: q.CutOff}); r.state.NoteChanges(note) {
		p.commands = append(p.commands, state.Command{Note: note})
	}
	for _, status := range q.Reports {
		if r.state.ReportChanges(h.ID, status) {
			p.reports = append(p.reports, state.VMReport{Host: h.ID, Status: status})
		}
	}
}

func (p *proposals) admitsBoot(now time.Time, r *Replica, h *rollout.Host) bool {
	if now.Sub(p.since) >= timing.Retry {
		p.since, p.booted = now, 0
	}
	p.booted++
	ledger := r.state.Ledger()
	share := bootsPerRetry * timing.Beat / max(r.rounds.trip, timing.Beat) / time.Duration(max(1, len(r.rounds.live)))
	// No fenced lease is lost without the witnesses.
	return p.booted <= int(share) || ledger.Panel().Has(h.ID) || ledger.PreviousPanel().Has(h.ID)
}

func (p *proposals) take() []state.Command {
	// Reports go first, so that no VM which runs is moved off a host that is cut off.
	var commands []state.Command
	for reports := range slices.Chunk(p.reports, reportsPerCommand) {
		commands = append(commands, state.Command{Reports: reports})
	}
	commands = append(commands, p.commands...)
	p.commands, p.reports = nil, nil
	return commands
}
