package main

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/palisade-cloud/palisade/internal/lab/conclusive"
)

func TestDemo(t *testing.T) {
	t.Parallel()
	conclusive.Run(t, runDemo)
}

func runDemo(t *testing.T) {
	tmp := t.TempDir()
	cmd := exec.CommandContext(t.Context(), self, "demo")
	cmd.Env = append(os.Environ(), "TMPDIR="+tmp)
	out, err := cmd.CombinedOutput()
	if err != nil && bytes.Contains(out, []byte("INCONCLUSIVE")) {
		t.Skipf("%s", out)
	}
	if err != nil || !bytes.Contains(out, []byte("No packet was wrongly allowed")) {
		t.Fatalf("%v\n%s", err, out)
	}
	if left, _ := os.ReadDir(tmp); len(left) > 0 {
		t.Errorf("it left %v behind", left)
	}
}

// descendants lists the living processes under pid.
func descendants(pid string) (all []string) {
	threads, _ := filepath.Glob("/proc/" + pid + "/task/*/children")
	for _, path := range threads {
		children, _ := os.ReadFile(path)
		for child := range strings.FieldsSeq(string(children)) {
			all = append(append(all, child), descendants(child)...)
		}
	}
	return all
}

func TestUpKeepsItsDataAndLeavesNoProcess(t *testing.T) {
	t.Parallel()
	r := &rig{T: t, ctx: t.Context(), dir: t.TempDir()}
	// up runs the cluster, and returns the commands that it suggests and a way to end it.
	up := func() (suggested [][]string, end func(syscall.Signal) error) {
		cmd := exec.CommandContext(r.ctx, self, "up", "--dir", r.dir, "--hosts", "2")
		cmd.Stderr = t.Output()
		stdout, err := cmd.StdoutPipe()
		r.ok(err)
		r.ok(cmd.Start())
		for lines := bufio.NewScanner(stdout); lines.Scan() && (lines.Text() != "" || suggested == nil); {
			if args, ok := strings.CutPrefix(lines.Text(), "  palisade "); ok {
				suggested = append(suggested, strings.Fields(args))
			}
		}
		return suggested, func(sig syscall.Signal) error {
			started := descendants(fmt.Sprint(cmd.Process.Pid))
			if len(started) != 3+2+2 {
				t.Errorf("%d processes for 3 controllers, 2 agents and 2 VMs", len(started))
			}
			r.ok(cmd.Process.Signal(sig))
			err := cmd.Wait()
			for _, pid := range started {
				r.eventually("process "+pid+" has ended", func() bool { cmdline, _ := os.ReadFile("/proc/" + pid + "/cmdline"); return len(cmdline) == 0 })
			}
			return err
		}
	}

	suggested, end := up()
	var last string
	for _, args := range suggested {
		if args[0] != "status" && args[0] != "tenant" {
			args = append(args, "-t", "acme")
		}
		last, _ = r.try("", args...) // the first probe is meant to fail
	}
	if !strings.Contains(last, "answered") {
		t.Fatalf("after %q: %s", suggested, last)
	}
	if out, _ := r.try("", "-t", "acme", "vm", "drops", "db"); !regexp.MustCompile(`no_ingress_rule +0 +1 `).MatchString(out) {
		t.Errorf("after the first probe, the drops are:\n%s", out)
	}
	r.refused("already running", "", "up", "--dir", r.dir)
	r.ok(end(syscall.SIGINT))

	_, end = up()
	r.eventually("the VMs and the rule are back", func() bool {
		out, _ := r.try("", "-t", "acme", "vm", "probe", "web", "db", "tcp/443")
		return strings.Contains(out, "delivered and answered")
	})
	_ = end(syscall.SIGKILL)
}
