package bench_test

import (
	"cmp"
	"flag"
	"runtime"
	"testing"

	"github.com/palisade-cloud/palisade/internal/lab/bench"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

var hostsPerCore = flag.Int("hosts-per-core", 0, "how many hosts start at once for each core, which nothing else may use")

// Hosts that are short of CPU must not spend it on asking again, or the first of them to join lose their leases.
// They stall by design, so the run is not held to its times. Only `make test-enrolment` starves them on any machine.
func TestHostsThatStartAtOnceKeepTheirFirstLeases(t *testing.T) {
	inParallel(t)
	spec := load(t, "mass-enrolment.json")
	if err := (workload.Override{Hosts: cmp.Or(*hostsPerCore*runtime.NumCPU(), 1280), Seconds: 3}).Apply(spec); err != nil {
		t.Fatal(err)
	}
	spec.Seed = 21907
	o := options(t)
	o.HostsPerProcess = 100
	report, _, err := bench.Run(t.Context(), spec, o)
	if err != nil {
		t.Fatal(err)
	}
	report.WriteSummary(t.Output())
	if c := report.Check; c.HealthyLeasesLost+c.Probes.WronglyAllowed > 0 {
		t.Errorf("%d healthy hosts lost their lease, and %d packets were wrongly allowed", c.HealthyLeasesLost, c.Probes.WronglyAllowed)
	}
}
