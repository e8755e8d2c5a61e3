package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/domain"
)

func TestRulesForNamesAreAppliedAndRestored(t *testing.T) {
	w := newWorkspace(t)
	calls := func(name string, want bool) {
		t.Helper()
		if got := must(w.Explain(t.Context(), "ci", "dns:"+name, "tcp/443")); got.Allowed != want || !got.InForce {
			t.Errorf("to %s: %+v", name, got)
		}
	}
	const policy = `
resource "palisade_policy" "p" { groups = { lint = { rules = { "egress tcp/443 to dns:*.Crates.io." = "" } } } }`
	rest := vmWith("ci", "groups = [palisade_group.build.id]") + policy
	w.fails("plan", rest+groupWith("build", `"egress tcp/443 to dns:https://pypi.org" = ""`), "dns:pypi.org")
	first := rest + groupWith("build", `"egress tcp/443 to dns:PyPI.org." = ""`)
	w.apply(first)
	calls("pypi.org", true)
	must(w.AddRule(t.Context(), "build", ruleOf("egress tcp/443 to dns:evil.example")))
	w.apply(first, "dns:evil.example")
	calls("evil.example", false)
	w.apply(rest + groupWith("build", `"egress tcp/443 to dns:*.pypi.org" = ""`))
	calls("pypi.org", false)
	calls("files.pypi.org", true)
	if rules := must(w.Group(t.Context(), "lint")).Rules; len(rules) != 1 || rules[0].PeerDNS != "*.crates.io" {
		t.Errorf("the policy's group has %+v", rules)
	}
}

// toyNames are those of the toy tenant's outside ends.
var toyNames = map[client.VMID]domain.Pattern{"office": "a.example.org", "scanner": "b.example.org", "stranger": "example.org", "c": "other.org"}

func TestALeakByANameIsFound(t *testing.T) {
	leaking := 0
	for seed := range uint64(1000) {
		d := drawer{rand.New(rand.NewPCG(seed, 0))}
		rules := func() (all []client.Rule) {
			for range d.IntN(3) {
				all = append(all, ruleOf(fmt.Sprintf("egress %s to %s", d.of("tcp/1-2", "tcp/1"), d.of("dns:a.example.org", "dns:*.example.org", "dns:example.org", "dns:*.org", "0.0.0.0/0"))))
			}
			return all
		}
		tenant := toyTenant{rules: map[client.GroupID][]client.Rule{"g": rules(), "h": rules()}, groups: map[client.VMID][]client.GroupID{"a": d.toyGroups()}}
		var steps []step
		for _, g := range slices.Sorted(maps.Keys(tenant.rules)) {
			steps = append(steps, step{Emptied: []client.GroupID{g}, Rules: map[client.GroupID]stepList[client.Rule]{g: {Known: rules()}}})
		}
		steps = append(steps, step{VM: &stepVM{ID: "a", Name: "a", Groups: d.toyGroups()}})
		want := tenant.canLeak(steps)
		if found := findLeak(tenant.picture(), steps); (found != nil) != want {
			t.Fatalf("seed %d: the plan can leak: %v, and the search finds %+v", seed, want, found)
		}
		if want {
			leaking++
		}
	}
	if leaking < 50 {
		t.Errorf("only %d plans can leak", leaking)
	}
}
