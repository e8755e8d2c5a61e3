package main

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

const (
	noGroups = "groups = []"
	leaks    = "can let through what both configurations deny"
)

func policyWith(groups string) string {
	return "\nresource \"palisade_policy\" \"p\" {\n groups = {\n" + groups + "\n }\n}\n"
}

func (w *workspace) isIn(vm client.VMID, want ...string) {
	w.t.Helper()
	if got := slices.Sorted(slices.Values(w.vm(vm).GroupNames)); !slices.Equal(got, want) {
		w.t.Errorf("%s is in %q, want %q", vm, got, want)
	}
}

// The rule is narrowed to the address of a new VM, and another VM joins its group.
func TestAPolicyJoinsNoVMBeforeItHasNarrowedTheRule(t *testing.T) {
	w := newWorkspace(t)
	config := func(from, members string) string {
		return vmWith("db", noGroups) + policyWith(fmt.Sprintf(`admin = { rules = { "ingress udp/22 from %s" = "" }, members = [%s] }`, from, members))
	}
	w.apply(config("0.0.0.0/0", ""))
	after := config("${palisade_vm.bastion.address}", "palisade_vm.db.id") + vmWith("bastion", noGroups)
	must(w.CreateVM(t.Context(), client.VMSpec{Name: "bastion", Groups: []client.GroupID{}}))
	w.fails("apply", after)
	w.isIn("db")
	must(w.DeleteVM(t.Context(), "bastion"))
	seen := w.watch(func() any { return must(w.Explain(t.Context(), "192.0.2.1", "db", "udp/22")).Allowed })
	w.write(after)
	if out := w.tofu("apply"); strings.Contains(out, leaks) || slices.Contains(seen(), true) {
		t.Errorf("a stranger was allowed %v:\n%s", seen(), out)
	}
	w.isIn("db", "admin")
	w.tofu("plan", "-detailed-exitcode")
}

func TestAPolicyFollowsAReplacedVMAndUndoesEditsByHand(t *testing.T) {
	w, ctx := newWorkspace(t), t.Context()
	config := vmWith("a", "") + vmWith("b", noGroups) + policyWith(`
Web = { description = "front", rules = { "ingress 6/80 from Default" = "web", "ingress tcp/9 from web`+longAgo+`" = "" }, members = [palisade_vm.a.id] }
spare = {}`)
	w.apply(config)
	w.tofu("apply", "-replace=palisade_vm.a")
	w.isIn("a", "Web", "default")
	must(w.Change(ctx, []client.Edit{
		{CreateGroup: &client.GroupSpec{Name: "other"}}, {PutRuleSet: &client.PutRuleSet{Group: "web", Set: "office", RuleSetSpec: client.RuleSetSpec{Rules: []client.Rule{ruleOf("ingress any from other")}}}},
		{AddMember: &client.Member{Group: "web", VM: "b"}}, {RemoveMember: &client.Member{Group: "web", VM: "a"}},
		{UpdateGroup: &client.UpdateGroup{Group: "spare", GroupPatch: client.GroupPatch{Name: new("renamed")}}},
	}))
	w.apply(config, "0 added, 1 changed, 0 destroyed")
	w.hasRules("web", "ingress tcp/80 from default")
	w.isIn("a", "Web", "default")
	w.isIn("b")
	w.fails("apply", strings.Replace(config, noGroups, `groups = ["web"]`, 1), "list the VM there")
	w.tofu("destroy")
	if used := must(w.Get(ctx)).Usage; used != (client.Usage{Groups: 2, Rules: 1}) {
		t.Errorf("this is left: %+v", used)
	}
}

func TestASavedPlanOfAPolicyIsRefusedAfterAnEditByHand(t *testing.T) {
	w := newWorkspace(t)
	config := func(port int) string {
		return vmWith("a", noGroups) + policyWith(fmt.Sprintf(`g = { rules = { "ingress tcp/%d from g" = "", %q = "" }, members = [palisade_vm.a.id] }`, port, openRule))
	}
	w.apply(config(1))
	for _, edit := range []client.Edit{
		{RemoveMember: &client.Member{Group: "g", VM: "a"}},
		{RemoveRule: &client.RemoveRule{Group: "g", Rule: new(ruleOf(openRule))}},
		{AddRule: &client.AddRule{Group: "g", Rule: ruleOf(sshRule)}},
	} {
		w.write(config(2))
		w.tofu("plan", "-out=saved")
		must(w.Change(t.Context(), []client.Edit{edit}))
		w.fails("apply saved", config(2), "which the plan did not show")
		w.apply(config(1))
	}
}

func TestAPolicyTakesOverSeparateResourcesAndLosesNothing(t *testing.T) {
	w := newWorkspace(t)
	w.apply(groupWith("g", `"`+openRule+`" = ""`) + vmWith("a", "groups = [palisade_group.g.id]"))
	group := must(w.Group(t.Context(), "g")).ID
	const forgotten = "\nremoved {\n from = palisade_group.g\n lifecycle { destroy = false }\n}\nremoved {\n from = palisade_rules.g\n lifecycle { destroy = false }\n}"
	vm, rules := vmWith("a", `groups = ["g"]`), `rules = { "`+openRule+`" = "" }`
	w.fails("plan", forgotten+vm+policyWith(`g = { members = [palisade_vm.a.id] }`), openRule)
	w.fails("plan", forgotten+vm+policyWith(`g = { members = [], `+rules+` }`), "the member")
	seen := w.watch(func() any {
		g := must(w.Group(t.Context(), "g"))
		return g.ID == group && len(g.Rules) == 1 && g.Members == 1
	})
	policy := policyWith(`g = { members = [palisade_vm.a.id], ` + rules + ` }`)
	w.apply(forgotten+vm+policy, "takes over")
	w.apply(vmWith("a", noGroups) + policy)
	if slices.Contains(seen(), false) {
		t.Errorf("the group was whole: %v", seen())
	}
	w.fails("apply", vmWith("a", noGroups)+policy+rulesOf("r", "g", openRule), "is in a palisade_policy")
}

func TestAPolicyGivesTheDefaultGroupBack(t *testing.T) {
	w := newWorkspace(t)
	w.apply(vmWith("a", "") + policyWith(`default = { rules = { "egress any to 0.0.0.0/0" = "" } }`))
	w.apply(vmWith("a", "") + policyWith(`default = { rules = { "`+sshRule+`" = "" } }`))
	w.apply(vmWith("a", ""))
	w.isIn("a", "default")
	if g := must(w.Group(t.Context(), "default")); len(g.Rules)+len(g.RuleSets) > 0 {
		t.Errorf("the group is %+v", g)
	}
}

func TestAVMMayJoinAPolicysGroupByItself(t *testing.T) {
	w := newWorkspace(t)
	config := func(name string) string {
		return policyWith(name+" = {}") + vmWith("a", "groups = [palisade_policy.p.group_ids."+name+"]")
	}
	w.apply(config("g"))
	w.apply(config("h"))
	w.isIn("a", "h")
	w.tofu("destroy")
}

func TestAPolicyIsNeverReplacedOrShared(t *testing.T) {
	w := newWorkspace(t)
	config := policyWith(`g = { rules = { "` + openRule + `" = "" } }`)
	renamed := strings.Replace(config, `"p"`, `"q"`, 1)
	w.apply(config)
	w.fails("plan", renamed, "moved block")
	w.fails("plan", renamed+"import {\n to = palisade_policy.q\n id = \"g\"\n}", "moved block")
	w.fails("plan -replace=palisade_policy.p", config, "never replaced")
	w.tofu("taint", "palisade_policy.p")
	w.fails("plan", config, "untaint")
	w.hasRules("g", openRule)
}

func TestAPlanRefusesAPolicyThatCouldNotBeKept(t *testing.T) {
	w := newWorkspace(t)
	for groups, says := range map[string]string{
		`g = { members = ["web-1"] }`:                         "give a VM's id",
		`g = { rules = { "ingress any from h" = "" } }`:       "does not have",
		`g = { rules = { "ingress tcp/99999 from g" = "" } }`: "99999",
		"g = {}\n G = {}":                                     "same name",
		"g = null":                                            "is null",
		`"a b" = {}`:                                          "name",
	} {
		w.fails("plan", policyWith(groups), says)
	}
}

func TestNamesThatShiftAreAppliedByAPolicyAndRefusedInThePlanOtherwise(t *testing.T) {
	const byCount = `
resource "palisade_group" "g" {
  count = length(local.names)
  name  = local.names[count.index]
}
resource "palisade_rules" "g" {
  count = length(local.names)
  group = palisade_group.g[count.index].id
  rules = { "` + openRule + `" = "" }
}`
	const vms = "\nresource \"palisade_vm\" \"v\" {\n count = length(local.names)\n name = local.names[count.index]\n}"
	const byPolicy = "\nresource \"palisade_policy\" \"p\" {\n groups = { for name in local.names : name => { rules = { \"" + openRule + "\" = name } } }\n}"
	for name, config := range map[string]string{"groups": byCount, "vms": vms, "policy": byPolicy} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			w.apply(`locals { names = ["a", "b", "c"] }` + config)
			for _, names := range []string{`locals { names = ["c", "b", "a"] }`, `locals { names = ["b", "c"] }`} {
				if config == byPolicy {
					w.apply(names + config)
					w.hasRules("c", openRule)
				} else {
					w.fails("plan", names+config, "for_each")
				}
			}
		})
	}
}

// Terraform deletes a VM beside the policy if the state has lost the dependency, as it may in an interrupted apply.
func TestAPolicyIsDestroyedThoughAMemberGoesMeanwhile(t *testing.T) {
	w := newWorkspace(t)
	member := must(w.CreateVM(t.Context(), client.VMSpec{Name: "a"})).Results[0].VM
	w.apply(policyWith(fmt.Sprintf(`g = { rules = { %q = "" }, members = [%q] }`, openRule, member)))
	var once sync.Once
	w.reroute(func(next http.RoundTripper) http.RoundTripper {
		return roundTripper(func(r *http.Request) (*http.Response, error) {
			if isWrite(r) {
				once.Do(func() { must(w.DeleteVM(t.Context(), member)) })
			}
			return next.RoundTrip(r)
		})
	})
	w.tofu("destroy")
	w.isBare()
}
