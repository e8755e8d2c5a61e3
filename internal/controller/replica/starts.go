package replica

import (
	"errors"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

var errBehind = errors.New("this host has applied versions that the controller's log lacks")

// Started is closed once this replica's start is in the log. Only Genesis may be proposed before.
func (r *Replica) Started() <-chan struct{} { return r.started }

// startFirst puts the start, while that is due, in place of all that a step would propose.
// The first start of a new release also raises the log's revision.
func (r *Replica) startFirst(now time.Time, leader Peer, out *Effects) (due bool) {
	if r.edition.started || r.edition.state.Ledger().Epoch() == 0 {
		return false
	}
	out.Lead = nil
	r.refused()
	if leader == 0 || now.Sub(r.stepper.startProposedAt) < timing.Retry {
		return true
	}
	start := apply.Command{Revision: revision.Current, Rollout: &rollout.Command{Start: r.cfg.Salt}}
	r.stepper.startProposedAt, out.Propose = now, []apply.Command{start}
	return true
}

// inHistory reports whether an acknowledgement is known to speak of this log's versions.
// Once this replica has started, a host that is ahead of it has only heard from a quicker one.
func (r *Replica) inHistory(e *edition, host id.Host, a *wire.Ack) bool {
	if a.Start.At > e.version || a.Start.At != 0 && a.Reached() > e.version && !e.started {
		return false
	}
	return !r.behind(host, e.state.Ledger().Starts().Contradict(a.Start, a.Reached()))
}

// lacks reports whether a host has versions that the log has not. A linearizable read must have followed its word.
func (r *Replica) lacks(e *edition, host id.Host, latest wire.Start, head id.Version) bool {
	return r.behind(host, max(head, latest.At) > e.version || e.state.Ledger().Starts().Contradict(latest, head))
}

func (r *Replica) behind(host id.Host, is bool) bool {
	if is {
		r.cfg.Behind(host)
	}
	return is
}
