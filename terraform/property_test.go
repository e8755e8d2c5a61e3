package main

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/hashicorp/terraform-plugin-framework/types"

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
	ID, Name, Description, VM      string
	CPUs                           int
	Stopped                        bool
	Groups, Members                []string
	Labels, Rules, Blocks, Entries map[string]string
	Every                          string                `json:"snapshot_every"`
	Keep                           int                   `json:"snapshot_keep"`
	Lists                          map[string]attributes `json:"address_lists"`
	PolicyGroups                   map[string]attributes `json:"-"`
	SetID                          string                `json:"set_id"`
	Outside                        []string              `json:"rules_outside_set"`
}

// UnmarshalJSON tells a policy's groups from a VM's.
func (a *attributes) UnmarshalJSON(data []byte) error {
	type plain attributes
	var policy struct{ Groups map[string]attributes }
	if json.Unmarshal(data, &policy) != nil || policy.Groups == nil {
		return json.Unmarshal(data, (*plain)(a))
	}
	a.PolicyGroups = policy.Groups
	return json.Unmarshal(data, &struct {
		*plain
		Groups any
	}{plain: (*plain)(a)})
}

func (w *workspace) stored() map[string]attributes {
	var state storedState
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(w.dir, "terraform.tfstate"))), &state))
	all := map[string]attributes{}
	for _, r := range state.Resources {
		if len(r.Instances) > 0 { // A create that was refused leaves none.
			var a attributes
			check(json.Unmarshal(must(json.Marshal(r.Instances[0].Attributes)), &a))
			all[r.Type+"."+r.Name] = a
		}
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
	case kind == "palisade_policy":
		return ids.policyFacts(a)
	case kind == "palisade_address_list":
		add("description", a.Description)
	case kind == "palisade_range":
		add("range", true)
	}
	if a.Every != "" {
		add("label "+everyLabel, secondsIn(types.StringValue(a.Every)))
	}
	if a.Keep != 0 && a.Keep != defaultKeep {
		add("label "+keepLabel, a.Keep)
	}
	for entry := range a.Entries {
		add("entry "+entry, true)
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
	for _, brief := range must(client.All(w.AddressLists(ctx, ""))) {
		entries := map[string]string{}
		for _, entry := range must(w.AddressList(ctx, brief.Name)).Entries {
			entries[entry] = ""
		}
		add("palisade_address_list", attributes{ID: brief.Name, Description: brief.Description, Entries: entries})
	}
	for _, network := range must(w.Get(ctx)).Ranges {
		add("palisade_range", attributes{ID: network})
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
		maps.DeleteFunc(all, func(f fact, _ string) bool {
			return f.object == before.ID && (c.Type == "palisade_vm" || c.Type == "palisade_address_list")
		})
	}
	if before.Every != "" && after.Every == "" {
		delete(all, fact{before.ID, "label " + keepLabel})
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

// history is one workspace through drawn plans, changes by hand, interrupts and corrections of the date.
type history struct {
	*workspace
	drawer
	stage
	cutter
	withPolicy bool
	config     []string
}

func newHistory(t *testing.T, seed uint64, withPolicy bool) *history {
	h := &history{workspace: newWorkspace(t), drawer: drawer{rand.New(rand.NewPCG(seed, 0))}, withPolicy: withPolicy}
	h.reroute(func(next http.RoundTripper) http.RoundTripper { return h.cutter.through(h.stage.through(next)) })
	h.tofu("apply") // for an empty state
	// With all traffic blocked, no plan fails for a leak.
	everything := client.BlockList{Blocks: []client.Block{{CIDR: "0.0.0.0/0"}}, By: client.RoleOperator, CoverOwnVMs: true}
	must(h.Change(t.Context(), []client.Edit{{AddBlocks: &client.AddBlocks{BlockList: everything}}}))
	if withPolicy {
		must(h.Change(t.Context(), []client.Edit{{AddRange: vmRange}}))
	}
	return h
}

func (h *history) meddle() {
	if h.withPolicy {
		h.editPolicyByHand(h.workspace)
	} else {
		h.editByHand(h.workspace)
	}
	h.offset.Add(int64(h.IntN(7) - 3))
}

// plan draws until a configuration is not one that a policy refuses by design.
func (h *history) plan() (text string) {
	resources, draw := drawnResources, h.resource
	if h.withPolicy {
		resources, draw = drawnWithPolicy, h.resourceWithPolicy
	}
	for {
		args, isFirst := []string{"plan", "-out=saved"}, h.config == nil
		if isFirst {
			h.config = make([]string, len(resources))
		}
		for i, which := range resources {
			if isFirst || h.IntN(2) == 0 {
				h.config[i] = draw(which)
			}
			if kind, _, _ := strings.Cut(which, "."); h.IntN(8) == 0 && kind != "group" && kind != "blocklist" && kind != "policy" { // A group that is in use cannot go, and the others are never replaced.
				args = append(args, "-replace=palisade_"+which)
			}
		}
		h.write(strings.Join(h.config, ""))
		h.meddle()
		out, err := h.command(args...).CombinedOutput()
		if err == nil {
			return string(out)
		}
		if !isAnyOf(out, "which the policy does not list", "loses its members argument, which removes no VM, and") {
			h.t.Fatalf("the plan ends with %v:\n%s", err, out)
		}
	}
}

// applySaved lets a policy or a list refuse a plan that has been overtaken. The state then says which resources were applied.
func (h *history) applySaved(text string) (whole bool) {
	var plan struct {
		Changes []shownChange `json:"resource_changes"`
	}
	check(json.Unmarshal(must(h.command("show", "-json", "saved").Output()), &plan))
	h.meddle()
	shown, idsBefore := h.picture()
	out, err := h.command("apply", "saved").CombinedOutput()
	if err != nil && (!h.withPolicy || !isAnyOf(out, "nothing was applied", "taken_over", "which the policy does not list")) {
		h.t.Fatalf("the apply ends with %v:\n%s\n%s", err, text, out)
	}
	made, idsAfter := h.picture()
	for _, c := range slices.Backward(plan.Changes) { // A policy follows its VMs.
		after := h.stored()[c.Address]
		if c.Change.Actions[0] == "no-op" || err != nil && reflect.DeepEqual(after, c.Change.Before) {
			continue
		}
		if taken := shown.followPolicy(&c.Change.Before, after, idsBefore); taken != nil {
			h.says(text, append(taken, "takes over")...)
		}
		shown.follow(c, after, idsBefore, idsAfter)
	}
	if !maps.Equal(shown, made) {
		h.t.Fatalf("only the cluster has %q, and only the plan gives %q:\n%s\n%s", made.beyond(shown), shown.beyond(made), text, out)
	}
	return err == nil
}

// interrupt cuts an apply short. The next finishes it, and the call that was cut does nothing if it arrives after that.
func (h *history) interrupt() {
	deliver := h.cutter.apply(h.workspace, strings.Join(h.config, ""), 1+h.IntN(3), h.IntN(2) == 0)
	h.tofu("apply")
	if before, _ := h.picture(); deliver != nil {
		deliver()
		if after, _ := h.picture(); !maps.Equal(before, after) {
			h.t.Fatalf("a late call has made %q, and ended %q", after.beyond(before), before.beyond(after))
		}
	}
}

func TestAnApplyDoesAllThatItsPlanShowedAndNoMore(t *testing.T) {
	const steps, interruptEvery = 10, 4
	for seed := range *seeds {
		for name, withPolicy := range map[string]bool{"separate": false, "policy": true} {
			t.Run(fmt.Sprint("seed ", seed, " ", name), func(t *testing.T) {
				h := newHistory(t, seed, withPolicy)
				for applied := 0; applied < steps; {
					if !h.applySaved(h.plan()) {
						continue
					}
					if applied++; withPolicy && applied%interruptEvery == 0 {
						h.plan()
						h.interrupt()
					}
				}
				h.tofu("destroy")
				if left := must(h.Get(t.Context())); left.Usage.VMs+left.Usage.Floating > 0 || slices.ContainsFunc(left.Ranges, func(r string) bool { return r != vmRange }) {
					t.Errorf("a destroy leaves %+v, with the ranges %v", left.Usage, left.Ranges)
				}
			})
		}
	}
}
