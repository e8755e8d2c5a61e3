package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// longestReload is how much longer than other changes a shed tenant's grant may wait. Like any wait, it counts afresh from an election.
const longestReload = 30 * time.Second

// sheds are the times for which faults made hosts shed one tenant.
type sheds struct {
	byHost spans
	// soFar has them in the order of their starts, each with the latest end of itself and those before it.
	soFar []record.Span
}

// splitSheddings gives each tenant what its hosts recorded, in order.
func (c *checker) splitSheddings() {
	byTime := func(a, b record.Shedding) int { return cmp.Compare(a.At, b.At) }
	for _, s := range slices.SortedStableFunc(slices.Values(c.rec.Sheddings), byTime) {
		t := c.tenant(s.Tenant)
		t.sheddings = append(t.sheddings, s)
	}
}

// indexSheds keeps the parts of the tenant's sheds that faults explain.
func (t *tenant) indexSheds() {
	if len(t.sheddings) == 0 {
		return
	}
	t.sheds.byHost = spans{}
	keep := func(h record.Host, from, to record.Time) {
		if s := t.explained(record.Span{Host: h, From: from, To: to}); s.From <= s.To {
			t.sheds.byHost.add(h, s.From, s.To)
			t.sheds.soFar = append(t.sheds.soFar, s)
		}
	}
	open := map[record.Host]record.Time{}
	for _, s := range t.sheddings {
		switch since, isOpen := open[s.Host]; {
		case s.Ends && isOpen:
			keep(s.Host, since, s.At)
			delete(open, s.Host)
		case !s.Ends && !isOpen:
			open[s.Host] = s.At
		}
	}
	for h, since := range open {
		keep(h, since, record.Forever)
	}
	all := t.sheds.soFar
	slices.SortFunc(all, func(a, b record.Span) int { return cmp.Compare(a.From, b.From) })
	for i := 1; i < len(all); i++ {
		all[i].To = max(all[i].To, all[i-1].To)
	}
}

// explained is the part of a shed that a fault explains, and ends before it begins if there is none. Like a host that
// a fault has left dark, one that has shed a tenant has a lease's time from the end of the fault to get over it.
// A host that the fault leaves healthy may shed only the tenants that the fault names.
func (t *tenant) explained(s record.Span) record.Span {
	until := s.From - 1
	for _, x := range t.hosts.faults[s.Host] {
		may := slices.Contains(x.Overwhelms, t.id) || t.hosts.unhealthy.touch(s.Host, s.From, s.From)
		if may && x.From <= s.From {
			until = max(until, t.hosts.servedForALease(x.To))
		}
	}
	s.To = min(s.To, until)
	return s
}

// shedFor reports whether the packet met a host that a fault had made shed its tenant.
func (w *firewall) shedFor(f *flight) bool {
	return f.fate != nil && slices.ContainsFunc(w.sheds.byHost[f.fate.Host], func(s record.Span) bool { return max(s.From, f.start) <= min(s.To, f.end) })
}

// reloaded is when the hosts that a fault had made shed the tenant between two times had loaded it again, or should have.
// If there are none, it is the first of those times. However long their faults last, and however often they shed it, they have longestReload in all.
func (t *tenant) reloaded(from, to record.Time) record.Time {
	limit := func(since record.Time) record.Time { return since.Add(longestReload) }
	to = min(to, t.afterOutages(limit(from), byThen, limit))
	all := t.sheds.soFar
	if begun := sort.Search(len(all), func(i int) bool { return all[i].From > to }); begun > 0 {
		return max(from, min(all[begun-1].To, to))
	}
	return from
}
