package api

import (
	"context"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

const (
	// slowestTimed is where the timing of a change is cut off, and it is counted as that slow.
	slowestTimed = 2 * time.Minute
	// scrapePatience is how long a scrape waits for a quorum. It must answer before Prometheus gives up.
	scrapePatience = time.Second
	// unknownGauge keeps a withheld series alive, so that a dashboard can tell it from a controller that is not scraped.
	unknownGauge = -1
)

type metrics struct {
	toEnforced          prometheus.Histogram
	stages              stageTimes
	refusals            *prometheus.CounterVec
	joins, fences, lost prometheus.Counter
	recent              series
	// fleet has what concerns tenants, VMs and hosts. withheld stands in for it where the caller's token cannot be checked.
	fleet, withheld *prometheus.Registry
}

func newMetrics(s *Server) *metrics {
	counter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &metrics{
		recent: series{began: time.Now()}, fleet: prometheus.NewRegistry(), withheld: prometheus.NewRegistry(),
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
	for code := range statuses {
		m.refusals.WithLabelValues(string(code)) // so that the first one shows as an increase
	}
	s.opts.Registry.MustRegister(m.toEnforced, &m.stages, m.refusals, ownGauges{s},
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.fleet.MustRegister(m.joins, m.fences, m.lost, fleetGauges{Server: s})
	m.withheld.MustRegister(fleetGauges{Server: s, withheld: true})
	return m
}

func (m *metrics) enforced(began time.Time) {
	now := time.Now()
	m.toEnforced.Observe(now.Sub(began).Seconds())
	m.recent.add(now, now.Sub(began))
}

// Count adds what an applied command did to the metrics.
func (s *Server) Count(o *rollout.Outcome) {
	s.metrics.joins.Add(float64(len(o.Joined)))
	s.metrics.fences.Add(float64(len(o.Fenced)))
	s.metrics.lost.Add(float64(len(o.Lost)))
}

func (s *Server) metricsRoutes() {
	route(s, op("get-latency", "GET /v1/latency", operators, "Time to enforced, second by second, of the writes that this controller served"),
		func(ctx context.Context, _ *struct{}) (*reply[client.Latency], error) {
			if err := s.read(ctx, func(*state.State) error { return nil }); err != nil { // the token may have been revoked
				return nil, err
			}
			return &reply[client.Latency]{Body: s.metrics.recent.latency(time.Now())}, nil
		})
	route(s, op("get-metrics", "GET /metrics", operators, "This controller's metrics, in Prometheus's text format"), s.scrape)
}

// scrape answers without a quorum too, since that controller is the one to be watched. But it then speaks only of itself.
func (s *Server) scrape(ctx context.Context, _ *struct{}) (*huma.StreamResponse, error) {
	fleet := s.metrics.fleet
	if !callerOf(ctx).isLocal() {
		check, cancel := context.WithTimeout(ctx, scrapePatience)
		defer cancel()
		switch err := s.read(check, func(*state.State) error { return nil }); {
		case client.CodeOf(err) == client.CodeUnavailable:
			fleet = s.metrics.withheld
		case err != nil:
			return nil, err
		}
	}
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		r, w := humago.Unwrap(ctx)
		promhttp.HandlerFor(prometheus.Gatherers{s.opts.Registry, fleet}, promhttp.HandlerOpts{}).ServeHTTP(w, r)
	}}, nil
}

type gaugeFunc func(name, help string, value float64, labels prometheus.Labels)

// gaugeWriter returns the functions by which a collector gives out its gauges. No label names a tenant, or a
// host that is sound, since thousands of series would cost more than they tell.
func gaugeWriter(out chan<- prometheus.Metric, withheld bool) (gauge gaugeFunc, flag func(name, help string, on bool)) {
	gauge = func(name, help string, value float64, labels prometheus.Labels) {
		if withheld {
			value, help = unknownGauge, help+" It is -1, for unknown, while this controller has no quorum."
		}
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("palisade_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	return gauge, func(name, help string, on bool) { gauge(name, help, map[bool]float64{true: 1}[on], nil) }
}

// ownGauges reads the controller's own health when it is scraped.
type ownGauges struct{ *Server }

func (g ownGauges) Describe(chan<- *prometheus.Desc) {}

func (g ownGauges) Collect(out chan<- prometheus.Metric) {
	gauge, flag := gaugeWriter(out, false)
	cluster := g.backend.Consensus().Status()
	flag("has_leader", "Whether this controller knows of a leader.", cluster.Leader != 0)
	flag("halted", "Whether this controller has found that its state is not the cluster's, and so takes no part.", g.backend.Consensus().Halted() != nil)
	flag("is_leader", "Whether this controller leads.", cluster.Leader == cluster.ID)
	gauge("term", "The consensus term, which grows with each election.", float64(cluster.Term), nil)
	gauge("commit_wait_seconds", "How long this controller has waited for any write to commit. A scrape makes one if none has lately.", g.backend.Consensus().CommitWait().Seconds(), nil)

	var version float64
	g.backend.Peek(func(st *state.State) { version = float64(st.Ledger().Version()) })
	gauge("version", "The newest version that this controller has applied.", version, nil)
	gauge("api_writes_queued", "Writes that wait for their turn to be committed.", float64(g.writes.Waiting()), nil)
	gauge("api_reads_queued", "Reads, and work on policy files, that wait for their turn.", float64(g.reads.Waiting()+g.longReads.Waiting()+g.files.Waiting()), nil)
	gaps, size := g.opts.History.Status()
	gauge("history_bytes", "The size of this controller's history on disk.", float64(size), nil)
	g.backend.Peek(func(st *state.State) {
		gaps = slices.DeleteFunc(gaps, func(gap history.Gap) bool { return gap.After == 0 || gap.Undone(st.Ledger()) })
	})
	gauge("history_gaps", "Ranges of versions that its history lacks, but for its start and those that a restore undid.", float64(len(gaps)), nil)
	flag("usage_failing", "Whether this controller has long failed to record usage, or to keep its copy of it.", g.opts.Usage != nil && g.opts.Usage.Trouble() != "")
	gauge("api_memory_bytes", "What open requests are charged for.", float64(g.memory.Used()), nil)
}

// fleetGauges reads the replica when it is scraped.
type fleetGauges struct {
	*Server
	withheld bool
}

func (g fleetGauges) Describe(chan<- *prometheus.Desc) {}

func (g fleetGauges) Collect(out chan<- prometheus.Metric) {
	gauge, flag := gaugeWriter(out, g.withheld)
	// A follower that is cut off, or catching up, knows these as they once were. So the alerts take the leader's.
	fleet := g.backend.Fleet()
	hosts := map[rollout.HostState]int{}
	var lag, oldest time.Duration
	var cloned int
	for _, h := range fleet.Hosts {
		hosts[h.State]++
		lag = max(lag, h.Lag)
		if h.Cloned {
			cloned++
		}
	}
	if len(fleet.Rollouts) > 0 {
		oldest = fleet.Rollouts[0].Age
	}
	for hostState, lease := range leases {
		gauge("hosts", "Hosts by the state of their lease.", float64(hosts[hostState]), prometheus.Labels{"lease": string(lease)})
	}
	gauge("hosts_cloned", "Hosts that two machines claim to be.", float64(cloned), nil)
	gauge("host_lag_max_seconds", "The age of the oldest change that some host has yet to acknowledge.", lag.Seconds(), nil)
	gauge("changes_pending", "Changes that are committed and not yet enforced.", float64(fleet.Pending), nil)
	gauge("oldest_rollout_seconds", "The age of the oldest change that is not yet enforced.", oldest.Seconds(), nil)
	flag("witnesses_answer", "Whether enough witnesses are in touch for a dead host to be waited out.", len(fleet.SilentWitnesses) == 0)

	var counts state.Counts
	g.backend.Peek(func(st *state.State) { counts = st.Counts() })
	gauge("hosts_slow", "Hosts that have been late with changes for over a minute, and get no new VM.", float64(counts.SlowHosts), nil)
	gauge("tenants", "Tenants.", float64(counts.Tenants), nil)
	gauge("vms", "VMs.", float64(counts.VMs), nil)
	gauge("vms_at_flow_limit", "VMs for which a new flow was refused within the last minute, for want of room.", float64(counts.VMsAtFlowLimit), nil)
	gauge("vms_crashed", "VMs that have crashed or powered themselves off, and that nobody has started or stopped since.", float64(counts.VMsCrashed), nil)
	gauge("vms_failed", "VMs that are to run, and that their hosts cannot start.", float64(counts.VMsFailed), nil)
	gauge("rules", "Rules.", float64(counts.Rules), nil)
	for use, n := range map[string]int{"used": counts.VMs, "free": counts.AddressesFree, "waiting": counts.AddressesWaiting} {
		gauge("addresses", "Pool addresses. A waiting one has lost its VM, but some host may still allow it.", float64(n), prometheus.Labels{"state": use})
	}
	if g.withheld { // the labels of the rest would tell of hosts
		return
	}
	cluster := g.backend.Consensus().Status()
	g.backend.Peek(func(st *state.State) {
		zoneGauges(describeZones(st, fleet, describeControllers(st, cluster)), gauge)
		slowHostGauges(st, gauge)
		snapshotGauges(st, fleet, gauge)
		g.certificateGauge(st, flag)
	})
}
