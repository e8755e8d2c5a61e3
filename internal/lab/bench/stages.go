package bench

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	metrics "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// StageReport has the mean milliseconds that changes spent in each stage, by the controllers' own metrics.
type StageReport struct {
	All map[string]Figure `json:"all"`
	// Slowest is of the hundredth that took longest.
	Slowest map[string]Figure `json:"slowest"`
}

var stageNames = [...]string{"unread", "request", "queue", "commit", "barrier", "second_barrier"}

// stageSums are of some changes together.
type stageSums struct {
	changes float64
	seconds [len(stageNames)]float64
}

func (s stageSums) plus(other stageSums, times float64) stageSums {
	s.changes += times * other.changes
	for i := range s.seconds {
		s.seconds[i] += times * other.seconds[i]
	}
	return s
}

func (s stageSums) means() map[string]Figure {
	means := map[string]Figure{}
	for i, name := range stageNames {
		means[name] = Figure(round(1000 * s.seconds[i] / s.changes))
	}
	return means
}

// stageCounts are one controller's, by the bound on the changes' whole time.
type stageCounts map[float64]stageSums

func scrape(ctx context.Context, replica *client.Client) (map[string]*metrics.MetricFamily, error) {
	var text []byte
	if err := replica.Get(ctx, "/metrics", &text); err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(bytes.NewReader(text))
}

// scrapeStages has nil for a controller that does not answer soon.
func (r *run) scrapeStages(ctx context.Context) []stageCounts {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	all := make([]stageCounts, len(r.replicas))
	var wg sync.WaitGroup
	for i, replica := range r.replicas {
		wg.Go(func() {
			if families, err := scrape(ctx, replica); err == nil {
				all[i] = stageCountsOf(families["palisade_change_stage_seconds"])
			}
		})
	}
	wg.Wait()
	return all
}

func stageCountsOf(family *metrics.MetricFamily) stageCounts {
	counts := stageCounts{}
	for _, m := range family.GetMetric() {
		labels := map[string]string{}
		for _, label := range m.GetLabel() {
			labels[label.GetName()] = label.GetValue()
		}
		within, _ := strconv.ParseFloat(labels["within"], 64) // the controller formatted it
		if stage := slices.Index(stageNames[:], labels["stage"]); stage >= 0 {
			sums := counts[within]
			sums.changes, sums.seconds[stage] = float64(m.GetSummary().GetSampleCount()), m.GetSummary().GetSampleSum()
			counts[within] = sums
		}
	}
	return counts
}

// stagesBetween compares two scrapes. It leaves out the counts that a restart has set back, and is nil if no change was timed.
func stagesBetween(before, after []stageCounts) *StageReport {
	var all, slowest stageSums
	gained := stageCounts{}
	for i := range after {
		for within, sums := range after[i] {
			if gain := sums.plus(before[i][within], -1); before[i] != nil && gain.changes > 0 {
				gained[within], all = gained[within].plus(gain, 1), all.plus(gain, 1)
			}
		}
	}
	if all.changes == 0 {
		return nil
	}
	for _, within := range slices.Backward(slices.Sorted(maps.Keys(gained))) {
		wanted := max(0, all.changes/100-slowest.changes)
		slowest = slowest.plus(gained[within], min(1, wanted/gained[within].changes))
	}
	return &StageReport{all.means(), slowest.means()}
}

// followStages takes a scrape at the end of each phase.
func (r *run) followStages(ctx context.Context, first []stageCounts, report *Report) {
	last, at := first, time.Duration(0)
	for i, p := range r.spec.Phases {
		at += workload.Seconds(p.Seconds)
		r.until(ctx, at)
		now := r.scrapeStages(ctx)
		report.Phases[i].StagesMs, last = stagesBetween(last, now), now
	}
	report.StagesMs = stagesBetween(first, last)
}
