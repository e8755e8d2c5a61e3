package bench

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/check"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// Report is the result of a run.
type Report struct {
	Workload string `json:"workload"`
	Seed     int64  `json:"seed"`
	Hosts    int    `json:"hosts"`
	// Stubs is how many of the hosts held no policy. Probes ran only between the others.
	Stubs  int    `json:"stubs"`
	VMs    int    `json:"vms"`
	Filter string `json:"filter"`
	Rig    Rig    `json:"rig"`
	// LoadS is the time until every VM ran.
	LoadS float64 `json:"load_s"`
	// JoinS is the part of it from the start of the agents until each host held a lease.
	JoinS float64 `json:"join_s"`
	// ColdStartS, if it was asked for, is the time from a power cut of every node until every VM ran again.
	ColdStartS float64 `json:"cold_start_s,omitempty"`
	Load
	Reads    *Reads        `json:"reads,omitempty"`
	StagesMs *StageReport  `json:"stages_ms,omitempty"`
	Queues   []QueueSecond `json:"queues,omitempty"`
	Flood    *FloodReport  `json:"flood,omitempty"`
	// ListSwapsMs are the times to enforced of the swaps of address lists and of DNS names, which are not among the changes.
	ListSwapsMs *Times `json:"list_swaps_ms,omitempty"`
	// NotEnforced counts the changes that were not enforced, by cause.
	NotEnforced map[string]int `json:"not_enforced,omitempty"`

	Probes                       check.Probes `json:"probes"`
	AddressesReusedAcrossTenants int          `json:"addresses_reused_across_tenants"`
	Expired                      int          `json:"expired,omitempty"` // rules and blocks
	HealthyLeasesLost            int          `json:"healthy_leases_lost"`

	// LongestStallS is the longest that a worker could not run, the load included.
	LongestStallS float64 `json:"longest_stall_s"`
	// StalledS is how long, from the first phase on, the driver or some part was waiting for a core or a disk.
	StalledS float64 `json:"stalled_s"`
	// ProductStalledS is how long one was waiting for cores that the product had taken. That excuses nothing, and is no part of StalledS.
	ProductStalledS float64 `json:"product_stalled_s"`
	// TunnelOverflows counts the packets that found a host's socket full. It may explain a lost probe, but the checker knows nothing of it.
	TunnelOverflows int `json:"tunnel_overflows"`

	Use
	// PerHost is the workers' use, shared out over their hosts.
	PerHost PerHost `json:"per_host"`

	Phases []PhaseReport `json:"phases"`
	Faults []FaultReport `json:"faults"`
	// BeforeFaults covers the changes that were due before the first fault, if there is one.
	BeforeFaults *Load `json:"before_faults,omitempty"`

	Check *check.Result `json:"check"`
	// Passed means that every promise held, in a run that could have shown otherwise.
	Passed bool `json:"passed"`
	// Why says what kept it from passing.
	Why string `json:"why,omitempty"`
}

// Load is what became of the changes that were due in some stretch of time.
type Load struct {
	Changes Changes `json:"changes"`
	// EnforcedMs runs from when a change was due until its client had the confirmation. A 429 is not retried.
	EnforcedMs Classes `json:"enforced_ms"`
	// If any change was refused, AcceptedMs leaves those out, and RefusedMs is how long they took to be refused.
	AcceptedMs *Classes `json:"accepted_ms,omitempty"`
	RefusedMs  *Classes `json:"refused_ms,omitempty"`
}

// Changes counts changes. Lost is known only for the whole run.
type Changes struct {
	Due      int `json:"due"`
	Enforced int `json:"enforced"`
	Refused  int `json:"refused"`
	// Unanswered had no outcome 40 s after the end.
	Unanswered int `json:"unanswered"`
	Lost       int `json:"lost"`
	// SendLagP99Ms is the driver's own lateness.
	SendLagP99Ms Figure `json:"send_lag_p99_ms"`
}

// Classes are the times to enforced of kinds of change. A change that both ends
// and starts facts is among the revocations and among the grants.
type Classes struct {
	All         Times `json:"all"`
	Revocations Times `json:"revocations"`
	Grants      Times `json:"grants"`
	LargeGroup  Times `json:"large_group"`
	// SmallTenants have up to 100 VMs.
	SmallTenants Times `json:"small_tenants"`
	VMCreate     Times `json:"vm_create"`
	// BesideJob are the revocations that other tenants made in a phase with a job.
	BesideJob Times `json:"beside_job"`
	// Bystanders are changes during a fault of hosts whose tenant had no VM on those.
	Bystanders Times `json:"bystanders"`
	// OtherControllers are changes during a controller's fault whose client never turned to that controller.
	OtherControllers Times `json:"other_controllers"`
}

// Times are percentiles in milliseconds.
type Times struct {
	Count int    `json:"count"`
	P50   Figure `json:"p50"`
	P99   Figure `json:"p99"`
	P999  Figure `json:"p999"`
	Max   Figure `json:"max"`
}

// Figure is a measured time, or Never.
type Figure float64

// Never stands for the time of something that did not happen. JSON has no
// infinity, and a null would pass for a small number in some comparisons.
const Never Figure = 1e12

func (f Figure) String() string {
	if f == Never {
		return "never"
	}
	return strconv.FormatFloat(float64(f), 'f', 1, 64)
}

func figure(d, unit time.Duration) Figure {
	if d == never {
		return Never
	}
	return Figure(round(float64(d) / float64(unit)))
}

func round(x float64) float64 { return math.Round(x*100) / 100 }

// Use is the work that some stretch of time took.
type Use struct {
	// UpdatesPerS is how many updates all hosts together received.
	UpdatesPerS int `json:"updates_per_s"`

	Controllers Resources `json:"controllers"`
	Workers     Resources `json:"workers"`
	Driver      Resources `json:"driver"`
}

// Resources are the mean cores of some processes together over the phases, and
// the most memory that any one of them has held.
type Resources struct {
	Cores    float64 `json:"cores"`
	MaxRSSMB int64   `json:"max_rss_mb"`
	// BusiestCores is the mean cores of the one that used most.
	BusiestCores float64 `json:"busiest_cores"`
}

// PerHost is the mean of what a packed host uses, its share of the bench's own records included.
type PerHost struct {
	Millicores float64 `json:"millicores"`
	RSSMB      float64 `json:"rss_mb"`
}

// PhaseReport covers the changes that were due in one phase. The controllers' memory is their most by its end.
type PhaseReport struct {
	Load
	Reads    *Reads         `json:"reads,omitempty"`
	StagesMs *StageReport   `json:"stages_ms,omitempty"`
	Spread   SpreadReport   `json:"spread"`
	Machines MachinesReport `json:"machines"`
	Use
}

// FaultReport covers the changes that were due while one fault lasted.
type FaultReport struct {
	Kind    workload.FaultKind `json:"kind"`
	Targets string             `json:"targets"`
	// LastedS is how long it was in full effect.
	LastedS float64 `json:"lasted_s"`
	// LeasesLost counts the leases of any hosts, healthy or not, that lapsed during it or within 15 s of its end.
	LeasesLost int `json:"leases_lost"`
	Load
	// After3S leaves out the first seconds, in which work is still moving off the faulty node.
	After3S Load `json:"after_3s"`
	// After12S also leaves out a failover, the wait for the hosts' leases, and the backlog of those.
	After12S Load `json:"after_12s"`
	// Return covers the 15 s after the fault's end.
	Return Load `json:"return"`
	// RecoveredS runs from the fault's end until its hosts hold a lease that they asked a replica for since. Up to 1 s means no delay.
	RecoveredS Figure `json:"recovered_s"`
}

// timesOf sorts its argument. A percentile is the nearest rank, never an interpolation.
func timesOf(d []time.Duration) Times {
	if len(d) == 0 {
		return Times{}
	}
	slices.Sort(d)
	at := func(perMille int) Figure { return figure(d[(len(d)*perMille+999)/1000-1], time.Millisecond) }
	return Times{len(d), at(500), at(990), at(999), at(1000)}
}

const smallTenant = 100 // VMs at most

// loadOf sums up the outcomes that keep accepts.
func (r *run) loadOf(outcomes []outcome, keep func(*outcome) bool) (l Load) {
	var lag []time.Duration
	var all, accepted, refused []*outcome
	for i := range outcomes {
		o := &outcomes[i]
		if o.repeat || !keep(o) {
			continue
		}
		lag, all = append(lag, o.sent.Sub(o.due)), append(all, o)
		switch o.state {
		case record.Enforced:
			l.Changes.Enforced++
			accepted = append(accepted, o)
		case record.Refused:
			refused = append(refused, o)
		default:
			l.Changes.Unanswered++
			accepted = append(accepted, o)
		}
	}
	l.Changes.Due, l.Changes.Refused, l.Changes.SendLagP99Ms = len(all), len(refused), timesOf(lag).P99
	l.EnforcedMs = r.classesOf(all, (*outcome).took)
	if len(refused) > 0 {
		l.AcceptedMs = new(r.classesOf(accepted, (*outcome).took))
		l.RefusedMs = new(r.classesOf(refused, func(o *outcome) time.Duration { return max(o.answered, o.sent).Sub(o.due) }))
	}
	return l
}

func (r *run) classesOf(outcomes []*outcome, took func(*outcome) time.Duration) Classes {
	var all, revocations, grants, large, small, creates, besideJob, bystanders, others []time.Duration
	for _, o := range outcomes {
		all = append(all, took(o))
		if o.tenant == workload.None {
			continue
		}
		count := func(class *[]time.Duration, belongs bool) {
			if belongs {
				*class = append(*class, took(o))
			}
		}
		revokes, phase := o.kind != workload.RuleAdd && o.kind != workload.BlockRemove && o.kind != workload.MemberAdd && o.kind != workload.VMCreate, &r.spec.Phases[o.phase]
		count(&revocations, revokes)
		count(&besideJob, revokes && phase.JobVMsPerS > 0 && int(o.tenant) != phase.JobTenant)
		count(&grants, o.kind != workload.RuleRemove && o.kind != workload.BlockAdd && o.kind != workload.MemberRemove && o.kind != workload.VMDelete)
		count(&large, o.large)
		count(&small, r.world.Tenants[o.tenant].Size <= smallTenant)
		count(&creates, o.kind == workload.VMCreate)
		count(&bystanders, r.isBystander(o))
		count(&others, o.detour == 0 && slices.ContainsFunc(r.faults, func(f injected) bool { return len(f.controllers) > 0 && f.lasts(o.due) }))
	}
	return Classes{timesOf(all), timesOf(revocations), timesOf(grants), timesOf(large), timesOf(small), timesOf(creates), timesOf(besideJob), timesOf(bystanders), timesOf(others)}
}

func (f *injected) lasts(at record.Time) bool { return f.beginning <= at && at < f.undone }

func (r *run) isBystander(o *outcome) (is bool) {
	for i := range r.faults {
		if f := &r.faults[i]; len(f.hosts) > 0 && f.lasts(o.due) {
			if f.tenants[o.tenant] {
				return false
			}
			is = true
		}
	}
	return is
}

func (r *run) summarise(report *Report, outcomes []outcome, leases [][]fleet.Lease, lapses []record.Span) {
	for _, f := range r.faults {
		for _, p := range r.log.placements {
			if f.lasts(p.at) && slices.Contains(f.hosts, p.host) {
				f.tenants[p.tenant] = true
			}
		}
	}
	report.Load, report.NotEnforced = r.loadOf(outcomes, func(*outcome) bool { return true }), r.log.errors
	for i := range r.spec.Phases {
		report.Phases[i].Load = r.loadOf(outcomes, func(o *outcome) bool { return int(o.phase) == i })
	}
	if len(r.faults) > 0 {
		// A change that is due just before a fault is held up by it too.
		first := slices.MinFunc(r.faults, func(a, b injected) int { return cmp.Compare(a.beginning, b.beginning) }).beginning.Add(-time.Second)
		report.BeforeFaults = new(r.loadOf(outcomes, func(o *outcome) bool { return o.due < first }))
	}
	report.Faults = []FaultReport{}
	for i := range r.faults {
		f := &r.faults[i]
		lost := slices.DeleteFunc(slices.Clone(lapses), func(l record.Span) bool { return l.From < f.beginning || l.From > f.undone.Add(15*time.Second) })
		report.Faults = append(report.Faults, FaultReport{
			LastedS: round(f.undoing.Sub(f.begun).Seconds()), LeasesLost: len(lost),
			Kind: f.Kind, Targets: f.describeTargets(), RecoveredS: figure(r.recovery(f, leases), time.Second),
			Load:     r.loadOf(outcomes, func(o *outcome) bool { return f.lasts(o.due) }),
			After3S:  r.loadOf(outcomes, func(o *outcome) bool { return f.lasts(o.due) && o.due >= f.beginning.Add(3*time.Second) }),
			After12S: r.loadOf(outcomes, func(o *outcome) bool { return f.lasts(o.due) && o.due >= f.beginning.Add(12*time.Second) }),
			Return:   r.loadOf(outcomes, func(o *outcome) bool { return f.undoing <= o.due && o.due < f.undone.Add(15*time.Second) }),
		})
	}
}

// resources compares two readings of the same processes.
func resources(before, after []fleet.Status, over time.Duration) (r Resources) {
	for i, s := range after {
		cores := float64(s.CPU-before[i].CPU) / float64(over)
		r.Cores, r.BusiestCores, r.MaxRSSMB = r.Cores+cores, max(r.BusiestCores, round(cores)), max(r.MaxRSSMB, s.MaxRSS>>20)
	}
	r.Cores = round(r.Cores)
	return r
}

func useBetween(before, after usages) Use {
	over := after.at.Sub(before.at)
	var updates int64
	for i, s := range after.workers {
		updates += s.Updates - before.workers[i].Updates
	}
	return Use{
		UpdatesPerS: int(float64(updates) / over.Seconds()),
		Controllers: resources(before.controllers, after.controllers, over),
		Workers:     resources(before.workers, after.workers, over),
		Driver:      resources(before.driver, after.driver, over),
	}
}

func (r *Report) setUsage(before, after usages) {
	r.Use = useBetween(before, after)
	var memory int64
	for _, s := range after.workers {
		memory += s.MaxRSS
		r.TunnelOverflows += s.Overflows
	}
	live := float64(r.Hosts - r.Rig.IdleHosts)
	r.PerHost = PerHost{round(1000 * r.Workers.Cores / live), round(float64(memory) / (1 << 20) / live)}
}

func (r *Report) judge(result *check.Result) {
	r.Why = strings.Trim(r.Why+"; "+WhyFailed(result), "; ")
	r.Check, r.Passed = result, r.Why == ""
	r.Probes, r.Changes.Lost = result.Probes, result.LostChanges
	r.AddressesReusedAcrossTenants, r.HealthyLeasesLost = result.AddressesReusedAcrossTenants, result.HealthyLeasesLost
	r.Expired = result.Expired
}

// Passes tells whether every promise held, in a run that could have shown otherwise.
func Passes(result *check.Result) bool { return result.Held() && result.Inconclusive() == "" }
