package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"text/tabwriter"
	"time"
)

// queueColumns are the metrics of the way to the log. A counter is shown as its gain in a second.
var queueColumns = [...]struct {
	title, metric, label string
	scale                float64
	// summed says that the controllers' values are added. Otherwise their least and greatest are shown.
	summed bool
}{
	{"started", "writes_started_total", "", 1, true},
	{"refused", "writes_refused_total", "", 1, true},
	{"429s", "api_errors_total", "overloaded", 1, true},
	{"for window", "writes_waited_seconds_total", "window", 1, true},
	{"part", "writes_waited_seconds_total", "part", 1, true},
	{"credit", "writes_waited_seconds_total", "credit", 1, true},
	{"window", "log_window_writes", "", 1, false},
	{"tenant's", "log_tenant_window_writes", "", 1, false},
	{"in flight", "log_in_flight_writes", "", 1, false},
	{"line", "log_line_seconds", "", 1000, false},
	{"lag", "log_lag_seconds", "", 1000, false},
	{"path", "log_path_seconds", "", 1000, false},
	{"run queue", "run_queue_seconds", "", 1000, false},
	{"idle %", "applier_idle_seconds_total", "", 100, false},
}

// QueueSecond has the values of queueColumns in one second, for each controller that answered.
type QueueSecond [len(queueColumns)][]float64

// queueScrape is one controller's. It is zero if that did not answer.
type queueScrape struct {
	at      time.Time
	values  [len(queueColumns)]float64
	counter [len(queueColumns)]bool
}

func (r *run) scrapeQueues(ctx context.Context) []queueScrape {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	all := make([]queueScrape, len(r.replicas))
	var wg sync.WaitGroup
	for i, replica := range r.replicas {
		wg.Go(func() {
			families, err := scrape(ctx, replica)
			if err != nil {
				return
			}
			all[i].at = time.Now()
			for c, column := range queueColumns {
				for _, m := range families["palisade_"+column.metric].GetMetric() {
					if column.label == "" || m.GetLabel()[0].GetValue() == column.label {
						all[i].values[c], all[i].counter[c] = m.GetGauge().GetValue()+m.GetCounter().GetValue(), m.GetCounter() != nil
					}
				}
			}
		})
	}
	wg.Wait()
	return all
}

// followQueues takes a scrape each second.
func (r *run) followQueues(ctx context.Context, report *Report) {
	if !r.TimeSpent {
		return
	}
	last := r.scrapeQueues(ctx)
	for at := time.Second; at <= r.spec.Length() && r.until(ctx, at); at += time.Second {
		var second QueueSecond
		for i, now := range r.scrapeQueues(ctx) {
			if now.at.IsZero() {
				continue
			}
			for c, value := range now.values {
				if now.counter[c] {
					value = max(value-last[i].values[c], 0) / now.at.Sub(last[i].at).Seconds()
				}
				second[c] = append(second[c], round(value*queueColumns[c].scale))
			}
			last[i] = now
		}
		report.Queues = append(report.Queues, second)
	}
}

func (r *Report) writeQueues(w io.Writer) {
	fmt.Fprintln(w, "the way to the log in each second: writes, how many waited for each resource, and the controllers' least and greatest (times in ms):")
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "s\t")
	for _, column := range queueColumns {
		fmt.Fprint(table, column.title, "\t")
	}
	for i, second := range r.Queues {
		fmt.Fprint(table, "\n", i+1, "\t")
		for c, values := range second {
			sum := 0.0
			for _, value := range values {
				sum += value
			}
			if queueColumns[c].summed || len(values) == 0 {
				fmt.Fprintf(table, "%.0f\t", sum)
			} else {
				fmt.Fprintf(table, "%.0f-%.0f\t", slices.Min(values), slices.Max(values))
			}
		}
	}
	fmt.Fprintln(table)
	_ = table.Flush() // like the summary's other lines
}
