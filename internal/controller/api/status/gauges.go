package status

import (
	"context"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/fleet"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/api/vms"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

const (
	// scrapePatience is how long a scrape waits for a quorum. It must answer before Prometheus gives up.
	scrapePatience = time.Second
	// unknownGauge keeps a withheld series alive, so that a dashboard can tell it from a controller that is not scraped.
	unknownGauge = -1
)

func (s routes) metricsRoutes() {
	s.Opts.Registry.MustRegister(ownGauges{s.Server})
	s.Metrics.Fleet.MustRegister(fleetGauges{Server: s.Server})
	s.Metrics.Withheld.MustRegister(fleetGauges{Server: s.Server, withheld: true})
	frame.Route(s.Server, frame.Op("get-latency", "GET /v1/latency", frame.Operators, "Time to enforced, second by second, of the writes that this controller served"),
		func(ctx context.Context, _ *struct{}) (*frame.Reply[client.Latency], error) {
			if err := s.Read(ctx, func(*store.View) error { return nil }); err != nil { // the token may have been revoked
				return nil, err
			}
			return &frame.Reply[client.Latency]{Body: s.Metrics.Recent.Latency(time.Now())}, nil
		})
	frame.Route(s.Server, frame.Op("get-metrics", "GET /metrics", frame.Operators, "This controller's metrics, in Prometheus's text format"), s.scrape)
}

// scrape answers without a quorum too, since that controller is the one to be watched. But it then speaks only of itself.
func (s routes) scrape(ctx context.Context, _ *struct{}) (*huma.StreamResponse, error) {
	registry := s.Metrics.Fleet
	if !frame.CallerOf(ctx).IsLocal() {
		check, cancel := context.WithTimeout(ctx, scrapePatience)
		defer cancel()
		switch err := s.Read(check, func(*store.View) error { return nil }); {
		case client.CodeOf(err) == client.CodeUnavailable:
			registry = s.Metrics.Withheld
		case err != nil:
			return nil, err
		}
	}
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		r, w := humago.Unwrap(ctx)
		promhttp.HandlerFor(prometheus.Gatherers{s.Opts.Registry, registry}, promhttp.HandlerOpts{}).ServeHTTP(w, r)
	}}, nil
}

// gaugeWriter returns the functions by which a collector gives out its gauges. No label names a tenant, or a
// host that is sound, since thousands of series would cost more than they tell.
func gaugeWriter(out chan<- prometheus.Metric, withheld bool) (gauge view.GaugeFunc, flag func(name, help string, on bool)) {
	gauge = func(name, help string, value float64, labels prometheus.Labels) {
		if withheld {
			value, help = unknownGauge, help+" It is -1, for unknown, while this controller has no quorum."
		}
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("palisade_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	return gauge, func(name, help string, on bool) { gauge(name, help, map[bool]float64{true: 1}[on], nil) }
}

// ownGauges reads the controller's own health when it is scraped.
type ownGauges struct{ *frame.Server }

func (g ownGauges) Describe(chan<- *prometheus.Desc) {}

func (g ownGauges) Collect(out chan<- prometheus.Metric) {
	gauge, flag := gaugeWriter(out, false)
	cluster := g.Backend.Consensus().Status()
	flag("has_leader", "Whether this controller knows of a leader.", cluster.Leader != 0)
	flag("halted", "Whether this controller has found that its state is not the cluster's, and so takes no part.", g.Backend.Consensus().Halted() != nil)
	flag("is_leader", "Whether this controller leads.", cluster.Leader == cluster.ID)
	gauge("term", "The consensus term, which grows with each election.", float64(cluster.Term), nil)
	gauge("commit_wait_seconds", "How long this controller has waited for any write to commit. A scrape makes one if none has lately.", g.Backend.Consensus().CommitWait().Seconds(), nil)

	var version float64
	g.Backend.Peek(func(st *store.View) { version = float64(st.Ledger().Version()) })
	gauge("version", "The newest version that this controller has applied.", version, nil)
	gauge("api_writes_queued", "Writes that wait for their turn to be committed.", float64(g.Writes.Waiting()), nil)
	gauge("api_reads_queued", "Reads, and work on policy files, that wait for their turn.", float64(g.Reads.Waiting()+g.LongReads.Waiting()+g.Files.Waiting()), nil)
	gaps, size := g.Opts.History.Status()
	gauge("history_bytes", "The size of this controller's history on disk.", float64(size), nil)
	g.Backend.Peek(func(st *store.View) {
		gaps = slices.DeleteFunc(gaps, func(gap history.Gap) bool { return gap.After == 0 || gap.Undone(st.Ledger()) })
	})
	gauge("history_gaps", "Ranges of versions that its history lacks, but for its start and those that a restore undid.", float64(len(gaps)), nil)
	flag("usage_failing", "Whether this controller has long failed to record usage, or to keep its copy of it.", g.Opts.Usage != nil && g.Opts.Usage.Trouble() != "")
	gauge("api_memory_bytes", "What open requests are charged for.", float64(g.Memory.Used()), nil)
}

// fleetGauges reads the replica when it is scraped.
type fleetGauges struct {
	*frame.Server
	withheld bool
}

func (g fleetGauges) Describe(chan<- *prometheus.Desc) {}

func (g fleetGauges) Collect(out chan<- prometheus.Metric) {
	gauge, flag := gaugeWriter(out, g.withheld)
	// A follower that is cut off, or catching up, knows these as they once were. So the alerts take the leader's.
	overview := g.Backend.Fleet()
	hosts := map[rollout.HostState]int{}
	var lag, oldest time.Duration
	var cloned int
	for _, h := range overview.Hosts {
		hosts[h.State]++
		lag = max(lag, h.Lag)
		if h.Cloned {
			cloned++
		}
	}
	if len(overview.Rollouts) > 0 {
		oldest = overview.Rollouts[0].Age
	}
	for hostState, lease := range fleet.Leases {
		gauge("hosts", "Hosts by the state of their lease.", float64(hosts[hostState]), prometheus.Labels{"lease": string(lease)})
	}
	gauge("hosts_cloned", "Hosts that two machines claim to be.", float64(cloned), nil)
	gauge("host_lag_max_seconds", "The age of the oldest change that some host has yet to acknowledge.", lag.Seconds(), nil)
	gauge("changes_pending", "Changes that are committed and not yet enforced.", float64(overview.Pending), nil)
	gauge("oldest_rollout_seconds", "The age of the oldest change that is not yet enforced.", oldest.Seconds(), nil)
	flag("witnesses_answer", "Whether enough witnesses are in touch for a dead host to be waited out.", len(overview.SilentWitnesses) == 0)

	var counts model.Counts
	var overdue time.Duration
	g.Backend.Peek(func(st *store.View) { counts, overdue = st.Counts(), st.VMsOverdue(g.Now()) })
	gauge("hosts_slow", "Hosts that have been late with changes for over a minute, and get no new VM.", float64(counts.SlowHosts), nil)
	gauge("tenants", "Tenants.", float64(counts.Tenants), nil)
	gauge("vms", "VMs.", float64(counts.VMs), nil)
	gauge("vms_at_flow_limit", "VMs for which a new flow was refused within the last minute, for want of room.", float64(counts.VMsAtFlowLimit), nil)
	gauge("vms_crashed", "VMs that have crashed, and that nobody has started or stopped since.", float64(counts.VMsCrashed), nil)
	gauge("vms_failed", "VMs that are to run, and that their hosts cannot start.", float64(counts.VMsFailed), nil)
	gauge("vm_expiry_overdue_seconds", "How long ago the most overdue VM was to end, of those that no operator holds.", overdue.Seconds(), nil)
	gauge("rules", "Rules.", float64(counts.Rules), nil)
	for use, n := range map[string]int{"used": counts.VMs - counts.RangedVMs, "free": counts.AddressesFree, "waiting": counts.AddressesWaiting} {
		gauge("addresses", "Pool addresses. A waiting one has lost its VM, but some host may still allow it.", float64(n), prometheus.Labels{"state": use})
	}
	if g.withheld { // the labels of the rest would tell of hosts
		return
	}
	cluster := g.Backend.Consensus().Status()
	g.Backend.Peek(func(st *store.View) {
		fleet.ZoneGauges(fleet.DescribeZones(st, overview, view.Controllers(st, cluster)), gauge)
		capacityGauges(st, g.Now(), gauge)
		slowHostGauges(st, gauge)
		vms.SnapshotGauges(st, overview, gauge)
		vms.ScheduleGauges(st, g.Now(), gauge)
		fleet.CertificateGauge(g.Server, st, flag)
	})
}
