package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// spans holds stretches of time by host. Those of host zero apply to every host.
type spans map[record.Host][]record.Span

func (s spans) add(h record.Host, from, to record.Time) {
	s[h] = append(s[h], record.Span{Host: h, From: from, To: to})
}

func (s spans) touch(h record.Host, from, to record.Time) bool {
	overlaps := func(x record.Span) bool { return x.From <= to && from <= x.To }
	return slices.ContainsFunc(s[h], overlaps) || slices.ContainsFunc(s[0], overlaps)
}

// hostIndex answers what was being done to a host at a time.
type hostIndex struct {
	errors     map[record.Host]time.Duration
	worstError time.Duration

	unhealthy spans
	// disturbed covers every fault, however mild, and the time to get over it.
	// A fault of the control plane disturbs host zero.
	disturbed spans
	// cut is when a host could hear nothing from the control plane.
	cut spans
	// wild is when a lease may have been timed by a clock outside the assumed rates.
	wild spans
	// faults are in the order of their starts.
	faults []record.Fault
}

func indexHosts(rec *record.Record) *hostIndex {
	x := &hostIndex{errors: map[record.Host]time.Duration{}, unhealthy: spans{}, disturbed: spans{}, cut: spans{}, wild: spans{}}
	for _, m := range rec.Machines {
		x.worstError = max(x.worstError, m.Uncertainty)
		for _, h := range m.Hosts {
			x.errors[h] = m.Uncertainty
		}
	}
	for _, s := range rec.Unhealthy {
		x.unhealthy.add(s.Host, s.From, s.To)
		x.disturbed.add(s.Host, s.From, s.To)
	}
	x.faults = slices.SortedFunc(slices.Values(rec.Faults), func(a, b record.Fault) int { return cmp.Compare(a.From, b.From) })
	for _, f := range x.faults {
		hosts := f.Hosts
		if f.Control || len(hosts) == rec.Timing.Hosts {
			hosts = append(slices.Clip(hosts), 0)
		}
		for _, h := range hosts {
			x.disturbed.add(h, f.From, f.To.Add(aftermath(rec.Timing)))
			switch {
			case (f.Kind == record.Partition || f.Kind == record.Isolate) && h != 0:
				x.cut.add(h, f.From, f.To)
			case f.Kind == record.Clock && (f.Rate < 0.99 || f.Rate > 1.01):
				x.wild.add(h, f.From, f.To.Add(2*rec.Timing.Lease))
			}
		}
	}
	return x
}

// aftermath is how long the promises about time stay off after a fault has ended.
func aftermath(t record.Timing) time.Duration { return t.Lease + t.Slack }

// checkLeases counts the lapses that began while a host was healthy.
func (c *checker) checkLeases() {
	for _, lapse := range c.rec.Lapses {
		margin := c.hosts.errors[lapse.Host]
		if !c.hosts.unhealthy.touch(lapse.Host, lapse.From.Add(-margin), lapse.From.Add(margin)) {
			c.result.HealthyLeasesLost++
			c.report(NoNeedlessDrop, 0, lapse.From, "healthy host %d lost its lease", lapse.Host)
		}
	}
}
