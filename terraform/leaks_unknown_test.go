package main

import (
	"fmt"
	"strings"
	"testing"
)

// In each, the apply would end before it has narrowed g's rule, and a packet that both configurations deny would then reach a.
func TestAPlanFailsForALeakThroughAnUnknownValue(t *testing.T) {
	narrowedTo := func(rule string) string { return stop + rulesAfter(groupWith("g", rule), "terraform_data.stop") }
	for name, c := range map[string]struct{ before, after string }{
		"an old group whose id is known late": {
			vmWith("a", noGroups), narrowedTo(fromOffice) + groupWith("h", "") + vmWith("a", "groups = distinct([palisade_group.g.id, palisade_group.h.id])"),
		},
		"a new VM beside rules that are known late": {vmWith("a", joinsG), narrowedTo(fromNewBastion) + vmWith("a", joinsG) + vmWith("bastion", "")},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			w.apply(groupWith("g", fromWorld) + c.before)
			w.fails("plan", c.after, leaks)
		})
	}
}

// lateAfter gives a value that is unknown in the plan, and that follows the create of another resource.
func lateAfter(value, other string) string {
	return fmt.Sprintf("\nresource \"terraform_data\" \"late\" {\n input = %s\n depends_on = [%s]\n}", value, other)
}

// No plan can tell these from one whose id is the new resource's.
func TestAnApplyStopsBeforeItUsesAnOldIDThatItsPlanTookForNew(t *testing.T) {
	const late, refusal = "terraform_data.late.output", "references_pin"
	members := func(ids string) string {
		return policyWith("p = { members = [" + ids + "], rules = { " + fromWorld + " } }")
	}
	narrowed := rulesAfter(groupWith("g", fromOffice), "palisade_vm.a")
	for name, c := range map[string]struct{ before, after string }{
		"a VM's group": {
			groupWith("g", fromWorld) + vmWith("a", noGroups),
			narrowed + groupWith("h", "") + lateAfter("palisade_group.g.id", "palisade_group.h") + vmWith("a", "groups = ["+late+", palisade_group.h.id]"),
		},
		"a VM's group by its name": {
			groupWith("g", fromWorld) + vmWith("a", noGroups),
			narrowed + groupWith("h", "") + lateAfter(`"g"`, "palisade_group.h") + vmWith("a", "groups = ["+late+"]"),
		},
		"the group of rules": {
			vmWith("a", `groups = [palisade_group.g.id]`) + `
resource "palisade_group" "g" { name = "g" }`,
			vmWith("a", noGroups+"\n depends_on = [palisade_rules.r]") + groupWith("h", "") + lateAfter("palisade_group.g.id", "palisade_group.h") + `
resource "palisade_group" "g" { name = "g" }
resource "palisade_rules" "r" {
  group = ` + late + `
  rules = { ` + fromWorld + ` }
}`,
		},
		"the group that rules had before": {
			groupWith("g", fromOffice) + vmWith("a", joinsG),
			strings.Replace(groupWith("g", fromWorld), "palisade_group.g.id", late, 1) + groupWith("h", "") + lateAfter("palisade_group.g.id", "palisade_group.h") + vmWith("a", joinsG),
		},
		"a floating address's VM": {
			vmWith("a", noGroups),
			vmWith("a", noGroups) + vmWith("b", noGroups) + lateAfter("palisade_vm.a.id", "palisade_vm.b") + "\nresource \"palisade_floating_address\" \"f\" { vm = " + late + " }",
		},
		"a policy's member": {vmWith("a", noGroups) + members(""), vmWith("a", noGroups) + vmWith("b", noGroups) + lateAfter("palisade_vm.a.id", "palisade_vm.b") + members(late)},
	} {
		for _, saved := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", saved: ", saved), func(t *testing.T) {
				w := newWorkspace(t)
				w.apply(c.before + vmWith("stranger", ""))
				after, apply := c.after+vmWith("stranger", ""), "apply"
				if w.write(after); saved {
					w.tofu("plan", "-out=saved")
					apply += " saved"
				}
				w.fails(apply, after, refusal)
				w.reaches("stranger", "a", "udp/22", false)
			})
		}
	}
}

func TestUnknownIDsOfNewResourcesNeedOneApply(t *testing.T) {
	old := groupWith("g", fromWorld) + vmWith("a", joinsG)
	tier := func(attribute string) string {
		ref := "palisade_group.h." + attribute
		return groupWith("g", fromWorld+"\n"+`"ingress tcp/5432 from ${`+ref+`}" = ""`) + vmWith("a", joinsG) +
			groupWith("h", `"egress tcp/5432 to ${palisade_group.g.id}" = ""`) + vmWith("b", "groups = ["+ref+"]")
	}
	for name, c := range map[string]struct{ before, after string }{
		"a first apply":             {"", tier("id")},
		"a new tier":                {old, tier("id")},
		"a drawn name":              {"", strings.Replace(tier("name"), `name = "h"`, `name_prefix = "h"`, 1)},
		"a name that is known late": {"", lateAfter(`"h"`, "") + strings.Replace(tier("name"), `name = "h"`, "name = terraform_data.late.output", 1)},
		"two new groups":            {old, strings.Replace(tier("id"), "[palisade_group.h.id]", `[palisade_group.h.id, palisade_group.k.id]`, 1) + groupWith("k", "")},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			w.write(c.before)
			w.tofu("apply")
			w.write(c.after)
			w.tofu("plan", "-out=saved")
			w.tofu("apply", "saved")
			w.tofu("plan", "-detailed-exitcode")
			w.reaches("b", "a", "tcp/5432", true)
		})
	}
}

// The second apply turns out to change nothing, and so must not have pinned another number.
func TestAnUpdateThatTurnsOutEmptyKeepsItsPin(t *testing.T) {
	w := newWorkspace(t)
	w.apply(groupWith("g", "") + vmWith("a", joinsG+"\n labels = { k = \"v\" }"))
	w.apply(groupWith("g", "") + lateAfter(`"v"`, "") + vmWith("a", joinsG+"\n labels = { k = terraform_data.late.output }"))
}
