package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// stalls are the times at which the run's own processes could not run, on the driver's clock. Those that the product caused are kept apart, and excuse nothing.
type stalls struct {
	workers         [][]record.Span
	keepers, driver []record.Span
	// elected says that there was an election after the load. If not, no stall deposed anyone.
	elected  bool
	products []record.Span
}

// deposing is the shortest timeout for an election, less a heartbeat. A longer stall may cost a leader its office.
const deposing = 250 * time.Millisecond

func (s stalls) all() []record.Span {
	return within(slices.Concat(slices.Concat(s.workers...), s.keepers, s.driver), 0, record.Forever)
}

// term is the newest that any controller knows.
func (r *run) term(ctx context.Context) (newest float64, err error) {
	for i, replica := range r.replicas {
		families, err := scrape(ctx, replica)
		if err != nil {
			return 0, fmt.Errorf("ask %s for its term: %w", controllerName(i), err)
		}
		for _, m := range families["palisade_term"].GetMetric() {
			newest = max(newest, m.GetGauge().GetValue())
		}
	}
	return newest, nil
}

func (r *run) collectStalls(ctx context.Context, own *fleet.StallWatch, firstTerm float64) (stalls, error) {
	lastTerm, err := r.term(ctx)
	if err != nil {
		return stalls{}, err
	}
	parts := slices.Concat(r.workers, r.kept())
	all := make([]fleet.Watched, len(parts))
	err = forEach(ctx, len(parts), len(parts), func(ctx context.Context, i int) (err error) {
		var clock remoteClock
		if r.Listener != nil {
			if err := clock.sample(ctx, parts[i]); err != nil {
				return err
			}
		}
		all[i], err = fleet.Call[fleet.Watched](ctx, parts[i], "Stalls", fleet.None{})
		local := conversion(clock.samples).local
		for n, s := range all[i].Stalls {
			all[i].Stalls[n] = record.Span{From: local(s.From), To: local(s.To)}
		}
		for n, reading := range all[i].Used {
			all[i].Used[n].At = local(reading.At)
		}
		return err
	})
	s := r.sortStalls(slices.Concat(all, []fleet.Watched{own.Watched()}))
	s.elected = lastTerm > firstTerm
	return s, err
}

// sortStalls takes what the workers, the keepers and the driver have seen, in that order.
func (r *run) sortStalls(all []fleet.Watched) (s stalls) {
	hosts := make([]int, len(r.workers))
	for _, h := range r.liveHosts() {
		hosts[r.workerOf(h)]++
	}
	for i, n := range hosts {
		if n > crowded*all[i].SharedThreads {
			all[i].Used = nil
		}
	}
	for i, seen := range all {
		machines, products := blame(seen, all)
		s.products = append(s.products, products...)
		switch {
		case i < len(r.workers):
			s.workers = append(s.workers, machines)
		case i < len(all)-1:
			s.keepers = append(s.keepers, machines...)
		default:
			s.driver = machines
		}
	}
	return s
}

// recordStalls writes the stalls into the record. Two kinds are faults, which leave the run inconclusive: one that may have
// deposed the leader, and one that kept an agent away for longer than a healthy one may be, if its host then lost its lease.
func (r *run) recordStalls(rec *record.Record, s stalls, leases [][]fleet.Lease) {
	rec.Strained = withBacklogs(s.all(), rec.Timing.Slack)
	for _, stall := range within(s.keepers, 0, rec.End) {
		if s.elected && stall.To.Sub(stall.From) > deposing && stall.To > rec.Start {
			rec.Faults = append(rec.Faults, record.Fault{Kind: record.Stall, From: stall.From, To: stall.To, Control: true})
			rec.Outages = append(rec.Outages, record.Outage{From: stall.From, To: stall.To})
		}
	}
	unhealthy := map[record.Host][]record.Span{}
	for _, u := range rec.Unhealthy {
		unhealthy[u.Host] = append(unhealthy[u.Host], u)
	}
	for _, lapse := range rec.Lapses {
		if slices.ContainsFunc(unhealthy[lapse.Host], func(u record.Span) bool { return u.From <= lapse.From && lapse.From <= u.To }) {
			continue
		}
		h := workload.HostIx(lapse.Host - 1)
		away := r.absences(h, s.workers[r.workerOf(h)], rec.Timing.Slack)
		before := within(away, lapse.From.Add(-rec.Timing.Lease), lapse.From)
		if length(before) <= briefAbsence+rec.Timing.Slack {
			continue
		}
		during := within(away, before[0].From, max(lapse.From, lapse.To))
		from, to := during[0].From, during[len(during)-1].To
		rec.Faults = append(rec.Faults, record.Fault{Kind: record.Stall, From: from, To: to, Hosts: []record.Host{lapse.Host}})
		back := healthyAgain(max(to, lapse.From), quorumAfter(to, r.faults, r.spec.Fleet.Controllers).Add(convalescence), leases[h])
		span := record.Span{Host: lapse.Host, From: from, To: back}
		rec.Unhealthy, unhealthy[span.Host] = append(rec.Unhealthy, span), append(unhealthy[span.Host], span)
	}
}

// withBacklogs joins stalls that follow each other within a gap, as long as they fill a fifth of the time.
// Such a machine lacks cores, and work then waits between its stalls too, behind the work that they held up.
func withBacklogs(stalls []record.Span, gap time.Duration) (strained []record.Span) {
	var filled time.Duration
	for _, s := range stalls {
		filled += s.To.Sub(s.From)
		if last := len(strained) - 1; last >= 0 && s.From.Sub(strained[last].To) <= gap && 5*filled >= s.To.Sub(strained[last].From) {
			strained[last].To = s.To
		} else {
			strained, filled = append(strained, s), s.To.Sub(s.From)
		}
	}
	return strained
}

// absences are when a host's agent surely could not run: through its worker's stalls, but for the short ones that any
// busy machine has, and through its kills and pauses, which a stalled driver ends late.
func (r *run) absences(h workload.HostIx, ofWorker []record.Span, short time.Duration) []record.Span {
	away := slices.DeleteFunc(slices.Clone(ofWorker), func(s record.Span) bool { return s.To.Sub(s.From) <= short })
	for _, f := range r.faults {
		if (f.Kind == workload.Kill || f.Kind == workload.Pause) && slices.Contains(f.hosts, h) {
			away = append(away, record.Span{From: f.begun, To: f.undoing})
		}
	}
	return away
}

// within is the union of some spans between two times, in order.
func within(spans []record.Span, from, to record.Time) (union []record.Span) {
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b record.Span) int { return cmp.Compare(a.From, b.From) }) {
		s.From, s.To = max(s.From, from), min(s.To, to)
		switch {
		case s.From >= s.To:
		case len(union) > 0 && s.From <= union[len(union)-1].To:
			union[len(union)-1].To = max(union[len(union)-1].To, s.To)
		default:
			union = append(union, s)
		}
	}
	return union
}

func length(spans []record.Span) (sum time.Duration) {
	for _, s := range spans {
		sum += s.To.Sub(s.From)
	}
	return sum
}

func (r *Report) setStalls(s stalls, rec *record.Record) {
	for _, stall := range slices.Concat(s.workers...) {
		r.LongestStallS = max(r.LongestStallS, round(stall.To.Sub(stall.From).Seconds()))
	}
	r.ProductStalledS = round(length(within(s.products, rec.Start, rec.End)).Seconds())
	r.StalledS = round(length(within(s.all(), rec.Start, rec.End)).Seconds())
}
