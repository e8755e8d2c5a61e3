package replica

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// tidings is what a lane has heard from its hosts in one turn, for Step.
type tidings struct {
	epoch id.Epoch
	at    time.Time
	// Nearly all acknowledgements are in these tallies. A barrier may be waiting for those in awaited.
	awaited, others rollout.Tallies
	whole           []wholeAck

	reports  []*hostReport
	resigned []rollout.Resignation
	// answered says that a host has acknowledged a recent update of this replica's.
	answered bool
	// urgent says that Step should not wait for its next beat.
	urgent bool
}

// wholeAck is an acknowledgement that says more than a tally can.
type wholeAck struct {
	host id.Host
	wire.Ack
	// stepsIn says that another replica runs the host's rounds.
	stepsIn bool
	// revoked says that it is a revoked machine's, which speaks only as a witness.
	revoked bool
}

// note adds an acknowledgement to the lane's tidings.
func (l *Lane) note(host id.Host, slot int32, a *wire.Ack, awaited bool) {
	t, k, stepsIn := &l.tidings, &l.rounds.links[slot], !l.rounds.sendsTo(slot)
	plain := k.sole && k.token == a.Token && a.Ahead.Head == 0 && a.Leased && len(a.Loading) == 0
	// The end of a load, or a first lease, may be what a grant waits for, though the head stands still.
	awaited = awaited || plain != k.plain
	if k.token == a.Token {
		k.plain = plain
	}
	switch {
	case !plain || a.Request != nil || a.Vouches != nil || awaited && stepsIn:
		t.whole = append(t.whole, wholeAck{host: host, Ack: *a, stepsIn: stepsIn})
	case awaited:
		t.awaited.Add(host, a.Head, l.edition.joined)
	default:
		t.others.Add(host, a.Head, l.edition.joined)
	}
	t.urgent = t.urgent || awaited || !plain && k.token == a.Token || a.Vouches != nil
}

// tellStep posts the tidings. To wake a goroutine costs more than all the rest, so Step is left asleep for what can wait.
func (l *Lane) tellStep(now time.Time) {
	t, r := l.tidings, l.replica
	if len(t.awaited)+len(t.others)+len(t.whole)+len(t.reports)+len(t.resigned) == 0 {
		return
	}
	t.epoch, t.at, l.tidings = l.edition.epoch, now, tidings{}
	r.tidings.post(t)
	if t.urgent {
		l.cfg.WantStep()
	}
}

// hearTidings is Step's side of tellStep.
func (r *Replica) hearTidings(t *tidings) {
	s := &r.stepper
	if t.epoch != r.edition.epoch {
		return
	}
	if t.answered && t.at.After(s.reach.answered) {
		s.reach.answered = t.at
	}
	// These go first, since only news is passed on, and a tally of the same turn may repeat what they say.
	for i := range t.whole {
		if slot, ok := r.tracker.SlotOf(t.whole[i].host); ok {
			r.hearWhole(t.at, slot, &t.whole[i])
		}
	}
	for _, tallies := range [...]rollout.Tallies{t.awaited, t.others} {
		for i := range tallies {
			r.tracker.HearTally(t.at, &tallies[i], s.noteUnshared)
		}
	}
	if s.leading == nil {
		s.forLeader.Tallies.Join(t.awaited)
	}
	s.reports, s.resigned = append(s.reports, t.reports...), append(s.resigned, t.resigned...)
}

func (r *Replica) hearWhole(now time.Time, slot int32, w *wholeAck) {
	s, a := &r.stepper, &w.Ack
	awaited := !w.revoked && r.tracker.Hear(now, slot, a)
	// The leader has heard its own hosts already, but for what they say as witnesses.
	if awaited && s.leading == nil || a.Vouches != nil {
		passed := *a
		passed.Stamp, passed.Request = 0, nil
		s.forLeader.add(w.host, &passed)
	}
	if q := a.Request; q != nil && r.tracker.HearDark(now, slot, q) {
		passed := r.tracker.Ack(slot)
		passed.Request = &wire.Request{ID: q.ID, Session: q.Session, Dark: true}
		s.forOthers.add(w.host, &passed)
	}
	var newer, changed bool
	if a.Request != nil {
		newer, changed = r.sightings.Hear(now, w.host, a.SaysOfLease())
	}
	if newer {
		s.untold[slot] |= unsaid
	}
	switch token, _ := r.tracker.Head(slot); {
	case token != a.Token:
	case changed:
		r.share(slot) // at once, so that no replica logs a report from this request and still calls its VM unknown
	case awaited && w.stepsIn:
		r.share(slot) // until the host's own sender hears this, it holds back the host's next update, and perhaps a round
	default:
		s.noteUnshared(slot)
	}
}
