package main

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

var seeds = flag.Uint64("seeds", 3, "how many histories of plans to draw")

// drawer draws from so few values that a change often meets what is there.
type drawer struct{ *rand.Rand }

func (d drawer) of(options ...string) string { return options[d.IntN(len(options))] }

func (d drawer) someOf(options ...string) string {
	return strings.Join(slices.DeleteFunc(options, func(string) bool { return d.IntN(2) == 0 }), ", ")
}

var drawnResources = strings.Fields("group.g group.h group.spare rules.g rules.h vm.a vm.b floating_address.f blocklist.b")

// resource returns one resource's configuration, or none if no other refers to it.
func (d drawer) resource(which string) string {
	kind, label, _ := strings.Cut(which, ".")
	ref := func(to string) string { return "palisade_" + to + d.of(".id", ".name") }
	entry := func(key string) string { return fmt.Sprintf("%q = %q", key, d.of("one", "two")) }
	name := fmt.Sprintf("name = %q\n", label+d.of("1", "2"))
	body := map[string]string{
		"group": name + "description = " + d.of("null", `"one"`, `"two"`),
		"rules": fmt.Sprintf("group = %s\n rules = { %s }", ref("group."+label),
			d.someOf(entry(openRule), entry(sshRule), entry("ingress tcp/1 from ${"+ref("group.g")+"}"), entry("egress tcp/2 to ${"+ref("group.h")+"}"))),
		"vm": name + fmt.Sprintf("groups = [%s]\n labels = { %s }\n cpus = %s\n stopped = %s\n user_data = %q", d.someOf(`"default"`, ref("group.g"), ref("group.h")),
			d.someOf(entry("x"), entry("y")), d.of("1", "2"), d.of("false", "true"), d.of("one", "one", "two")),
		"floating_address": "vm = " + d.of("null", ref("vm.a"), ref("vm.b")),
		"blocklist":        "blocks = { " + d.someOf(entry("192.0.2.1/32"), entry("192.0.2.2/32"), entry("192.0.2.0/24")) + " }",
	}[kind]
	if mayGo := kind != "vm" && kind != "group" || label == "spare"; mayGo && d.IntN(4) == 0 {
		return ""
	}
	return fmt.Sprintf("resource \"palisade_%s\" %q {\n%s\n}\n", kind, label, body)
}

// editByHand tries some edits. Those that name what is not there are refused.
func (d drawer) editByHand(w *workspace) {
	for range 16 {
		group, vm := client.GroupID(d.of("g1", "g2", "h1", "h2")), client.VMID(d.of("a1", "a2", "b1", "b2"))
		stored := w.stored()
		blocks := client.BlockList{
			Blocks: []client.Block{{CIDR: d.of("192.0.2.1", "192.0.2.9")}}, By: client.RoleTenant, Set: client.RuleSetID(stored["palisade_blocklist.b"].SetID),
		}
		edits := []client.Edit{
			{UpdateGroup: &client.UpdateGroup{Group: group, GroupPatch: client.GroupPatch{Description: new("by hand")}}},
			{PutRuleSet: &client.PutRuleSet{Group: group, Set: "office", RuleSetSpec: client.RuleSetSpec{Rules: []client.Rule{ruleOf("ingress tcp/9 from default")}}}},
			{RemoveRule: &client.RemoveRule{Group: group, Rule: new(ruleOf(d.of(openRule, sshRule)))}},
			{AddMember: &client.Member{Group: group, VM: vm}}, {RemoveMember: &client.Member{Group: group, VM: vm}},
			{UpdateVM: &client.UpdateVM{VM: vm, VMPatch: client.VMPatch{CPUs: d.IntN(4), SetLabels: map[string]string{d.of("x", "z"): "hand"}}}},
			{StartVM: vm}, {StopVM: vm}, {DetachAddress: stored["palisade_floating_address.f"].ID},
			{AddBlocks: &client.AddBlocks{BlockList: blocks}}, {RemoveBlocks: &client.RemoveBlocks{BlockList: blocks}},
		}
		if _, err := w.Change(w.t.Context(), []client.Edit{edits[d.IntN(len(edits))]}); inDoubt(err) {
			w.t.Fatal(err)
		}
	}
}

// attributes are those of a resource of any kind, in a plan or a state.
type attributes struct {
	ID, Name, Description, VM string
	CPUs                      int
	Stopped                   bool
	Groups                    []string
	Labels, Rules, Blocks     map[string]string
	SetID                     string   `json:"set_id"`
	Outside                   []string `json:"rules_outside_set"`
}

func (w *workspace) stored() map[string]attributes {
	var state storedState
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(w.dir, "terraform.tfstate"))), &state))
	all := map[string]attributes{}
	for _, r := range state.Resources {
		var a attributes
		check(json.Unmarshal(must(json.Marshal(r.Instances[0].Attributes)), &a))
		all[r.Type+"."+r.Name] = a
	}
	return all
}

type (
	fact  struct{ object, aspect string }
	facts map[fact]string
	// idsByName has the tenant's groups and VMs at one time.
	idsByName map[string]string
)

func (ids idsByName) factsOf(kind string, a attributes) facts {
	all := facts{}
	add := func(aspect string, value any) { all[fact{a.ID, aspect}] = fmt.Sprint(value) }
	id := func(ref string) string { return cmp.Or(ids[ref], ref) }
	switch {
	case a.ID == "":
	case kind == "palisade_group":
		add("name", a.Name)
		add("description", a.Description)
	case kind == "palisade_vm":
		add("name", a.Name)
		add("cpus", a.CPUs)
		add("stopped", a.Stopped)
	case kind == "palisade_floating_address":
		add("vm", id(a.VM))
	}
	for _, group := range a.Groups {
		add("in "+id(group), true)
	}
	for key, value := range a.Labels {
		add("label "+key, value)
	}
	for line, description := range a.Rules {
		peer := strings.LastIndex(line, " ") + 1
		add(line[:peer]+id(line[peer:]), description)
	}
	for line, description := range a.Blocks {
		all[fact{a.SetID, "block " + line}] = description
	}
	return all
}

// picture reads the tenant's lists.
func (w *workspace) picture() (facts, idsByName) {
	all, ids, ctx := facts{}, idsByName{}, w.t.Context()
	add := func(kind string, a attributes) { maps.Copy(all, ids.factsOf(kind, a)) }
	groups := must(client.All(w.Groups(ctx)))
	for _, g := range groups {
		ids[g.Name] = string(g.ID)
	}
	for _, g := range groups {
		rules := map[string]string{}
		for _, r := range g.Rules {
			rules[ruletext.Format(r)] = descriptionOf(r)
		}
		add("palisade_group", attributes{ID: string(g.ID), Name: g.Name, Description: g.Description, Rules: rules})
	}
	for _, v := range must(client.All(w.VMs(ctx, client.VMFilter{}))) {
		ids[v.Name] = string(v.ID)
		add("palisade_vm", attributes{ID: string(v.ID), Name: v.Name, CPUs: v.CPUs, Stopped: v.Stopped, Groups: v.GroupNames, Labels: v.Labels})
	}
	for _, f := range must(client.All(w.FloatingAddresses(ctx))) {
		add("palisade_floating_address", attributes{ID: f.Address, VM: string(f.VM)})
	}
	for _, b := range must(client.All(w.Blocks(ctx, client.BlockFilter{}))) {
		add("palisade_blocklist", attributes{SetID: string(b.Set), Blocks: map[string]string{b.CIDR: *cmp.Or(b.Description, new(""))}})
	}
	return all, ids
}

// shownChange is one resource in `tofu show -json`.
type shownChange struct {
	Address, Type string
	Change        struct {
		Actions []string
		Before  attributes
	}
}

// follow does to the facts what a plan shows. OpenTofu itself makes sure that the state after the apply has each value that the plan knew.
func (all facts) follow(c shownChange, after attributes, idsBefore, idsAfter idsByName) {
	before, destroys := c.Change.Before, slices.Contains(c.Change.Actions, "delete")
	if destroys {
		maps.DeleteFunc(before.Rules, func(line, _ string) bool { return slices.Contains(before.Outside, line) }) // The plan warns that they stay.
		maps.DeleteFunc(all, func(f fact, _ string) bool { return f.object == before.ID && c.Type == "palisade_vm" })
	}
	was, will := idsBefore.factsOf(c.Type, before), idsAfter.factsOf(c.Type, after)
	for f := range was {
		if _, stays := will[f]; !stays {
			delete(all, f)
		}
	}
	for f, value := range will {
		former, had := was[f]
		_, isThere := all[f]
		if staysRevoked := c.Type == "palisade_rules" && !isThere; destroys || !had || former != value && !staysRevoked {
			all[f] = value
		}
	}
}

func (all facts) beyond(others facts) (lines []string) {
	for f, value := range all {
		if other, has := others[f]; !has || other != value {
			lines = append(lines, fmt.Sprint(f, ": ", value))
		}
	}
	return lines
}

func TestAnApplyDoesAllThatItsPlanShowedAndNoMore(t *testing.T) {
	const steps = 10
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w, d := newWorkspace(t), drawer{rand.New(rand.NewPCG(seed, 0))}
			w.tofu("apply") // for an empty state
			config := make([]string, len(drawnResources))
			for step := range steps {
				args := []string{"plan", "-out=saved"}
				for i, which := range drawnResources {
					if step == 0 || d.IntN(2) == 0 {
						config[i] = d.resource(which)
					}
					if d.IntN(8) == 0 && !strings.HasPrefix(which, "group") && which != "blocklist.b" { // A group that is in use cannot go, and a list is never replaced.
						args = append(args, "-replace=palisade_"+which)
					}
				}
				w.write(strings.Join(config, ""))
				d.editByHand(w)
				text := w.tofu(args...)
				var plan struct {
					Changes []shownChange `json:"resource_changes"`
				}
				check(json.Unmarshal(must(w.command("show", "-json", "saved").Output()), &plan))
				d.editByHand(w)
				shown, idsBefore := w.picture()
				w.tofu("apply", "saved")
				made, idsAfter := w.picture()
				for _, c := range plan.Changes {
					if c.Change.Actions[0] != "no-op" {
						shown.follow(c, w.stored()[c.Address], idsBefore, idsAfter)
					}
				}
				if !maps.Equal(shown, made) {
					t.Fatalf("step %d: only the cluster has %q, and only the plan gives %q:\n%s", step, made.beyond(shown), shown.beyond(made), text)
				}
			}
		})
	}
}
