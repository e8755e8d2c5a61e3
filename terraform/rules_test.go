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
		"created":  func(w *workspace) { w.apply(rulesOf("r", "a", openRule)) },
		"imported": func(w *workspace) { w.apply(rulesOf("r", "a", openRule)); w.reimport() },
		"made by hand, and imported": func(w *workspace) {
			must(w.AddRule(w.t.Context(), "a", ruleOf(openRule)))
			w.write(rulesOf("r", "a", openRule))
			w.tofu("import", "palisade_rules.r", "a")
		},
	} {
		for _, group := range []client.GroupID{"a", "b"} {
			t.Run(name+" to "+string(group), func(t *testing.T) {
				w := withGroups(t)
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

// A destroy looks the same as the end of a replacement, so it must leave the new set. It names that, and how to delete it.
func TestADestroyNamesTheSetOfAReplacementWhoseStateWasLost(t *testing.T) {
	for name, replace := range map[string]func(*workspace){
		"finished":     func(w *workspace) { w.apply(rulesOf("r", "a", openRule, sshRule)) },
		"died waiting": func(w *workspace) { w.interrupter()(rulesOf("r", "a", openRule, sshRule), 1, false) },
	} {
		t.Run(name, func(t *testing.T) {
			w := withGroups(t)
			w.apply(rulesOf("r", "a", openRule, "ingress tcp/23 from default"))
			old := must(w.Group(t.Context(), "a")).RuleSets[1].ID
			w.tofu("taint", "palisade_rules.r")
			w.unsaved(func() { replace(w) })
			w.says(w.tofu("plan", "-destroy"), "Some of these rules will stay")
			out := w.tofu("destroy")
			sets := must(w.Group(t.Context(), "a")).RuleSets
			if len(sets) != 2 || len(sets[0].Rules) != 0 || sets[1].ID == old {
				t.Fatalf("the sets are %+v, and the old one was %s", sets, old)
			}
			left := sets[1].ID
			w.hasRules("a", sshRule, openRule) // the rule that only the old set held is revoked
			w.says(out, sshRule, openRule, "palisade rule-set delete a "+string(left))
			must(w.DeleteRuleSet(t.Context(), "a", left))
			w.areOpen()
		})
	}
}

func TestADestroyLeavesAndNamesARuleThatWasAddedByHand(t *testing.T) {
	w := withGroups(t)
	w.apply(rulesOf("r", "a", sshRule))
	must(w.AddRule(t.Context(), "a", ruleOf(openRule)))
	w.says(w.tofu("destroy"), openRule, "rule-set delete a own")
	w.areOpen("a")
}

func TestAnUpdateOfRulesDoesOnlyWhatItsPlanShowed(t *testing.T) {
	const dropped, drift, revoked, later, added = "ingress tcp/1 from b", "ingress tcp/2 from b", "ingress tcp/3 from b", "ingress tcp/4 from b", "ingress tcp/5 from b"
	for _, imported := range []bool{false, true} {
		t.Run(fmt.Sprint("imported: ", imported), func(t *testing.T) {
			w, ctx := withGroups(t), t.Context()
			if imported {
				must(w.PutRuleSet(ctx, "a", client.OwnRuleSet, []client.Rule{ruleOf(dropped), ruleOf(revoked), ruleOf(sshRule)}))
				w.write(rulesOf("r", "a"))
				w.tofu("import", "palisade_rules.r", "a")
			} else {
				w.apply(rulesOf("r", "a", dropped, revoked, sshRule))
			}
			must(w.PutRuleSet(ctx, "a", "other", []client.Rule{ruleOf(dropped), ruleOf(drift)}))
			w.write(rulesOf("r", "a", revoked, added, sshRule))
			w.says(w.tofu("plan", "-out=saved"), `- "`+drift)
			described := ruleOf(sshRule)
			described.Description = new("by hand")
			must(w.Change(ctx, []client.Edit{
				{RemoveRule: &client.RemoveRule{Group: "a", Rule: new(ruleOf(revoked))}},
				{AddRule: &client.AddRule{Group: "a", Rule: ruleOf(later)}}, {AddRule: &client.AddRule{Group: "a", Rule: described}},
			}))
			w.tofu("apply", "saved")
			w.hasRules("a", later, added, sshRule)
			if got := descriptionOf(must(w.Group(ctx, "a")).Rules[2]); got != "by hand" {
				t.Errorf("the description is %q", got)
			}
			w.apply(rulesOf("r", "a", revoked, added, sshRule))
			w.hasRules("a", revoked, added, sshRule)
		})
	}
}

func TestAListedRuleThatOnlyAnotherSetHoldsIsTakenIn(t *testing.T) {
	w, ctx := withGroups(t), t.Context()
	w.apply(rulesOf("r", "a"))
	must(w.PutRuleSet(ctx, "a", "other", []client.Rule{ruleOf(openRule)}))
	w.apply(rulesOf("r", "a", openRule), "1 changed")
	must(w.DeleteRuleSet(ctx, "a", "other"))
	w.areOpen("a")
}

func TestASavedPlanDoesNotTakeInARuleThatHasSinceBeenRevoked(t *testing.T) {
	for name, holder := range map[string]client.RuleSetID{"imported": client.OwnRuleSet, "added by hand": client.OwnRuleSet, "of another set": "other"} {
		t.Run(name, func(t *testing.T) {
			w, ctx := withGroups(t), t.Context()
			config := rulesOf("r", "a", openRule, sshRule)
			if name == "imported" {
				config += "\nimport {\n to = palisade_rules.r\n id = \"a\"\n}"
			} else {
				w.apply(rulesOf("r", "a"))
			}
			must(w.PutRuleSet(ctx, "a", holder, []client.Rule{ruleOf(openRule), ruleOf(sshRule)}))
			w.write(config)
			w.tofu("plan", "-out=saved")
			must(w.Change(ctx, []client.Edit{{RemoveRule: &client.RemoveRule{Group: "a", Rule: new(ruleOf(sshRule))}}}))
			w.tofu("apply", "saved")
			w.areOpen("a")
		})
	}
}

func TestTheDestroyOfImportedRulesLeavesOneThatWasAddedSinceItsPlan(t *testing.T) {
	w := withGroups(t)
	must(w.AddRule(t.Context(), "a", ruleOf(sshRule)))
	w.write(rulesOf("r", "a", sshRule))
	w.tofu("import", "palisade_rules.r", "a")
	w.tofu("plan", "-destroy", "-out=saved")
	must(w.AddRule(t.Context(), "a", ruleOf(openRule)))
	w.says(w.tofu("apply", "saved"), openRule, "rule-set delete a own")
	w.areOpen("a")
}

func TestTwoResourcesDoNotFightOverOneGroup(t *testing.T) {
	w := withGroups(t)
	w.apply(rulesOf("r", "a", openRule))
	both := rulesOf("r", "a", openRule) + rulesOf("s", "a", sshRule)
	w.write(both)
	w.says(w.tofu("apply"), "Another rule set of group a allows")
	w.fails("apply", both, "two palisade_rules")
	w.hasRules("a", sshRule, openRule)
	w.apply(rulesOf("r", "a", openRule))
	w.areOpen("a")

	must(w.PutRuleSet(t.Context(), "a", "other", nil))
	w.write(rulesOf("s", "a"))
	out, _ := w.command("import", "palisade_rules.s", "a").CombinedOutput()
	w.says(string(out), "import one of them")
	w.tofu("import", "palisade_rules.s", "a/other")
}

func TestTheReplacementOfUnansweredRulesCanDropOne(t *testing.T) {
	w := withGroups(t)
	w.interruptHeld(rulesOf("r", "a", sshRule))()
	w.apply(rulesOf("r", "a", openRule))
	w.areOpen("a")
}

func TestAFailedCreateIsReplacedThoughItsPeerWasRenamedInTheWait(t *testing.T) {
	w := withGroups(t)
	must(w.CreateGroup(t.Context(), client.GroupSpec{Name: "peer"}))
	w.failingWaitsAfter(func() {
		_, _ = w.Change(t.Context(), []client.Edit{{UpdateGroup: &client.UpdateGroup{Group: "peer", GroupPatch: client.GroupPatch{Name: new("renamed")}}}})
	})(rulesOf("r", "a", "ingress tcp/1 from peer"))
	w.apply(rulesOf("r", "a", openRule))
	w.areOpen("a")
}

func TestAnUnansweredGroupWithANamePrefixIsReplaced(t *testing.T) {
	w := newWorkspace(t)
	config := func(prefix string) string {
		return fmt.Sprintf("resource \"palisade_group\" \"g\" {\n name_prefix = %q\n lifecycle { create_before_destroy = true }\n}", prefix)
	}
	w.interrupter()(config("web-"), 1, false)
	const rules = "\nresource \"palisade_rules\" \"g\" {\n group = palisade_group.g.name\n rules = { \"ingress any from ${palisade_group.g.name}\" = \"\" }\n}"
	for prefix, changes := range [...]string{"2 added, 0 changed, 1 destroyed", "0 added, 2 changed, 0 destroyed"} {
		w.apply(config(fmt.Sprint("web-", prefix))+rules, changes)
		groups := must(client.All(w.Groups(t.Context())))
		if len(groups) != 2 || !strings.HasPrefix(groups[1].Name, fmt.Sprint("web-", prefix)) || len(groups[1].Rules) != 1 {
			t.Fatalf("the groups are %+v", groups)
		}
	}
}

// failingWaits returns a function that applies a configuration whose writes are committed, and whose waits for hosts fail.
func (w *workspace) failingWaits() func(config string) { return w.failingWaitsAfter(func() {}) }

func (w *workspace) failingWaitsAfter(meanwhile func()) func(config string) {
	var failing atomic.Bool
	w.intercept(func(r *http.Response) {
		switch {
		case !failing.Load():
		case isWrite(r.Request):
			replace(r, strings.Replace(string(must(io.ReadAll(r.Body))), `"stage":"enforced"`, `"stage":"committed"`, 1))
		case r.Request.Method == http.MethodGet && strings.Contains(r.Request.URL.Path, "/changes/"):
			meanwhile()
			r.StatusCode = http.StatusInternalServerError
			replace(r, `{"code": "internal", "message": "no wait"}`)
		}
	})
	return func(config string) {
		failing.Store(true)
		defer failing.Store(false)
		w.fails("apply", config, "Cannot create", "no wait")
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

func TestACreateIsRefusedWhileTheGroupHasAnUnlistedRuleThatWasAddedByHand(t *testing.T) {
	w := withGroups(t)
	w.write(rulesOf("r", "a", sshRule))
	w.tofu("plan", "-out=saved")
	must(w.AddRule(t.Context(), "a", ruleOf(openRule)))
	out, _ := w.command("apply", "saved").CombinedOutput()
	w.says(string(out), "does not list")
	w.fails("plan", rulesOf("r", "a", sshRule), "does not list")
	w.areOpen("a")
}

func TestUntaintedRulesAreStillOwned(t *testing.T) {
	w := withGroups(t)
	w.failingWaits()(rulesOf("r", "a", openRule))
	w.tofu("untaint", "palisade_rules.r")
	w.apply(rulesOf("r", "a", openRule), "No changes")
	w.tofu("destroy")
	w.areOpen()
}

func TestImportedRulesOutlastTheirFormerOwner(t *testing.T) {
	const importing = "\nimport {\n to = palisade_rules.s\n id = \"a\"\n}"
	w := withGroups(t)
	w.apply(rulesOf("r", "a", openRule))
	renamed := rulesOf("s", must(w.Group(t.Context(), "a")).ID, openRule) // by name, the group alone would plan an update
	w.apply(renamed+importing, "1 imported", "1 destroyed")
	w.areOpen("a")

	// A second state imports them in turn, so the first one's destroy must leave them, and the second's must not.
	file := filepath.Join(w.dir, "terraform.tfstate")
	var second []byte
	w.unsaved(func() {
		w.tofu("state", "rm", "palisade_rules.s")
		w.apply(renamed + importing)
		second = must(os.ReadFile(file))
	})
	w.tofu("destroy")
	w.areOpen("a")
	check(os.WriteFile(file, second, 0o600))
	w.tofu("destroy")
	w.areOpen()
}

func TestImportedRulesOutlastAFormerOwnerOfAnotherConfigurationOfTheProvider(t *testing.T) {
	const providers = "provider \"palisade\" {}\nprovider \"palisade\" { alias = \"other\" }"
	w := withGroups(t)
	w.apply(providers + strings.Replace(rulesOf("r", "a", openRule, sshRule), "lifecycle { create_before_destroy = true }", "provider = palisade.other", 1))
	// The new resource waits for the VM, whose answer is held until the old set has gone.
	w.write(providers + strings.Replace(rulesOf("s", "a", openRule, sshRule), "lifecycle { create_before_destroy = true }", "depends_on = [palisade_vm.v]", 1) +
		vmWith("v", "") + "\nimport {\n to = palisade_rules.s\n id = \"a\"\n}")
	w.tofu("plan", "-out=saved")
	must(w.Change(t.Context(), []client.Edit{{RemoveRule: &client.RemoveRule{Group: "a", Rule: new(ruleOf(sshRule))}}}))
	w.intercept(func(r *http.Response) {
		for isWrite(r.Request) && len(must(w.Group(t.Context(), "a")).RuleSets) > 0 && strings.Contains(string(peek(r)), `"vm"`) {
			check(pause(t.Context()))
		}
	})
	w.tofu("apply", "saved")
	w.areOpen("a")
}

// peek returns an answer's body, and leaves it to be read again.
func peek(r *http.Response) []byte {
	body := must(io.ReadAll(r.Body))
	replace(r, string(body))
	return body
}

// An import writes nothing, so the former resource's destroy cannot know of it. That closes access, and the next apply opens it again.
func TestRulesThatWereOnlyImportedComeBackAfterTheirFormerOwnerGoes(t *testing.T) {
	w := withGroups(t)
	w.apply(rulesOf("r", "a", openRule))
	renamed := rulesOf("s", must(w.Group(t.Context(), "a")).ID, openRule)
	w.write(renamed)
	w.tofu("import", "palisade_rules.s", "a")
	w.tofu("apply")
	w.areOpen()
	w.apply(renamed, "1 changed")
	w.areOpen("a")
}

// roundTripper is a function that carries requests.
type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// interruptHeld applies a configuration, holds up its write, and sends Ctrl-C. deliver passes that write on.
func (w *workspace) interruptHeld(config string) (deliver func()) {
	// Later runs go round the proxy, so it never passes on an attempt that it was slow to read.
	defer w.use(w.Access)
	held := make(chan func() (*http.Response, error), 1)
	w.reroute(func(next http.RoundTripper) http.RoundTripper {
		return roundTripper(func(r *http.Request) (*http.Response, error) {
			if !strings.HasSuffix(r.URL.Path, "/changes") {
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
	w.write(config)
	apply := w.command("apply")
	check(apply.Start())
	send := <-held
	check(apply.Process.Signal(os.Interrupt))
	_ = apply.Wait() // it fails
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

func TestRulesAreStillManagedWhenARestoreBringsBackAnEarlierSet(t *testing.T) {
	restored := func(t *testing.T) *workspace {
		w, ctx := withGroups(t), t.Context()
		w.apply(rulesOf("r", "a", openRule))
		present := must(w.Group(ctx, "a")).RuleSets[1].ID
		must(w.PutRuleSet(ctx, "a", "earlier", []client.Rule{ruleOf(openRule), ruleOf(sshRule)}))
		must(w.DeleteRuleSet(ctx, "a", present))
		return w
	}
	// The earlier set cannot be told from a successor's, so a destroy must leave it and name it.
	t.Run("destroy", func(t *testing.T) {
		w := restored(t)
		w.says(w.tofu("destroy"), "1 destroyed", openRule, sshRule, "palisade rule-set delete a earlier")
		must(w.DeleteRuleSet(t.Context(), "a", "earlier"))
		w.areOpen()
	})
	t.Run("apply", func(t *testing.T) {
		w := restored(t)
		w.apply(rulesOf("r", "a", openRule), "0 added, 1 changed")
		w.areOpen("a")
		w.apply(rulesOf("r", "a"))
		w.areOpen()
	})
	t.Run("apply and destroy", func(t *testing.T) {
		w := restored(t)
		w.apply(rulesOf("r", "a", openRule), "0 added, 1 changed")
		w.says(w.tofu("destroy"), "palisade rule-set delete a earlier")
		must(w.DeleteRuleSet(t.Context(), "a", "earlier"))
		w.areOpen()
	})
}
