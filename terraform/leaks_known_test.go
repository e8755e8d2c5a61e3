package main

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
)

const (
	fromWorld, fromOffice = `"ingress udp/22 from 0.0.0.0/0" = ""`, `"ingress udp/22 from 192.0.2.0/24" = ""`
	fromNewBastion        = `"ingress tcp/22 from ${palisade_vm.bastion.address}" = ""`
	joinsG                = "groups = [palisade_group.g.id]"
	joinsBoth             = "groups = [palisade_group.g.id, palisade_group.h.id]"
)

// rulesAfter has the rules of a groupWith wait for other resources.
func rulesAfter(group, others string) string {
	return strings.Replace(group, "rules =", "depends_on = ["+others+"]\n rules =", 1)
}

// No order in which Terraform may apply one of these passes a flow that both its ends deny.
func TestKnownAHarmlessPlanFails(t *testing.T) {
	apart := groupWith("g", fromWorld) + groupWith("h", "") + vmWith("a", noGroups)
	for name, c := range map[string]struct{ before, after, flag string }{
		"depends_on gives the safe order": {
			apart, groupWith("g", fromOffice) + groupWith("h", "") + vmWith("a", joinsG+"\n depends_on = [palisade_rules.g]"), "-refresh=true",
		},
		"a first apply has its VM follow its blocklist": {
			"", blocksOf("192.0.2.1") + groupWith("g", fromWorld) + vmWith("a", joinsG+"\n depends_on = [palisade_blocklist.b]"), "-refresh=true",
		},
		"rules that are known late take nothing away": {
			apart, groupWith("g", fromWorld+"\n"+fromNewBastion) + groupWith("h", "") + vmWith("a", joinsG) + vmWith("bastion", ""), "-refresh=true",
		},
		"a new VM can use a rule that is known late, and stays": {
			apart + vmWith("b", joinsG), groupWith("g", fromWorld+"\n"+fromNewBastion) + groupWith("h", "") + vmWith("a", noGroups) + vmWith("b", joinsG) + vmWith("bastion", ""), "-refresh=true",
		},
		"a set that is known late has only a new group": {
			apart, groupWith("g", fromOffice) + groupWith("h", "") + groupWith("k", "") + vmWith("a", "groups = distinct([palisade_group.k.id])"), "-refresh=true",
		},
		"the step that allows the flow depends on the others": {
			apart, groupWith("g", "") + rulesAfter(groupWith("h", fromWorld), "palisade_rules.g, palisade_vm.a") + vmWith("a", joinsBoth), "-refresh=true",
		},
		"a destroy first plans a configuration that can leak": {
			apart, groupWith("g", fromOffice) + groupWith("h", "") + vmWith("a", joinsG), "-destroy",
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			w.write(c.before)
			w.tofu("apply")
			w.write(c.after)
			known.Issue(t, strings.Contains(w.planOrLeak(c.flag), leaks))
		})
	}
}

// It fails if Terraform happens to plan h's rules last.
func TestKnownAHarmlessPlanFailsWithOneSlot(t *testing.T) {
	w := newWorkspace(t)
	w.apply(groupWith("g", fromWorld) + groupWith("h", "") + vmWith("a", noGroups))
	w.write(groupWith("g", "") + rulesAfter(groupWith("h", fromWorld), "palisade_rules.g") + vmWith("a", joinsBoth))
	known.Race(t, strings.Contains(w.planOrLeak("-parallelism=1"), leaks))
}
