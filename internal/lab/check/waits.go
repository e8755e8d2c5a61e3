package check

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// checkPromptness holds a delivery that step at allows to Revocations never queue:
// undisturbed hosts apply a revocation within the slack, confirmed or not.
func (w *firewall) checkPromptness(f *flight, at step) {
	slack := w.rec.Timing.Slack
	if slack == 0 {
		return
	}
	heard := w.newest(f.start.Add(-slack))
	if heard <= at || w.firstAllowing(f, heard) != never {
		return
	}
	if since := f.start.Add(-slack); !w.hosts.disturbed.touch(f.Host, since, f.end) && !w.hosts.disturbed.touch(f.fate.Host, since, f.end) {
		w.report(NeverQueue, w.id, f.At, "%s: it is denied by %s, requested over %v before, and both hosts were reachable",
			w.describeFlight(f), describe(w.steps[heard].change), slack)
	}
}

// checkWaits holds each confirmation to Bounded wait.
func (t *tenant) checkWaits() {
	if t.rec.Timing.Slack == 0 {
		return
	}
	for _, s := range t.steps[1:] {
		c := s.change
		waited := max(c.Answered, c.Confirmed)
		// A new VM also waits for a free address, and for its boot.
		if waited.Sub(c.Sent) <= t.rec.Timing.Slack || slices.ContainsFunc(c.Edits, func(e record.Edit) bool { return e.Op == record.CreateVM }) {
			continue
		}
		if due := t.deadline(&s); waited > due && !t.hosts.disturbed.touch(0, c.Sent, due) {
			t.report(BoundedWait, t.id, c.Sent, "%s waited %v, and the faults of its tenant's hosts explain %v",
				describe(c), waited.Sub(c.Sent).Round(time.Millisecond), due.Sub(c.Sent).Round(time.Millisecond))
		}
	}
}

// deadline is when a change is due under a stable leader.
func (t *tenant) deadline(s *stepInfo) record.Time {
	due, stops := t.dueAfter(s.change.Sent, 1)
	// A grant passes one barrier for the revocations before it, and one for its floor. An edit that alters nothing
	// waits for every change before it, grants included. But a host that stops once is out when its lease is lost.
	if (s.grants || s.repeats) && stops > 1 {
		due, _ = t.dueAfter(s.change.Sent, 2)
	}
	return due
}

// dueAfter is when a change is due if each fault holds so many barriers.
// It also counts how often the tenant's hosts can have stopped meanwhile, as far as that is once or more often.
func (t *tenant) dueAfter(sent record.Time, barriers int) (due record.Time, stops int) {
	timing := t.rec.Timing
	due = sent.Add(timing.Slack)
	for _, f := range t.hosts.faults {
		if f.From > due {
			break
		}
		hit := 0
		for _, h := range f.Hosts {
			if t.placedOn[h] {
				hit++
			}
		}
		if hit == 0 {
			continue
		}
		// The lease is counted twice over the drift of 1%: on the host, and on the leader.
		hold := time.Duration(barriers) * (t.suspicion(f.From, max(f.To, due)) + timing.Lease*102/100)
		if f.To.Add(hold) >= sent {
			due = max(due, max(sent, f.From).Add(hold+timing.Slack))
			if stops += hit; !f.Kind.Silences() {
				stops++
			}
		}
	}
	return due, stops
}

// suspicion is the longest time to suspect a host that can apply between two times.
func (c *checker) suspicion(from, to record.Time) time.Duration {
	quiet := 0
	for _, f := range c.hosts.faults {
		if f.From <= to && from <= f.To.Add(aftermath(c.rec.Timing)) {
			quiet += len(f.Hosts)
		}
	}
	if quiet*20 > c.rec.Timing.Hosts {
		return c.rec.Timing.MassSuspect
	}
	return c.rec.Timing.Suspect
}
