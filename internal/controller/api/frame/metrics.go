package frame

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// slowestTimed is where the timing of a change is cut off, and it is counted as that slow.
const slowestTimed = 2 * time.Minute

type metrics struct {
	toEnforced          prometheus.Histogram
	stages              stageTimes
	refusals            *prometheus.CounterVec
	joins, fences, lost prometheus.Counter
	streamsCut          prometheus.Counter
	panics              planningPanics
	Recent              series
	// Fleet has what concerns tenants, VMs and hosts. withheld stands in for it where the caller's token cannot be checked.
	Fleet, Withheld *prometheus.Registry
}

func newMetrics(s *Server) *metrics {
	counter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &metrics{
		Recent: series{began: time.Now()}, Fleet: prometheus.NewRegistry(), Withheld: prometheus.NewRegistry(),
		toEnforced: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name:    "palisade_time_to_enforced_seconds",
			Help:    "Time from a write's arrival at this controller until every host enforced it.",
			Buckets: enforcedBuckets[:],
		}),
		refusals: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "palisade_api_errors_total", Help: "Requests that this controller answered with an error, by code.",
		}, []string{"code"}),
		joins:  counter("palisade_joins_total", "Sessions that hosts began. Every controller counts all since it started."),
		fences: counter("palisade_fences_total", "Sessions fenced. Every controller counts all since it started."),
		lost:   counter("palisade_leases_lost_total", "Times that a host was left with no lease. Every controller counts all since it started."),
	}
	m.streamsCut = counter("palisade_event_readers_cut_total", "Readers of events that this controller cut off, because they did not take what they were sent.")
	s.Opts.Registry.MustRegister(m.streamsCut, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "palisade_event_readers", Help: "Streams of events that are open at this controller.",
	}, func() float64 { return float64(s.streams.size()) }))
	for code := range statuses {
		m.refusals.WithLabelValues(string(code)) // so that the first one shows as an increase
	}
	s.Opts.Registry.MustRegister(m.toEnforced, &m.stages, m.refusals, m.panics.metric(), s.Writes,
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.Fleet.MustRegister(m.joins, m.fences, m.lost)
	return m
}

// enforced counts a caller's change.
func (m *metrics) enforced(c *Caller) {
	now := time.Now()
	took := c.Unread + now.Sub(c.Began)
	m.toEnforced.Observe(took.Seconds())
	m.Recent.add(now, took)
	m.stages.add(c)
}

// Count adds what an applied command did to the metrics.
func (s *Server) Count(o *rollout.Outcome) {
	s.Metrics.joins.Add(float64(len(o.Joined)))
	s.Metrics.fences.Add(float64(len(o.Fenced)))
	s.Metrics.lost.Add(float64(len(o.Lost)))
}
