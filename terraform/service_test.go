package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

const callsAPI = "egress tcp/443 to service:api"

func TestARuleForTheAPIIsAppliedAndRestored(t *testing.T) {
	w := newWorkspace(t)
	config := groupWith("jobs", `"egress tcp/443 to Service:API" = ""`) + `
resource "palisade_policy" "p" { groups = { ci = { rules = { "` + callsAPI + `" = "" } } } }`
	w.apply(config)
	must(w.RemoveRule(t.Context(), "ci", must(w.Group(t.Context(), "ci")).Rules[0].ID))
	w.apply(config, "service:api")
	for _, g := range []client.GroupID{"jobs", "ci"} {
		if rules := must(w.Group(t.Context(), g)).Rules; len(rules) != 1 || rules[0].PeerService != client.ServiceAPI {
			t.Errorf("the group %s has %+v", g, rules)
		}
	}
}

// A VM leaves a group as that gets the rule, and may call anywhere else before and after.
func TestARuleForAnywhereHidesNoLeakToTheAPI(t *testing.T) {
	anywhere := []client.Rule{ruleOf("egress any to 0.0.0.0/0")}
	tenant := toyTenant{rules: map[client.GroupID][]client.Rule{"g": anywhere, "h": anywhere}, groups: map[client.VMID][]client.GroupID{"a": {"g"}}}
	steps := []step{
		{Emptied: []client.GroupID{"g"}, Rules: map[client.GroupID]stepList[client.Rule]{"g": {Known: append(anywhere, ruleOf(callsAPI))}}},
		{VM: &stepVM{ID: "a", Name: "a", Groups: []client.GroupID{"h"}}},
	}
	if found := findLeak(tenant.picture(), steps); found == nil || !strings.Contains(fmt.Sprint(found), "to service:api") {
		t.Errorf("the search finds %+v", found)
	}
}
