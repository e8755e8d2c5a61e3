package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// longestReload is how much longer than other changes a shed tenant's grant may wait. Like any wait, it counts afresh from an election.
const longestReload = 30 * time.Second

// splitSheddings gives each tenant the spans in which a host had shed it.
func (c *checker) splitSheddings() {
	byTime := func(a, b record.Shedding) int { return cmp.Compare(a.At, b.At) }
	for _, s := range slices.SortedStableFunc(slices.Values(c.rec.Sheddings), byTime) {
		t := c.tenant(s.Tenant)
		open := slices.IndexFunc(t.sheds, func(x record.Span) bool { return x.Host == s.Host && x.To == record.Forever })
		switch {
		case s.Ends && open >= 0:
			t.sheds[open].To = s.At
		case !s.Ends && open < 0:
			t.sheds = append(t.sheds, record.Span{Host: s.Host, From: s.At, To: record.Forever})
		}
	}
}

// explained is the part of a shed that a fault explains, and ends before it begins if there is none. Like a host that
// a fault has left dark, one that has shed a tenant has a lease's time from the end of the fault to get over it.
// A host that the fault leaves healthy may shed only the tenants that the fault names.
func (t *tenant) explained(s record.Span) record.Span {
	until := s.From - 1
	for _, x := range t.rec.Faults {
		may := slices.Contains(x.Overwhelms, t.id) || t.hosts.unhealthy.touch(s.Host, s.From, s.From)
		if may && slices.Contains(x.Hosts, s.Host) && x.From <= s.From {
			until = max(until, t.hosts.servedForALease(x.To))
		}
	}
	s.To = min(s.To, until)
	return s
}

// shedFor reports whether the packet met a host that a fault had made shed its tenant.
func (w *firewall) shedFor(f *flight) bool {
	return f.fate != nil && slices.ContainsFunc(w.sheds, func(s record.Span) bool {
		s = w.explained(s)
		return s.Host == f.fate.Host && max(s.From, f.start) <= min(s.To, f.end)
	})
}

// reloaded is when the hosts that a fault had made shed the tenant between two times had loaded it again, or should have.
// If there are none, it is the first of those times. However long their faults last, and however often they shed it, they have longestReload in all.
func (t *tenant) reloaded(from, to record.Time) record.Time {
	limit := func(since record.Time) record.Time { return since.Add(longestReload) }
	to = min(to, t.afterOutages(limit(from), byThen, limit))
	for _, shed := range t.sheds {
		if s := t.explained(shed); s.From <= min(s.To, to) {
			from = max(from, min(s.To, to))
		}
	}
	return from
}
