package admission

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
)

// Describe sends nothing, which leaves the metrics to Collect.
func (q *Queue) Describe(chan<- *prometheus.Desc) {}

// Collect gives the scheduler's metrics.
func (q *Queue) Collect(out chan<- prometheus.Metric) {
	var stats scheduler.Stats
	q.ask(func(time.Time) { stats = q.scheduler.Stats() })
	give := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("palisade_"+name, help, nil, labels), kind, value)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	give(gauge, "log_window_writes", "How many small writes this controller lets into the log at once.", stats.Window, nil)
	give(gauge, "log_tenant_window_writes", "How many of those one tenant may have.", stats.Part, nil)
	give(gauge, "log_in_flight_writes", "How many small writes it has there, or their worth in larger ones.", stats.InFlight, nil)
	give(gauge, "log_line_seconds", "How long committed commands wait for the applier.", stats.Line.Seconds(), nil)
	give(gauge, "log_path_seconds", "How long the rest of a write's way through the log takes.", stats.Path.Seconds(), nil)
	give(gauge, "log_lag_seconds", "How long ago the leader had a version that this controller has yet to apply.", q.Lag().Seconds(), nil)
	give(gauge, "run_queue_seconds", "How long input waits for a processor.", q.RunQueue().Seconds(), nil)
	if backlog := q.backlog.Load(); backlog != nil {
		give(counter, "applier_idle_seconds_total", "Time in which the applier had nothing to apply.", backlog.Idle.Seconds(), nil)
	}
	give(counter, "writes_started_total", "Writes that got their turn.", float64(stats.Started), nil)
	give(counter, "writes_refused_total", "Writes that the queue refused for overload.", float64(stats.Refused), nil)
	for r, waited := range stats.Waited {
		give(counter, "writes_waited_seconds_total", "Time that writes waited for their turn, by what they lacked.", waited.Seconds(), prometheus.Labels{"for": scheduler.Resource(r).String()})
	}
}
