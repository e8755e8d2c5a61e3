package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/lab/check"
)

// WriteSummary writes the report for people.
func (r *Report) WriteSummary(w io.Writer) {
	fmt.Fprintf(w, "\n%s, seed %d: %d hosts and %d VMs on the %s filter, loaded in %.1f s\n", r.Workload, r.Seed, r.Hosts, r.VMs, r.Filter, r.LoadS)
	if r.Stubs > 0 {
		fmt.Fprintf(w, "%d of the hosts were stubs, and probes ran between the other %d\n", r.Stubs, r.Hosts-r.Stubs-r.Rig.IdleHosts)
	}
	r.Rig.write(w)
	if r.ColdStartS > 0 {
		fmt.Fprintf(w, "cold start: %.1f s\n", r.ColdStartS)
	}
	c := r.Changes
	fmt.Fprintf(w, "changes: %d due, %d enforced, %d refused, %d unanswered, %d lost; sent at most %v ms late at p99\n",
		c.Due, c.Enforced, c.Refused, c.Unanswered, c.Lost, c.SendLagP99Ms)
	for _, cause := range slices.Sorted(maps.Keys(r.NotEnforced)) {
		fmt.Fprintf(w, "  %d: %s\n", r.NotEnforced[cause], cause)
	}

	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nMS TO ENFORCED\tCOUNT\tP50\tP99\tP99.9\tMAX\t")
	row := func(name string, t Times) {
		if t.Count > 0 {
			fmt.Fprintf(table, "%s\t%d\t%v\t%v\t%v\t%v\t\n", name, t.Count, t.P50, t.P99, t.P999, t.Max)
		}
	}
	e := r.EnforcedMs
	row("all", e.All)
	row("revocations", e.Revocations)
	row("grants", e.Grants)
	row("large groups", e.LargeGroup)
	row("small tenants", e.SmallTenants)
	row("VM creates", e.VMCreate)
	row("revocations beside a job", e.BesideJob)
	row("bystanders", e.Bystanders)
	for i := 0; i < len(r.Phases) && len(r.Phases) > 1; i++ {
		row(fmt.Sprint("phase ", i), r.Phases[i].EnforcedMs.All)
		row("  small tenants", r.Phases[i].EnforcedMs.SmallTenants)
	}
	if r.BeforeFaults != nil {
		row("before any fault", r.BeforeFaults.EnforcedMs.All)
		row("  small tenants", r.BeforeFaults.EnforcedMs.SmallTenants)
	}
	for i, f := range r.Faults {
		row(fmt.Sprint("during fault ", i), f.EnforcedMs.All)
		row("  after 3 s", f.After3S.EnforcedMs.All)
		row("  after 12 s", f.After12S.EnforcedMs.All)
		row("  bystanders", f.EnforcedMs.Bystanders)
		row("  by other controllers", f.EnforcedMs.OtherControllers)
		row("  in the 15 s after it", f.Return.EnforcedMs.All)
	}
	if r.RefusedMs != nil {
		row("accepted changes", r.AcceptedMs.All)
		row("  small tenants", r.AcceptedMs.SmallTenants)
		row("until refused", r.RefusedMs.All)
		row("  revocations", r.RefusedMs.Revocations)
		row("  grants", r.RefusedMs.Grants)
		row("  small tenants", r.RefusedMs.SmallTenants)
	}
	table.Flush()

	fmt.Fprintln(w)
	r.Reads.write(w)
	r.Flood.write(w)
	r.writeListSwaps(w)
	r.StagesMs.write(w)
	for i, f := range r.Faults {
		fmt.Fprintf(w, "fault %d, %s of %s: %d leases lost; seconds to recover: %v\n", i, f.Kind, f.Targets, f.LeasesLost, f.RecoveredS)
	}
	fmt.Fprintf(w, "hosts received %d updates a second\n", r.UpdatesPerS)
	fmt.Fprintf(w, "cores (and MB of the largest process): controllers %.2f (%d), workers %.2f (%d), driver %.2f (%d)\n",
		r.Controllers.Cores, r.Controllers.MaxRSSMB, r.Workers.Cores, r.Workers.MaxRSSMB, r.Driver.Cores, r.Driver.MaxRSSMB)
	fmt.Fprintf(w, "each host: %.2f millicores and %.2f MB; the busiest worker: %.2f cores; all hosts joined in %.1f s\n",
		r.PerHost.Millicores, r.PerHost.RSSMB, r.Workers.BusiestCores, r.JoinS)
	if r.StalledS > 0 {
		fmt.Fprintf(w, "the driver or a part waited for a core or a disk for %.2f s\n", r.StalledS)
	}
	if r.ProductStalledS > 0 {
		fmt.Fprintf(w, "the product itself filled the cores for %.2f s, which excuses nothing\n", r.ProductStalledS)
	}
	if r.LongestStallS >= 1 {
		fmt.Fprintf(w, "a worker could not run for %.1f s; its hosts lose their leases from %v on\n", r.LongestStallS, timing.Lease-timing.Renew)
	}
	if r.TunnelOverflows > 0 {
		fmt.Fprintf(w, "%d packets found a host's socket full; net.core.rmem_max should be at least 4 MiB\n", r.TunnelOverflows)
	}
	WriteJudgement(w, r.Check)
}

// WriteJudgement writes the checker's result for people.
func WriteJudgement(w io.Writer, r *check.Result) {
	p := r.Probes
	fmt.Fprintf(w, "probes: %d sent, %d delivered; %d had to be allowed and %d denied\n", p.Sent, p.Delivered, p.MustAllow, p.MustDeny)
	fmt.Fprintf(w, "  %d wrongly allowed, %d wrongly denied, %d denied at faulty hosts, %d lost in transit\n",
		p.WronglyAllowed, p.WronglyDenied, p.DeniedAtFaultyHosts, p.LostInTransit)
	fmt.Fprintf(w, "%d addresses reused across tenants, %d healthy leases lost; %d reads, %d tenants and %d digests compared\n",
		r.AddressesReusedAcrossTenants, r.HealthyLeasesLost, r.ReadsChecked, r.TenantsCompared, r.DigestsCompared)
	if r.BlindSpot > 0 {
		fmt.Fprintf(w, "the machines' clocks could hide a violation of up to %v\n", r.BlindSpot)
	}
	for _, v := range r.Violations {
		fmt.Fprintln(w, " ", v)
	}
	for _, promise := range slices.Sorted(maps.Keys(r.Broken)) {
		fmt.Fprintf(w, "BROKEN: %s, %d times\n", promise, r.Broken[promise])
	}
	if why := r.Inconclusive(); why != "" {
		fmt.Fprintf(w, "INCONCLUSIVE: %s\n", why)
	} else if r.Held() {
		fmt.Fprintln(w, "Every promise held.")
	}
}
