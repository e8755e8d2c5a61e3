package bench_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/lab/conclusive"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

func TestARegionOnStubsLosesAZone(t *testing.T) {
	inParallel(t)
	conclusive.Run(t, regionOnStubsLosesAZone)
}

func regionOnStubsLosesAZone(t *testing.T) {
	spec := load(t, "region.json")
	if err := (workload.Override{Hosts: 48, Rate: 40, Seconds: 10}).Apply(spec); err != nil {
		t.Fatal(err)
	}
	spec.Faults = []workload.Fault{{AtS: 9, ForS: 1, Kind: workload.Reboot, Target: workload.Zones, Count: 1}}
	spec.Phases[4].VMChurnPerMin = 0 // a create may rightly fail with its host
	o := options(t)
	o.RealHosts = 24
	report, rec := mustPass(t, spec, o)
	mustEnforceAll(t, report)

	if targets := report.Faults[0].Targets; report.Stubs != 24 || !strings.HasPrefix(targets, "16 hosts, controller-") {
		t.Errorf("there were %d stubs, and the fault hit %s", report.Stubs, targets)
	}
	if report.Rig.WarmStubs != report.Stubs {
		t.Errorf("only %d stubs were spared their snapshots", report.Rig.WarmStubs)
	}
	for _, send := range rec.Sends {
		if spec.Rack(workload.HostIx(send.Host-1)) >= spec.Fleet.Racks/2 {
			t.Fatalf("host %d is a stub, but sent a probe", send.Host)
		}
	}
	if job := report.Phases[3].EnforcedMs.VMCreate.Count; job < spec.JobVMs() || spec.JobVMs() == 0 {
		t.Errorf("the job of %d VMs made %d creates", spec.JobVMs(), job)
	}
	if reads := report.Reads; reads.Failed > 0 || reads.PageMs.Count == 0 || report.Check.ReadsChecked < reads.Due {
		missed(t, report, "%d reads were checked, of %+v", report.Check.ReadsChecked, reads)
	}
	// No zone holds a majority, so each commit takes a round trip between two.
	if stages := report.Phases[0].StagesMs; stages == nil || float64(stages.All["commit"]) < spec.Fleet.ZoneRTTMs || stages.All["second_barrier"] == 0 {
		missed(t, report, "the first phase's stages: %+v", stages)
	}
}

func TestOnlyTheLiveHostsRun(t *testing.T) {
	inParallel(t)
	conclusive.Run(t, onlyTheLiveHostsRun)
}

func onlyTheLiveHostsRun(t *testing.T) {
	spec := load(t, "region.json")
	if err := (workload.Override{Hosts: 48, Rate: 40, Seconds: 3}).Apply(spec); err != nil {
		t.Fatal(err)
	}
	spec.Fleet.Racks, spec.Fleet.Controllers = 12, 3
	spec.Faults = []workload.Fault{{AtS: 1, ForS: 0.1, Kind: workload.Pause, Target: workload.Hosts, Count: 48}}
	o := options(t)
	o.RealHosts, o.LiveHosts, o.HostsPerProcess = 16, 32, 32
	report, rec := mustPass(t, spec, o)
	mustEnforceAll(t, report)
	if rig := report.Rig; rig.IdleHosts != 16 || report.Stubs != 16 || rig.WitnessesApart != 5 || len(rec.Faults[0].Hosts) != 32 {
		t.Errorf("%d stubs, a fault of %s, and %+v", report.Stubs, report.Faults[0].Targets, rig)
	}
}

func TestALoadIsCachedForItsOwnBuildAndSeed(t *testing.T) {
	inParallel(t)
	conclusive.Run(t, loadIsCached)
}

func loadIsCached(t *testing.T) {
	spec := load(t, "laptop.json")
	spec.Faults, spec.Phases[0].Seconds = nil, 2
	o := options(t)
	o.RealHosts, o.CacheDir = 20, folder(t)
	run := func(what string, cached bool) {
		t.Helper()
		if report, _ := mustPass(t, spec, o); report.Rig.Cached != cached || report.Rig.WarmStubs != report.Stubs {
			t.Errorf("%s: %+v", what, report.Rig)
		}
	}
	run("the first run", false)
	o.RealHosts, spec.Phases[0].ReadsPerS = 30, 100
	run("one with other phases and stubs", true)

	program, err := os.ReadFile(o.Palisade)
	if err != nil {
		t.Fatal(err)
	}
	o.Palisade = filepath.Join(folder(t), "palisade")
	if err := os.WriteFile(o.Palisade, append(program, 0), 0o700); err != nil {
		t.Fatal(err)
	}
	run("another build", false)
	spec.Seed++
	run("another seed", false)
}
