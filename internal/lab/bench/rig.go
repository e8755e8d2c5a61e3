package bench

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/check"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// Rig says what the bench itself saved, left out or added, and where the run's time went.
type Rig struct {
	// Cached says that the controllers began from the disks of an earlier run's load.
	Cached bool `json:"cached"`
	// IdleHosts were enrolled and given VMs, but never ran.
	IdleHosts int `json:"idle_hosts"`
	// WarmStubs began at the load's last version, and pulled no snapshot of the tenants that they then held.
	WarmStubs int `json:"warm_stubs"`
	// WitnessesApart is how many witnesses were in a worker of their own as the first phase began.
	WitnessesApart int `json:"witnesses_apart"`
	// RepeatedDeletes stood in for refused ones. They are checked, but are in no count or time of changes.
	RepeatedDeletes int `json:"repeated_deletes"`
	// WorkerCollections is how often all workers together collected garbage during the phases.
	WorkerCollections int `json:"worker_collections"`

	Steps []Step `json:"steps"`
}

// Step is one part of a run.
type Step struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
}

// step times some work, and names it in any error. A part that ends by itself is the likelier cause of that.
func (r *run) step(ctx context.Context, name string, work func(context.Context) error) error {
	began := time.Now()
	err := work(ctx)
	r.rig.Steps = append(r.rig.Steps, Step{name, round(time.Since(began).Seconds())})
	if err == nil {
		return nil
	} else if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return fmt.Errorf("in the step %q, after %.0f s: %w", name, time.Since(began).Seconds(), err)
}

// describeFleet notes how the hosts stand as the first phase begins.
func (r *run) describeFleet(ctx context.Context) error {
	all, err := statuses(ctx, r.workers)
	if err != nil {
		return err
	}
	r.rig.IdleHosts, r.rig.WarmStubs = len(r.hosts)-r.live, max(0, r.stubs-sumOf(all).StubResets)
	if r.layout.witnesses == 0 {
		return nil
	}
	status, err := r.operator.Status(ctx)
	for h := workload.HostIx(0); err == nil && int(h) < r.layout.witnesses; h++ {
		if slices.Contains(status.Witnesses, hostName(h)) {
			r.rig.WitnessesApart++
		}
	}
	return err
}

func (r *Rig) write(w io.Writer) {
	fmt.Fprintf(w, "rig: %s load, %d idle hosts, %d warm stubs, %d witnesses apart, %d deletes repeated, %d collections in workers; seconds:",
		map[bool]string{true: "cached", false: "fresh"}[r.Cached], r.IdleHosts, r.WarmStubs, r.WitnessesApart, r.RepeatedDeletes, r.WorkerCollections)
	for _, s := range r.Steps {
		fmt.Fprintf(w, " %s %.0f", s.Name, s.Seconds)
	}
	fmt.Fprintln(w)
}

// WhyFailed gives each broken promise with its first violation, or else what the run lacks. It is empty if the run passes.
func WhyFailed(result *check.Result) string {
	if result.Held() {
		return result.Inconclusive()
	}
	var reasons []string
	for _, promise := range slices.Sorted(maps.Keys(result.Broken)) {
		first := result.Violations[slices.IndexFunc(result.Violations, func(v check.Violation) bool { return v.Promise == promise })]
		reasons = append(reasons, fmt.Sprintf("%s broke %d times, first at %.1f s: %s", promise, result.Broken[promise], first.At.Seconds(), first.Text))
	}
	return strings.Join(reasons, "; ")
}
