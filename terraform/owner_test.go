package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

const sshRule = "ingress tcp/22 from default"

func rulesOf(label string, group client.GroupID, lines ...string) string {
	rules := ""
	for _, line := range lines {
		rules += fmt.Sprintf("%q = \"\"\n", line)
	}
	return fmt.Sprintf("\nresource \"palisade_rules\" %q {\n group = %q\n rules = {\n%s}\n lifecycle { create_before_destroy = true }\n}", label, group, rules)
}

func withGroups(t *testing.T) *workspace {
	w := newWorkspace(t)
	for _, name := range []string{"a", "b", "c"} {
		must(w.CreateGroup(t.Context(), client.GroupSpec{Name: name}))
	}
	return w
}

// unsaved runs f, and then puts the state back, as if OpenTofu had been killed.
func (w *workspace) unsaved(f func()) {
	file := filepath.Join(w.dir, "terraform.tfstate")
	before := must(os.ReadFile(file))
	f()
	check(os.WriteFile(file, before, 0o600))
}

func TestRulesAreStillOwnedAfterAnUpdateThatWasNotSaved(t *testing.T) {
	for name, prepare := range map[string]func(*workspace){
		"of release 0.3.0": (*workspace).asOfRelease030,
		"imported":         func(w *workspace) { w.asOfRelease030(); w.reimport() },
		"inherited":        (*workspace).reimport,
	} {
		for _, group := range []client.GroupID{"a", "b"} {
			t.Run(name+" to "+string(group), func(t *testing.T) {
				w := withGroups(t)
				w.apply(rulesOf("r", "a", openRule))
				prepare(w)
				w.unsaved(func() { w.apply(rulesOf("r", group, openRule, sshRule)) })
				w.tofu("destroy")
				w.areOpen()
			})
		}
	}
}

func (w *workspace) reimport() {
	w.tofu("state", "rm", "palisade_rules.r")
	w.tofu("import", "palisade_rules.r", "a")
}

func TestRulesAreStillOwnedAfterAReplacementThatDiedWaiting(t *testing.T) {
	w := withGroups(t)
	w.apply(rulesOf("r", "a", openRule))
	w.tofu("taint", "palisade_rules.r")
	w.unsaved(func() { w.interrupter()(rulesOf("r", "a", openRule, sshRule), 1, false) })
	w.tofu("destroy")
	w.areOpen()
}

// failingWaits returns a function that applies a configuration whose writes are committed, and whose waits for hosts fail.
func (w *workspace) failingWaits() func(config string) { return w.failingWaitsAfter(func() {}) }

func (w *workspace) failingWaitsAfter(meanwhile func()) func(config string) {
	var failing atomic.Bool
	w.intercept(func(r *http.Response) {
		switch {
		case !failing.Load():
		case r.Request.Method == http.MethodPost:
			replace(r, strings.Replace(string(must(io.ReadAll(r.Body))), `"stage":"enforced"`, `"stage":"committed"`, 1))
		case strings.Contains(r.Request.URL.Path, "/changes/"):
			meanwhile()
			r.StatusCode = http.StatusInternalServerError
			replace(r, `{"code": "internal", "message": "no wait"}`)
		}
	})
	return func(config string) {
		failing.Store(true)
		defer failing.Store(false)
		w.fails("apply", config, "no wait")
	}
}

func TestTheReplacementOfAFailedCreateRevokesItsRules(t *testing.T) {
	w := withGroups(t)
	fail := w.failingWaits()
	fail(rulesOf("r", "a", sshRule))
	fail(rulesOf("r", "a", "ingress tcp/23 from default"))
	w.write(rulesOf("r", "a", openRule))
	w.tofu("plan", "-out=saved")
	w.tofu("apply", "saved")
	w.areOpen("a")
	w.tofu("plan", "-detailed-exitcode")
	w.tofu("destroy")
	w.areOpen()
}

func TestAFailedCreateExposesNoRuleThatIsWrittenLater(t *testing.T) {
	w := withGroups(t)
	w.failingWaits()(rulesOf("r", "a", sshRule))
	w.tofu("state", "rm", "palisade_rules.r")
	later, _ := ruletext.Parse(openRule)
	must(w.AddRule(t.Context(), "a", later))
	w.fails("apply", rulesOf("s", "a", sshRule), "does not list")
}

func TestAFailedCreateExposesNoRuleThatIsWrittenWhileItWaits(t *testing.T) {
	w := withGroups(t)
	var adding atomic.Bool
	adding.Store(true)
	w.failingWaitsAfter(func() {
		if adding.Swap(false) {
			meanwhile, _ := ruletext.Parse(openRule)
			must(w.AddRule(t.Context(), "a", meanwhile))
		}
	})(rulesOf("r", "a", sshRule))
	w.tofu("state", "rm", "palisade_rules.r")
	w.fails("apply", rulesOf("s", "a", sshRule), "does not list")
}

func TestAFailedCreatesMarkOutlastsAPeersName(t *testing.T) {
	g := &client.Group{RulesOwner: "r@5", Rules: []client.Rule{{Direction: "ingress", Protocol: "tcp", PeerGroup: "g-1", PeerName: "old"}}}
	g.RulesOwner = string(failedMark(g))
	if g.Rules[0].PeerName = "new"; !hasFailed(g) {
		t.Error("a rename has undone the mark")
	}
}

func TestUntaintedRulesAreGuardedAgain(t *testing.T) {
	w := withGroups(t)
	w.failingWaits()(rulesOf("r", "a", openRule))
	w.tofu("untaint", "palisade_rules.r")
	w.apply(rulesOf("r", "a", openRule), "0 added, 1 changed, 0 destroyed")
	w.fails("apply", rulesOf("r", "a", openRule)+rulesOf("s", "a", sshRule), "does not list")
	w.areOpen("a")
}

func TestImportedRulesOutlastTheirFormerOwner(t *testing.T) {
	const importing = "\nimport {\n to = palisade_rules.s\n id = \"a\"\n}"
	w := withGroups(t)
	w.apply(rulesOf("r", "a", openRule))
	renamed := rulesOf("s", must(w.Group(t.Context(), "a")).ID, openRule) // by name, the group alone would plan an update
	w.apply(renamed+importing, "1 imported", "1 destroyed")
	w.areOpen("a")

	w.unsaved(func() {
		w.tofu("state", "rm", "palisade_rules.s")
		w.apply(renamed + importing)
	})
	w.tofu("destroy")
	w.areOpen("a")
}

// roundTripper is a function that carries requests.
type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// interruptHeld applies a configuration, holds up its write, and sends Ctrl-C. deliver passes that write on.
func (w *workspace) interruptHeld(config string) (deliver func()) {
	var holding atomic.Bool
	held := make(chan func() (*http.Response, error), 1)
	w.reroute(func(next http.RoundTripper) http.RoundTripper {
		return roundTripper(func(r *http.Request) (*http.Response, error) {
			if !holding.Load() || !strings.HasSuffix(r.URL.Path, "/changes") {
				return next.RoundTrip(r)
			}
			late := r.Clone(w.t.Context())
			late.Body = io.NopCloser(bytes.NewReader(must(io.ReadAll(r.Body))))
			select {
			case held <- func() (*http.Response, error) { return next.RoundTrip(late) }:
			default:
			}
			return &http.Response{StatusCode: http.StatusGatewayTimeout, Body: http.NoBody}, nil
		})
	})
	holding.Store(true)
	w.write(config)
	apply := w.command("apply")
	check(apply.Start())
	send := <-held
	check(apply.Process.Signal(os.Interrupt))
	_ = apply.Wait() // it fails
	holding.Store(false)
	return func() {
		answer, err := send()
		check(err)
		check(answer.Body.Close())
	}
}

func TestAGrantThatArrivesAfterItsDestroyDoesNothing(t *testing.T) {
	w := withGroups(t)
	deliver := w.interruptHeld(rulesOf("r", "a", openRule))
	w.says(w.tofu("destroy"), "1 destroyed")
	deliver()
	w.areOpen()
}

func TestAChangeThatArrivesAfterALaterApplyDoesNothing(t *testing.T) {
	kept := vmWith("v", `groups = ["a"]`) + rulesOf("r", "a")
	for name, abandoned := range map[string]string{
		"a membership": vmWith("v", `groups = ["a", "b"]`) + rulesOf("r", "a"),
		"a rule":       vmWith("v", `groups = ["a"]`) + rulesOf("r", "a", openRule),
		"a deletion":   rulesOf("r", "a"),
	} {
		t.Run(name, func(t *testing.T) {
			w := withGroups(t)
			w.apply(kept)
			deliver := w.interruptHeld(abandoned)
			w.apply(kept, "No changes")
			deliver()
			w.tofu("plan", "-detailed-exitcode")
		})
	}
}

func (w *workspace) commandAs(spec client.TokenSpec, args ...string) *exec.Cmd {
	tenant := must(w.Get(w.t.Context())).ID
	if spec.Role == client.RoleTenant {
		spec.Tenant = tenant
	}
	cmd := w.command(args...)
	cmd.Env = append(cmd.Env, "PALISADE_TOKEN="+must(operator.CreateToken(w.t.Context(), spec)).Secret, "PALISADE_TENANT="+string(tenant))
	return cmd
}

func TestARefusalUnderAnUnansweredCreatesKeyIsFinal(t *testing.T) {
	w := withGroups(t)
	w.interruptHeld(vmWith("v", `groups = ["b"]`))
	_ = w.commandAs(client.TokenSpec{Role: client.RoleTenant, Groups: []client.GroupID{"a"}}, "apply").Run() // it may make no such VM
	w.tofu("apply")
}

func TestALimitedTokenForgetsNoUnansweredCreate(t *testing.T) {
	for name, config := range map[string]string{
		"a group":    `resource "palisade_group" "g" { name = "g" }`,
		"an address": fmt.Sprintf(`resource "palisade_floating_address" "f" { pool = %q }`, floatingPool),
	} {
		t.Run(name, func(t *testing.T) {
			w := withGroups(t)
			w.interruptHeld(config)()
			out, err := w.commandAs(client.TokenSpec{Role: client.RoleTenant, Groups: []client.GroupID{"a"}}, "destroy").CombinedOutput()
			if err == nil || !strings.Contains(strings.Join(strings.Fields(string(out)), " "), "not limited to groups") {
				t.Fatalf("a limited token's destroy gave %v:\n%s", err, out)
			}
			w.says(w.tofu("destroy"), "1 destroyed")
			if _, err := w.Group(t.Context(), "g"); !isMissing(err) {
				t.Errorf("looking for the group gave %v", err)
			}
			for left, err := range w.FloatingAddresses(t.Context()) {
				t.Errorf("an address is left: %v, %v", left, err)
			}
		})
	}
}

func TestALimitedTokenSettlesACreateThatHasNotArrived(t *testing.T) {
	w := withGroups(t)
	deliver := w.interruptHeld(`resource "palisade_group" "g" { name = "g" }`)
	w.says(string(must(w.commandAs(client.TokenSpec{Role: client.RoleTenant, Groups: []client.GroupID{"a"}}, "destroy").CombinedOutput())), "1 destroyed")
	deliver()
	if _, err := w.Group(t.Context(), "g"); !isMissing(err) {
		t.Errorf("looking for the group gave %v", err)
	}
}

// The proxy stands in for the 400,000 writes after which a key can be forgotten: keys so far are unknown, and dates so far are outdated.
func TestACreateWhoseKeyIsForgottenIsNotTakenForDestroyed(t *testing.T) {
	for name, config := range map[string]string{
		"a group":    `resource "palisade_group" "g" { name = "g" }`,
		"a VM":       vmWith("v", ""),
		"an address": fmt.Sprintf(`resource "palisade_floating_address" "f" { pool = %q }`, floatingPool),
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			w.interruptHeld(config)()
			forgotten := must(w.Enforcement(t.Context())).Committed
			w.reroute(func(next http.RoundTripper) http.RoundTripper {
				return roundTripper(func(r *http.Request) (*http.Response, error) {
					if key := r.Header.Get("Idempotency-Key"); key != "" {
						r.Header.Set("Idempotency-Key", "new-"+key)
						if must(strconv.ParseUint(r.Header.Get(client.VersionHeader), 10, 64)) < uint64(forgotten) {
							r.Header.Set(client.VersionHeader, "0")
						}
					}
					return next.RoundTrip(r)
				})
			})
			w.fails("destroy", config, "may have forgotten its key")
			w.says(w.tofu("state", "list"), "palisade_")
		})
	}
}

func TestOnlyATokenOfTheSameRoleSettlesAnUnansweredChange(t *testing.T) {
	w := withGroups(t)
	w.apply(rulesOf("r", "a"))
	deliver := w.interruptHeld(rulesOf("r", "a", openRule))
	w.write(rulesOf("r", "a"))
	for _, spec := range []client.TokenSpec{{Role: client.RoleOperator}, {Role: client.RoleTenant, ReadOnly: true}} {
		if out, err := w.commandAs(spec, "plan").CombinedOutput(); err == nil || !strings.Contains(strings.Join(strings.Fields(string(out)), " "), "of the role tenant") {
			t.Fatalf("with %+v, a plan gave %v:\n%s", spec, err, out)
		}
	}
	w.tofu("apply")
	deliver()
	w.tofu("plan", "-detailed-exitcode")
}

func TestRulesAreStillOwnedWhenARestoreBringsBackAnEarlierMark(t *testing.T) {
	w := withGroups(t)
	w.apply(rulesOf("r", "a", openRule))
	backup := must(w.Group(t.Context(), "a"))
	w.tofu("apply", "-replace=palisade_rules.r")
	w.tofu("apply", "-replace=palisade_rules.r")
	must(w.Change(t.Context(), []client.Edit{setRules(must(w.Group(t.Context(), "a")), backup.Rules, mark(backup.RulesOwner))}))
	w.tofu("destroy")
	w.areOpen()
}
