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

// union covers the same times with spans that are in order and apart.
func union(all []record.Span) (joined []record.Span) {
	for _, s := range slices.SortedFunc(slices.Values(all), func(a, b record.Span) int { return cmp.Compare(a.From, b.From) }) {
		switch last := len(joined) - 1; {
		case s.From >= s.To:
		case last >= 0 && s.From <= joined[last].To:
			joined[last].To = max(joined[last].To, s.To)
		default:
			joined = append(joined, s)
		}
	}
	return joined
}

// hostIndex answers what was being done to a host at a time.
type hostIndex struct {
	errors     map[record.Host]time.Duration
	worstError time.Duration

	unhealthy spans
	// disturbed covers every fault of a host, however mild, and the time to get over it.
	disturbed spans
	// cut is when a host could hear nothing from the control plane.
	cut spans
	// wild is when a lease may have been timed by a clock outside the assumed rates.
	wild spans

	timing  record.Timing
	faults  map[record.Host][]*record.Fault
	hazards map[record.Host][]hazard
	vouches map[record.Host][]record.Time // in order
	// mass is when many hosts may have been late and shown life. It, strained and outages are in the order of their starts, and no two of strained overlap.
	mass, strained  []record.Span
	outages         []record.Outage
	slowControllers []record.Fault
}

func indexHosts(rec *record.Record) *hostIndex {
	x := &hostIndex{
		errors: map[record.Host]time.Duration{}, unhealthy: spans{}, disturbed: spans{}, cut: spans{}, wild: spans{},
		timing: rec.Timing, faults: map[record.Host][]*record.Fault{}, hazards: map[record.Host][]hazard{}, vouches: map[record.Host][]record.Time{},
		strained: union(rec.Strained),
		outages:  slices.SortedFunc(slices.Values(rec.Outages), func(a, b record.Outage) int { return cmp.Compare(a.From, b.From) }),
	}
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
	for i, f := range rec.Faults {
		for _, h := range f.Hosts {
			x.faults[h] = append(x.faults[h], &rec.Faults[i])
		}
	}
	for _, f := range rec.Faults {
		x.addFault(f)
	}
	for _, s := range rec.Unhealthy {
		// An outage may keep a host from recovering, or make it unhealthy with no fault of its own.
		if from := x.lastFaultBy(s); from < s.To {
			x.hazards[s.Host] = append(x.hazards[s.Host], hazard{Span: record.Span{Host: s.Host, From: from, To: s.To}})
		}
	}
	for _, v := range slices.SortedFunc(slices.Values(rec.Vouches), func(a, b record.Vouch) int { return cmp.Compare(a.At, b.At) }) {
		x.vouches[v.Host] = append(x.vouches[v.Host], v.At)
	}
	x.mass = massSpans(x.lateAndAlive(), rec.Timing.Hosts)
	return x
}

// lateAndAlive is when each host may have been late and shown life.
// Through an outage and the wait after it, the leader cannot tell that a host shows none.
func (x *hostIndex) lateAndAlive() spans {
	alive := spans{}
	for h, hazards := range x.hazards {
		for _, z := range hazards {
			if !z.silent {
				alive.add(h, z.From, z.To)
				continue
			}
			for _, o := range x.outages {
				if from, to := max(z.From, o.From), min(z.To, x.settled(o)); from <= to {
					alive.add(h, from, to)
				}
			}
		}
	}
	return alive
}

// settled is the end of the election and the wait that follow an outage.
func (x *hostIndex) settled(o record.Outage) record.Time {
	return x.oneWait(o.To.Add(x.timing.Election))
}

// givesBack reports whether a fault is a shutdown that no outage, and no other fault of the host, came within a wait of.
func (x *hostIndex) givesBack(f record.Fault, h record.Host) bool {
	if f.Kind != record.ShutDown {
		return false
	}
	near := func(from, to record.Time) bool { return from <= x.oneWait(f.From) && f.From <= to }
	own := 0
	for _, other := range x.faults[h] {
		if near(other.From, x.oneWait(other.To)) {
			own++
		}
	}
	return own == 1 && !slices.ContainsFunc(x.outages, func(o record.Outage) bool { return near(o.From, x.settled(o)) })
}

// lastFaultBy is the end of the last silence within a host's span, or else its start.
func (x *hostIndex) lastFaultBy(s record.Span) record.Time {
	from := s.From
	for _, z := range x.hazards[s.Host] {
		if z.silent && s.From <= z.To && z.To <= s.To {
			from = max(from, z.To)
		}
	}
	return from
}

func (x *hostIndex) addFault(f record.Fault) {
	if f.Control && f.Delay > 0 {
		x.slowControllers = append(x.slowControllers, f)
	}
	recovered := f.To.Add(x.timing.Lease)
	for _, h := range f.Hosts {
		x.disturbed.add(h, f.From, recovered)
		during := hazard{Span: record.Span{Host: h, From: f.From, To: f.To}, silent: f.Kind.Silences(), returned: x.givesBack(f, h)}
		if f.Kind == record.Deaf {
			during.silent, during.noticing = true, deafRenewals
		}
		x.hazards[h] = append(x.hazards[h], during, hazard{Span: record.Span{Host: h, From: f.To, To: f.To.Add(x.timing.Wait)}})
		switch {
		case f.Kind == record.Cut || f.Kind == record.Isolate:
			x.cut.add(h, f.From, f.To)
		case f.Kind == record.Clock && (f.Rate < 0.99 || f.Rate > 1.01):
			x.wild.add(h, f.From, f.To.Add(2*x.timing.Lease))
		}
	}
}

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
