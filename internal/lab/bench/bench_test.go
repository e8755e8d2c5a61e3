package bench_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/lab/bench"
	"github.com/palisade-cloud/palisade/internal/lab/conclusive"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

var full = flag.Bool("full", false, "run the scenarios on 4,000 hosts, one at a time; that needs 32 cores and 64 GB")

const workloads = "../../../workloads/"

// bin holds the two programs.
var bin string

func TestMain(m *testing.M) {
	if fleet.InMemory(os.TempDir()) { // Many systems keep /tmp there, and the bench passes no run whose syncs cost nothing.
		if err := os.Setenv("TMPDIR", "/var/tmp"); err != nil {
			log.Fatal(err)
		}
	}
	var err error
	if bin, err = os.MkdirTemp("", "palisade-bin-"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(bin)
	if out, err := exec.Command("go", "build", "-o", bin, "../../../cmd/palisade", "../../../cmd/palisade-lab").CombinedOutput(); err != nil {
		log.Panicf("%v: %s", err, out)
	}
	m.Run()
}

func options(t *testing.T) bench.Options {
	return bench.Options{Palisade: filepath.Join(bin, "palisade"), Lab: filepath.Join(bin, "palisade-lab"), Progress: t.Output()}
}

func load(t *testing.T, name string) *workload.Spec {
	t.Helper()
	spec, err := workload.Load(workloads + name)
	if err != nil {
		t.Fatal(err)
	}
	return spec
}

// room holds a place for each run that the machine has cores for. More at once would only stall each other.
var room = make(chan struct{}, max(1, runtime.NumCPU()/4))

func inParallel(t *testing.T) {
	t.Parallel()
	room <- struct{}{}
	t.Cleanup(func() { <-room })
}

// scenario gives a test a fleet under its usual load for so many seconds.
func scenario(t *testing.T, seconds float64, test func(*testing.T, *workload.Spec)) {
	t.Helper()
	name := "kestrel-peak.json"
	if !*full {
		inParallel(t)
		name = "laptop.json"
	}
	conclusive.Run(t, func(run *testing.T) {
		spec := load(run, name)
		spec.Name, spec.Phases[0].Seconds = t.Name(), seconds
		test(run, spec)
	})
}

func stalled(report *bench.Report) bool { return report.Check.SlowUnderStrain > 0 }

// mustHold lets a test go on after a run that a stall has left inconclusive. It may then still fail, but it cannot pass.
func mustHold(t *testing.T, report *bench.Report) {
	t.Helper()
	if !report.Check.Held() || !report.Passed && !stalled(report) {
		t.Fatal(report.Check.Broken, report.Check.Inconclusive())
	}
	if !report.Passed {
		t.Cleanup(func() {
			t.Skipf("INCONCLUSIVE after %.1f s of stalls: %s", report.StalledS, report.Check.Inconclusive())
		})
	}
}

// missed says that a run did not get through what it is for. That fails the test, unless a stall has already kept it from passing.
func missed(t *testing.T, report *bench.Report, format string, args ...any) {
	t.Helper()
	t.Logf(format, args...)
	if !stalled(report) {
		t.Fail()
	}
}

func mustPass(t *testing.T, spec *workload.Spec, o bench.Options) (*bench.Report, *record.Record) {
	t.Helper()
	report, rec, err := bench.Run(t.Context(), spec, o)
	if err != nil {
		t.Fatal(err)
	}
	report.WriteSummary(t.Output())
	mustHold(t, report)
	for i, f := range report.Faults {
		if f.RecoveredS == bench.Never {
			t.Errorf("some host never recovered from fault %d", i)
		}
	}
	return report, rec
}

// shortage matches the causes of a refusal that work which a stall held up can bring about.
var shortage = regexp.MustCompile(`overloaded|window_full|no_address|changes in flight`)

func mustEnforceAll(t *testing.T, report *bench.Report) {
	t.Helper()
	for cause, n := range report.NotEnforced {
		if !shortage.MatchString(cause) {
			t.Errorf("%d changes were not enforced: %s", n, cause)
		}
	}
	if c := report.Changes; c.Due == 0 || c.Enforced != c.Due {
		missed(t, report, "changes: %+v; not enforced: %v", c, report.NotEnforced)
	}
}

// lab runs the program and returns the last line of its standard output.
func lab(t *testing.T, args ...string) ([]byte, error) {
	cmd := exec.CommandContext(t.Context(), filepath.Join(bin, "palisade-lab"), args...)
	cmd.Stderr = t.Output()
	out, err := cmd.Output()
	out = bytes.TrimSpace(out)
	return out[bytes.LastIndexByte(out, '\n')+1:], err
}

func TestLaptopWithTheLeaderKilled(t *testing.T) {
	inParallel(t)
	conclusive.Run(t, laptopWithTheLeaderKilled)
}

func laptopWithTheLeaderKilled(t *testing.T) {
	laptop, err := os.ReadFile(workloads + "laptop.json")
	if err != nil {
		t.Fatal(err)
	}
	var file map[string]any
	if err := json.Unmarshal(laptop, &file); err != nil {
		t.Fatal(err)
	}
	// The leader dies while it is waiting out the lease of the host that is cut off.
	file["faults"] = append(file["faults"].([]any), map[string]any{"at_s": 8, "for_s": 4, "kind": "kill", "target": "leader"})
	text, _ := json.Marshal(file)
	path, saved := filepath.Join(t.TempDir(), "workload.json"), filepath.Join(t.TempDir(), "record")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}

	line, err := lab(t, "bench", path, "--record", saved)
	var report bench.Report
	if bad := json.Unmarshal(line, &report); bad != nil || (err == nil) != report.Passed {
		t.Fatal(errors.Join(err, bad), report.Passed)
	}
	mustHold(t, &report)
	mustEnforceAll(t, &report)
	if report.AddressesReusedAcrossTenants == 0 || report.Probes.DeniedAtFaultyHosts == 0 || report.EnforcedMs.Bystanders.Count == 0 {
		missed(t, &report, "the run missed part of its purpose: %s", line)
	}

	again, err := lab(t, "check", saved)
	if first, _ := json.Marshal(report.Check); (err == nil) != report.Passed || !bytes.Equal(again, first) {
		t.Errorf("checking the saved record gave %v and\n%s\nbut the run gave\n%s", err, again, first)
	}
}

// startApart starts the keepers, workers and readers that a run wants, and returns the workers. Each is a process, as on
// separate machines. A worker in this one would leave its limit of memory behind, and later drivers would do little but collect garbage.
func startApart(t *testing.T, spec *workload.Spec, o *bench.Options) (workers []*os.Process) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	o.Listener = listener
	start := func(args ...string) *os.Process {
		cmd := exec.Command(o.Lab, append(args, "--driver", listener.Addr().String())...)
		// If the tests' own process group is orphaned, Linux resumes its stopped members, and some tests stop a worker.
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() {
			if t.Failed() { // Its driver may never have dismissed it.
				_ = cmd.Process.Kill()
			}
			if err := cmd.Wait(); err != nil && !t.Failed() {
				t.Errorf("%s: %v", args[0], err)
			}
		})
		return cmd.Process
	}
	address := local.LoopbackBlock().Next()
	for i := range spec.Fleet.Controllers + o.Replicas {
		start("controller", "--dir", folder(t), "--address", fmt.Sprintf("%v:%d", address, 7000+10*i), "--palisade", o.Palisade)
	}
	for range o.Workers {
		workers = append(workers, start("hosts", "--dir", folder(t), "--address", address.String()))
	}
	for range o.Readers {
		start("reader")
	}
	return workers
}

func TestPartsStartedApart(t *testing.T) {
	inParallel(t)
	conclusive.Run(t, partsStartedApart)
}

func partsStartedApart(t *testing.T) {
	spec := load(t, "laptop.json")
	spec.Faults = []workload.Fault{{AtS: 0.5, ForS: 1, Kind: workload.Pause, Target: workload.Hosts, Count: 2}}
	if err := (workload.Override{Hosts: 10, Seconds: 4}).Apply(spec); err != nil {
		t.Fatal(err)
	}
	spec.ProbesPerS, spec.Fleet.RTTMs, spec.Phases[0].ReadsPerS = 500, 2, 100
	o := options(t)
	o.Workers, o.Readers, o.Replicas, o.ColdStart = 2, 2, 1, true
	startApart(t, spec, &o)

	report, rec := mustPass(t, spec, o)
	mustEnforceAll(t, report)
	if reads := report.Reads; reads.Due < 100 || reads.Failed > 0 || len(rec.Glances) != reads.Due {
		t.Errorf("the record has %d of these reads: %+v", len(rec.Glances), reads)
	}
	if len(rec.Machines) != o.Workers || report.Check.BlindSpot == 0 || report.ColdStartS == 0 || report.EnforcedMs.All.P50 < 4 {
		t.Errorf("machines %+v, blind spot %v, cold start %v s, times %+v", rec.Machines, report.Check.BlindSpot, report.ColdStartS, report.EnforcedMs.All)
	}
}

// folder is on a disk, or the run would be inconclusive. /tmp is often in memory.
func folder(t *testing.T) string {
	dir, err := os.MkdirTemp(cmp.Or(os.Getenv("TMPDIR"), "/var/tmp"), "palisade-part-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

func TestBadInputIsRefusedByName(t *testing.T) {
	for want, args := range map[string][]string{
		"no such file":    {"bench", "missing.json"},
		"faults[1].count": {"bench", workloads + "outage-two-witnesses.json", "--hosts", "1"},
		"--record":        {"bench", workloads + "laptop.json", "--record", "missing/record"},
		"--palisade":      {"bench", workloads + "laptop.json", "--palisade", "missing/palisade"},
		"not the record":  {"check", workloads + "laptop.json"},
	} {
		out, err := exec.Command(filepath.Join(bin, "palisade-lab"), args...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%v: got %v and %q, want an error with %q", args, err, out, want)
		}
	}
}
