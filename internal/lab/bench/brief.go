package bench

import (
	"cmp"
	"fmt"
	"io"
)

// WriteBrief writes the report in a few lines, for comparing many runs. Its times leave refused changes out.
func (r *Report) WriteBrief(w io.Writer) {
	fmt.Fprintf(w, "%s seed %d: %d hosts, %d stubs; join %.0f s, load %.0f s; stalled %.2f s\n", r.Workload, r.Seed, r.Hosts, r.Stubs, r.JoinS, r.LoadS, r.StalledS)
	for i := 0; i < len(r.Phases) && len(r.Phases) > 1; i++ {
		fmt.Fprintf(w, "phase %d: %s; %.1f cores\n", i, r.Phases[i].brief(), r.Phases[i].Controllers.Cores)
	}
	for i, f := range r.Faults {
		fmt.Fprintf(w, "fault %d: %s, bystanders %v, after 12 s %v, on return %v; lasted %.1f s, %d leases lost, recovered in %v s\n",
			i, f.brief(), f.accepted().Bystanders.P99, f.After12S.accepted().All.P99, f.Return.accepted().All.P99, f.LastedS, f.LeasesLost, f.RecoveredS)
	}
	fmt.Fprintf(w, "all: %s; send lag %v\n", r.brief(), r.Changes.SendLagP99Ms)
	if len(r.NotEnforced) > 0 {
		fmt.Fprintln(w, "not enforced:", r.NotEnforced)
	}
	r.Reads.write(w)
	r.Flood.write(w)
	r.writeListSwaps(w)
	r.StagesMs.write(w)
	fmt.Fprintf(w, "cores: controllers %.2f (busiest %.2f, %d MB), workers %.1f (busiest %.2f), driver %.2f; %d updates/s\n",
		r.Controllers.Cores, r.Controllers.BusiestCores, r.Controllers.MaxRSSMB, r.Workers.Cores, r.Workers.BusiestCores, r.Driver.Cores, r.UpdatesPerS)
	r.Rig.write(w)
	switch {
	case !r.Check.Held():
		fmt.Fprintln(w, "BROKEN:", r.Why)
	case !r.Passed:
		fmt.Fprintln(w, "INCONCLUSIVE:", r.Why)
	default:
		fmt.Fprintln(w, "Every promise held.")
	}
}

func (l *Load) accepted() *Classes { return cmp.Or(l.AcceptedMs, &l.EnforcedMs) }

func (l *Load) brief() string {
	c, t := l.Changes, l.accepted()
	return fmt.Sprintf("%d due, %d refused; ms p50 %v p99 %v max %v; p99 of revocations %v, small %v, creates %v",
		c.Due, c.Refused, t.All.P50, t.All.P99, t.All.Max, t.Revocations.P99, t.SmallTenants.P99, t.VMCreate.P99)
}

func (r *Reads) write(w io.Writer) {
	if r != nil {
		fmt.Fprintf(w, "reads: %d due, %d failed; ms p50 %v p99 %v; pages p50 %v p99 %v\n", r.Due, r.Failed, r.ObjectMs.P50, r.ObjectMs.P99, r.PageMs.P50, r.PageMs.P99)
	}
}

func (r *StageReport) write(w io.Writer) {
	if r == nil {
		return
	}
	fmt.Fprint(w, "mean ms, of all/the slowest 1%:")
	for _, stage := range stageNames {
		fmt.Fprintf(w, " %s %v/%v", stage, r.All[stage], r.Slowest[stage])
	}
	fmt.Fprintln(w)
}
