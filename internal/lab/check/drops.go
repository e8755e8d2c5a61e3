package check

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// A filter can be relied on to remember a silent connection for idle, and to have forgotten it after forgotten.
const idle, forgotten = 10 * time.Second, 4 * time.Minute

// checkDrop holds a packet that might be allowed to No needless drop.
func (w *firewall) checkDrop(f *flight) {
	conn := f.conn
	if conn.proof != nil && (conn.proof.side() == f.side()) != ((conn.proof.Role == record.Replies) == (f.Role == record.Replies)) {
		conn.murky = true // both ends think that they opened it
	}
	owed, healthy := w.owed(f)
	switch {
	case owed && healthy:
		w.probes.MustAllow++
		if f.fate == nil {
			w.probes.LostInTransit++
		} else if !f.delivered() {
			w.probes.WronglyDenied++
			w.report(NoNeedlessDrop, w.id, f.At, "%s: both hosts were healthy, and every version around it allows it", w.describeFlight(f))
		}
	case owed && f.fate != nil && !f.delivered():
		w.probes.DeniedAtFaultyHosts++
	}
	if !owed || !healthy {
		w.noteReversal(f, w.settledAt(f.start))
	}
	if f.delivered() {
		conn.proof = f
		conn.replied = f.Role == record.Replies || conn.replied && f.Role == record.Continues
	}
}

// noteReversal notes a reply that a step, from the given one on, lets open a flow the other way round.
// That excuses later drops only if no host can tell it from such an opening: the responder's host may
// have forgotten the flow, and a reply is then delivered by a host that may have forgotten it too, or lost its rule.
func (w *firewall) noteReversal(f *flight, from step) {
	if f.Role != record.Replies || f.ended(record.DroppedAtSource) {
		return
	}
	v, reversed := view{&w.history, w.rec.Pools, f.end, true}, f.opening(f.receiver())
	if v.first(&reversed, true, from, w.newest(f.end)) == never {
		return
	}
	f.conn.guessed = f.conn.guessed || !w.responderRemembers(f)
	f.conn.murky = f.conn.murky || f.conn.guessed && f.delivered() && !w.initiatorRemembers(f)
}

// responderRemembers reports whether the host that a reply left must have had the flow's record.
func (w *firewall) responderRemembers(reply *flight) bool {
	responder := reply.sender()
	call := reply.lastCall(func(f *flight) bool { return f.delivered() && f.receiver() == responder })
	if responder.vm == 0 || call == nil || !w.sound(responder.host, call.start, reply.end) {
		return false
	}
	v := view{&w.history, w.rec.Pools, reply.end, false}
	for k := w.settledAt(call.start); k <= w.newest(reply.end); {
		_, stayed, next := v.resolve(responder, k)
		if !stayed {
			return false
		}
		k = next
	}
	return true
}

// initiatorRemembers reports whether the host that delivered a reply must have had the flow's record, and a rule for it.
func (w *firewall) initiatorRemembers(reply *flight) bool {
	initiator := reply.receiver()
	call := reply.lastCall(func(f *flight) bool { return f.sender() == initiator && !f.ended(record.DroppedAtSource) })
	if initiator.vm == 0 || call == nil || !w.sound(initiator.host, call.start, reply.end) {
		return false
	}
	v, flow := view{&w.history, w.rec.Pools, reply.end, false}, reply.answering(initiator)
	flow.responder.host = 0
	return v.first(&flow, false, w.settledAt(call.start), w.newest(reply.end)) == never
}

func (w *firewall) sound(h record.Host, from, to record.Time) bool {
	return !w.hosts.unhealthy.touch(h, from, to) && !w.hosts.wild.touch(h, from, to)
}

// lastCall returns the initiator's latest packet that matches, ended before the reply began, and is too recent to be forgotten.
func (f *flight) lastCall(matches func(*flight) bool) *flight {
	for p := f.previous; p != nil && f.end.Sub(p.end) <= idle; p = p.previous {
		if p.Role != record.Replies && p.end < f.start && f.end.Sub(p.start) <= idle && matches(p) {
			return p
		}
	}
	return nil
}

// age takes note of the connection's next packet. Only TCP is remembered through a long silence.
func (c *connection) age(f *flight) {
	if f.Proto != record.TCP && c.last != nil && f.start.Sub(c.last.end) > forgotten {
		c.murky, c.guessed, c.proof = false, false, nil
	}
	f.previous, c.last = c.last, f
}

// owed reports whether the policy owes the packet its delivery, and whether both hosts were healthy.
func (w *firewall) owed(f *flight) (owed, healthy bool) {
	conn, since := f.conn, f.start
	if f.Role != record.Opens {
		// It needs the connection's state, which a revocation or a reboot since the last delivery may have ended.
		if conn.proof == nil || conn.proof.end >= f.start || f.end.Sub(conn.proof.start) > idle || f.Role == record.Continues && !conn.replied {
			return false, false
		}
		since = conn.proof.start
	}
	if conn.murky {
		return false, false
	}
	v := view{&w.history, w.rec.Pools, f.end, false}
	from, receiver := w.settledAt(since), f.receiver()
	// Naming the host makes a move end the flow, as it may.
	state, _ := v.vm(receiver.vm, from)
	receiver.host = state.host
	flow := f.opening(receiver)
	if f.Role == record.Replies {
		flow = f.answering(receiver)
	}
	return v.first(&flow, false, from, w.newest(f.end)) == never,
		!w.hosts.unhealthy.touch(f.Host, since, f.end) && !w.hosts.unhealthy.touch(receiver.host, since, f.end)
}
