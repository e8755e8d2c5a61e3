package check

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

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

// shedFor reports whether the packet met a host that a fault had made shed its tenant. Like a host that
// a fault has left dark, that one has a lease's time from the end of the fault to get over it.
// A host that the fault leaves healthy may shed only the tenants that the fault names.
func (w *firewall) shedFor(f *flight) bool {
	return f.fate != nil && slices.ContainsFunc(w.sheds, func(s record.Span) bool {
		return s.Host == f.fate.Host && s.From <= f.end && f.start <= s.To && slices.ContainsFunc(w.rec.Faults, func(x record.Fault) bool {
			may := slices.Contains(x.Overwhelms, w.id) || w.hosts.unhealthy.touch(s.Host, s.From, s.From)
			return may && slices.Contains(x.Hosts, s.Host) && x.From <= s.From && f.start <= x.To.Add(w.rec.Timing.Lease)
		})
	})
}

// reloaded is when the faulty hosts that had shed the tenant between two times had loaded it again, or else the first of those times.
func (t *tenant) reloaded(from, to record.Time) record.Time {
	for _, s := range t.sheds {
		if s.From <= to && t.hosts.disturbed.touch(s.Host, s.From, s.From) {
			from = max(from, min(s.To, to))
		}
	}
	return from
}
