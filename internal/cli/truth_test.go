package cli_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/cli/daemon"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/core/release"
)

func TestEveryLabelFilterApplies(t *testing.T) {
	_, _, acme := setUp(t)
	acme.sees("vm create both -l tier=web -l env=prod", "enforced")
	acme.sees("vm create first -l tier=web,env=test -l note=a,b", "enforced")
	acme.sees("vm create second -l env=prod", "enforced")
	for _, filter := range []string{"-l tier=web -l env=prod", "-l env=prod -l tier", "-l tier=web,env=prod", "-l tier,env=prod", "-l env=prod,tier"} {
		acme.sees("vm list "+filter, `^NAME[^\n]*\nboth [^\n]*\n$`)
	}
	acme.sees("vm list -l note=a,b", `^NAME[^\n]*\nfirst [^\n]*\n$`)
	acme.fails("vm create c -l a=1 -l A=2", "twice")
	acme.fails("vm update both -l a=1,a=2", "twice")
	acme.fails("vm update both -l a", "key=value")
}

func TestNoFlagOfAnyCommandLosesAValue(t *testing.T) {
	pairs := map[string][2]string{"bool": {"true", "false"}, "duration": {"1s", "2s"}, "format": {"table", "json"}}
	checked := 0
	var walk func(*cobra.Command)
	walk = func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
			values, ok := pairs[f.Value.Type()]
			if !ok {
				values = [2]string{"11", "22"}
			}
			if f.Value.Set(values[0]) != nil {
				return
			}
			checked++
			if f.Value.Set(values[1]) == nil && !strings.Contains(f.Value.String(), values[0]) {
				t.Errorf("%s --%s forgets its first value", cmd.CommandPath(), f.Name)
			}
		})
		for _, child := range cmd.Commands() {
			walk(child)
		}
	}
	walk(cli.New(daemon.AddCommands))
	if checked < 100 {
		t.Errorf("only %d flags were tried", checked)
	}
}

func TestAFlagWithNoEffectIsRefused(t *testing.T) {
	_, operator, acme := setUp(t)
	operator.fails("vm list -t acme -t other", `already given "acme"`)
	operator.sees("vm list -t acme -t acme", "NAME")
	for _, command := range []string{"host list", "status", "tenant list", "api GET /v1/whoami"} {
		operator.fails(command+" -t acme", "no use for --tenant")
	}
	operator.sees("tenant show -t acme", "tenant acme")
	operator.fails("tenant show other -t acme", "once")
	acme.fails("apply -f - --dry-run --no-wait", "no use for --no-wait")
	acme.fails("apply -f - --exit-code", "goes with --dry-run")
	// As from a variable that is not set.
	for _, command := range []string{"vm list --label=", "vm list --state=", "apply -f - --if-match=", "token create --save=", "token create --group=", "token create --allow=", "vm list --tenant="} {
		acme.fails(command, "it is empty")
	}
	acme.sees("vm create alone --group=", "enforced")
	acme.sees("vm show alone", `groups +-\n`)
}

func TestATokenIsRevokedByAUniqueName(t *testing.T) {
	_, operator, acme := setUp(t)
	for _, name := range []string{"bot", "twin", "Twin", "spare"} {
		acme.sees("token create "+name, "pal_")
	}
	acme.sees("token revoke BOT", "revoked tok-")
	acme.fails("token revoke bot", "no token")
	acme.fails("token revoke twin", `2 tokens .*tok-\w+, tok-\w+`)
	operator.fails("token revoke spare", "--tenant")
	operator.sees("token revoke spare -t acme", "revoked tok-")
	if left := strings.ToLower(acme.sees("token list", "")); strings.Count(left, "twin") != 2 || strings.Contains(left, "bot") || strings.Contains(left, "spare") {
		t.Errorf("these are left:\n%s", left)
	}
}

func TestAScriptCanTellNoFromFailure(t *testing.T) {
	_, _, acme := setUp(t)
	acme.sees("vm create a b", "enforced")
	for _, c := range []struct {
		command, input string
		status         int
	}{
		{"explain a 192.0.2.1 tcp/443 --exit-code", "", 0},
		{"explain a b tcp/443", "", 0},
		{"explain a b tcp/443 --exit-code", "", 2},
		{"explain a b tcp/443 --exit-code -o json", "", 2},
		{"explain a nobody tcp/443 --exit-code", "", 1},
		{"apply -f - --dry-run --exit-code", "groups: {}", 0},
		{"apply -f - --dry-run", "groups: {web: {}}", 0},
		{"apply -f - --dry-run --exit-code", "groups: {web: {}}", 2},
		{"apply -f - --dry-run --exit-code", "groups: [", 1},
	} {
		out, _, err := acme.execute(c.input, strings.Fields(c.command)...)
		if cli.ExitStatus(err) != c.status || (out == "") != (c.status == 1) {
			t.Errorf("%s with %q: %v, after %q; want the status %d", c.command, c.input, err, out, c.status)
		}
	}
}

func TestADeadHostShowsNoMadeUpFigures(t *testing.T) {
	c, operator, _ := setUp(t)
	operator.sees("vm create web db --host host-1 -t acme", "enforced")
	operator.sees("vm stop db -t acme", "enforced")
	operator.sees("host show host-1", `held +0s `)
	c.Set(apitest.Faults{HostsSilent: true})
	operator.sees("host show host-1", `quiet +unknown .* 1m0s `)
	operator.sees("host declare-off host-1", `off +unknown .* unknown +unknown +unknown +- +-\n`)
	c.Set(apitest.Faults{})
	out, _, healthy := operator.run("", "status")
	if healthy || !strings.Contains(out, "host host-1 is declared off (start it, or drain it): acme/web\n") {
		t.Errorf("with a VM on a host that is off:\n%s", out)
	}
	operator.sees("host drain host-1", "enforced")
	operator.sees("status", `^healthy.*their releases +\S+ `+release.Number+`\n.*2 held, 1 off`)
}

func TestWithoutAQuorumNoHostIsBlamed(t *testing.T) {
	c, operator, _ := setUp(t)
	c.Set(apitest.Faults{NoQuorum: true, HostsSilent: true})
	out, _, healthy := operator.run("", "status")
	if healthy || !strings.Contains(out, "has no quorum") || strings.Contains(out, "host leases") || strings.Count(out, "problem:") != 1 || strings.Contains(out, "leader") {
		t.Errorf("the status is:\n%s", out)
	}
}

func TestARemovalWhoseAnswerIsLostSucceeds(t *testing.T) {
	c, operator, _ := setUp(t)
	operator.sees("image add debian https://example.com/debian "+strings.Repeat("a", 64), "registered")
	operator.sees("pool add 10.65.0.0/24", "enforced")
	c.Set(apitest.Faults{HostsSilent: true})
	operator.sees("host declare-off host-3", "off")
	for _, command := range []string{"host remove host-3", "image remove debian", "pool remove 10.65.0.0/24", "token revoke ci -t acme", "tenant delete acme"} {
		c.Set(apitest.Faults{LoseAnswers: 1})
		operator.sees(command, "removed|revoked|enforced")
		operator.fails(command, "no ")
	}
}

func TestAWriteThatWasAppliedEarlierIsWaitedFor(t *testing.T) {
	c, operator, _ := setUp(t)
	const drain, remove = "host drain host-1 --idempotency-key a", "tenant delete acme --with-vms --idempotency-key b"
	operator.sees("vm create web --host host-1 -t acme", "enforced")
	operator.sees(drain, "enforced")
	c.Set(apitest.Faults{HostsSilent: true})
	operator.sees("host declare-off host-1", "off")
	operator.sees("host remove host-1", "removed")
	c.Set(apitest.Faults{})
	operator.sees(drain, `version \d+ enforced`)

	c.Set(apitest.Faults{HostsSilent: true})
	operator.sees(remove+" --no-wait", "not yet enforced")
	operator.sees(remove+" --no-wait", "not yet enforced")
	operator.fails(remove+" --timeout 300ms", "stopped waiting")
	c.Set(apitest.Faults{})
	operator.sees(remove, `version \d+ enforced`)
}

func TestATokenIsLimitedToTheTasksThatItAllows(t *testing.T) {
	_, _, acme := setUp(t)
	job := acme
	job.config = filepath.Join(t.TempDir(), "job.json")
	acme.sees("vm create web", "enforced")
	acme.fails("token create --allow snapshots", "the tasks are snapshot, ")
	acme.sees("token create job --allow power,floating --save "+job.config, "created")
	acme.sees("token list", "job +tenant +tasks floating,power")
	job.sees("vm stop web", "enforced")
	job.fails("vm delete web", "needs one that allows vm")
}
