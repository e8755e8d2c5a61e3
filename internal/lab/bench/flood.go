package bench

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// A valve passes on a part of the flooded kind's arrivals: first as many as the cluster serves, and later a multiple of that.
type valve struct {
	spec  *workload.Spec
	start record.Time

	mu sync.Mutex
	// flying counts those of the gauging phase that are unanswered, and served those that were answered once it had got going.
	flying, served int
	// credit is the part of an arrival that is yet to be passed on.
	credit float64
	// deletes is how many more creates than deletes it has passed on.
	deletes int
}

// refusedStay is how long a refused request keeps its place in the gauge, as long as a client would stay away.
const refusedStay = time.Second

// gauged is the stretch in which answers count.
func (v *valve) gauged() (from, to record.Time) {
	from, to = phaseSpan(v.spec, v.start, v.spec.Flood.GaugePhase)
	return from.Add(to.Sub(from) / 5), to
}

func phaseSpan(spec *workload.Spec, start record.Time, phase int) (from, to record.Time) {
	for _, p := range spec.Phases[:phase] {
		start = start.Add(workload.Seconds(p.Seconds))
	}
	return start, start.Add(workload.Seconds(spec.Phases[phase].Seconds))
}

func (v *valve) bestPerS() float64 {
	from, to := v.gauged()
	return float64(v.served) / to.Sub(from).Seconds()
}

// passes reports whether an arrival is to be sent. If so, answered must follow.
func (v *valve) passes(of workload.Flooded, phase int) bool {
	f := v.spec.Flood
	if f == nil || phase != f.GaugePhase && phase != f.Phase || of != f.Of && (of != workload.Deletes || f.Of != workload.Creates) {
		return true
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	switch {
	case of == workload.Deletes && v.deletes > 0:
		v.deletes--
		return true
	case of == workload.Deletes, phase == f.GaugePhase && v.flying >= f.InFlight:
		return false
	case phase == f.GaugePhase:
		v.flying++
	default:
		if v.credit += f.Times * v.bestPerS() / v.spec.Phases[phase].RateOf(of); v.credit < 1 {
			return false
		}
		v.credit--
	}
	v.deletes++
	return true
}

func (v *valve) answered(of workload.Flooded, phase int, served bool) {
	if f := v.spec.Flood; f == nil || phase != f.GaugePhase || of != f.Of {
		return
	}
	free := func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.flying--
		if from, to := v.gauged(); served && from <= fleet.Now() && fleet.Now() < to {
			v.served++
		}
	}
	if served {
		free()
	} else {
		time.AfterFunc(refusedStay, free) // or quick refusals would turn the gauge itself into a flood
	}
}

// FloodReport is of the flooded kind of request alone. In its times, one that was refused counts as slowest.
type FloodReport struct {
	Of workload.Flooded `json:"of"`
	// BestPerS were served in the gauging phase. OfferedPerS were due in the flood, and ServedPerS answered during it.
	BestPerS    float64 `json:"best_per_s"`
	OfferedPerS float64 `json:"offered_per_s"`
	ServedPerS  float64 `json:"served_per_s"`
	// RefusedMs is how long the flood's requests took to be refused.
	RefusedMs Times `json:"refused_ms"`
	// BeforeMs is of the first phase, and AfterMs of all that were due from 5 s after the flood.
	BeforeMs Times `json:"before_ms"`
	AfterMs  Times `json:"after_ms"`
	// RecoveredS runs from the flood's end to the first 5 s whose p99 is within a fifth of that before.
	RecoveredS Figure `json:"recovered_s"`
}

// A request is one of the flooded kind.
type request struct {
	due, answered   record.Time
	served, refused bool
}

func (r *run) reportFlood(outcomes []outcome, reads []ReadOutcome) *FloodReport {
	f := r.spec.Flood
	if f == nil {
		return nil
	}
	var all []request
	for i := range outcomes {
		if o := &outcomes[i]; o.arrived.Of() == f.Of {
			all = append(all, request{o.due, max(o.answered, o.sent), o.state == record.Enforced, o.state == record.Refused})
		}
	}
	for i := 0; f.Of == workload.Reads && i < len(reads); i++ {
		o := &reads[i]
		all = append(all, request{o.Answered.Add(-o.Took), o.Answered, !o.Failed, o.Refused})
	}
	r.valve.mu.Lock()
	defer r.valve.mu.Unlock()
	report := floodOf(r.spec, r.start, all)
	report.BestPerS = round(r.valve.bestPerS())
	return report
}

func floodOf(spec *workload.Spec, start record.Time, all []request) *FloodReport {
	const window, stride = 5 * time.Second, 250 * time.Millisecond
	from, to := phaseSpan(spec, start, spec.Flood.Phase)
	report := &FloodReport{Of: spec.Flood.Of, RecoveredS: Never}
	var offered, served float64
	var refusals []time.Duration
	for _, q := range all {
		if from <= q.due && q.due < to {
			if offered++; q.refused {
				refusals = append(refusals, q.answered.Sub(q.due))
			}
		}
		if q.served && from <= q.answered && q.answered < to {
			served++
		}
	}
	report.OfferedPerS, report.ServedPerS, report.RefusedMs = round(offered/to.Sub(from).Seconds()), round(served/to.Sub(from).Seconds()), timesOf(refusals)

	calm := slices.DeleteFunc(all, func(q request) bool { return from <= q.due && q.due < to })
	between := func(first, last record.Time) Times {
		var took []time.Duration
		for _, q := range calm {
			switch {
			case q.due < first || q.due >= last:
			case q.served:
				took = append(took, q.answered.Sub(q.due))
			default:
				took = append(took, never)
			}
		}
		return timesOf(took)
	}
	end := start.Add(spec.Length())
	report.BeforeMs, report.AfterMs = between(phaseSpan(spec, start, 0)), between(to.Add(window), end)
	for at := to; at.Add(window) <= end; at = at.Add(stride) {
		if t := between(at, at.Add(window)); t.Count > 0 && t.P99 < Never && t.P99 <= 1.2*report.BeforeMs.P99 {
			report.RecoveredS = figure(at.Sub(to), time.Second)
			break
		}
	}
	return report
}

func (f *FloodReport) write(w io.Writer) {
	if f != nil {
		fmt.Fprintf(w, "flood of %s, a second: best %.0f, offered %.0f, served %.0f; ms to refuse p50 %v p99 %v; p99 before %v, from 5 s after %v; recovered in %v s\n",
			f.Of, f.BestPerS, f.OfferedPerS, f.ServedPerS, f.RefusedMs.P50, f.RefusedMs.P99, f.BeforeMs.P99, f.AfterMs.P99, f.RecoveredS)
	}
}
