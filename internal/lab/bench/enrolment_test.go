package bench_test

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/lab/bench"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// Hosts that are short of CPU must not spend it on asking again, or the first of them to join lose their leases.
// They stall by design, so the run is not held to its times, and no test that is runs beside it.
// The fewer cores it has, the harder it is: try it on two.
func TestHostsThatStartAtOnceKeepTheirFirstLeases(t *testing.T) {
	spec := load(t, "mass-enrolment.json")
	if err := (workload.Override{Hosts: 1280, Seconds: 3}).Apply(spec); err != nil {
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
