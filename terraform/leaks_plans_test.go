package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

// Each plan is one that is more than updates of known values.
func TestAPlanFailsForEachKindOfLeak(t *testing.T) {
	const (
		world, office = `"ingress udp/22 from 0.0.0.0/0" = ""`, `"ingress udp/22 from 192.0.2.0/24" = ""`
		calls, hears  = `"egress udp/22 to g" = ""`, `"ingress udp/22 from g" = ""`
		inG, inH      = "groups = [palisade_group.g.id]", "groups = [palisade_group.h.id]"
	)
	rules := func(label, group, lines string) string {
		return fmt.Sprintf("\nresource \"palisade_rules\" %q {\n group = palisade_group.%s\n rules = { %s }%s\n}", label, group, lines, createFirst)
	}
	bare := func(name string) string {
		return fmt.Sprintf("\nresource \"palisade_group\" %q { name = %[1]q }", name)
	}
	floating := func(vm string) string {
		return fmt.Sprintf("\nresource \"palisade_floating_address\" \"f\" {\n pool = %q\n vm = %s\n}", floatingPool, vm)
	}
	lateValue := func(value string) string { return "\nresource \"terraform_data\" \"late\" { input = " + value + " }" }
	pair, db := bare("g")+vmWith("a", inG)+vmWith("b", inG), vmWith("db", noGroups)
	twoGroups := bare("g") + bare("h") + vmWith("a", inG) + vmWith("b", inH)
	const toAll, fromAll = `"egress udp/22 to 0.0.0.0/0" = ""`, world
	const fromBastion = `"ingress tcp/22 from ${palisade_vm.bastion.address}" = ""`
	const hearsWeb = `db = { members = [palisade_vm.db.id], rules = { "ingress udp/22 from web" = "" } }` + "\n"

	for name, c := range map[string]struct {
		before, taint string
		// after has the verdict on each plan that is made from there.
		after map[string]string
	}{
		"rules that pass to another resource": {pair + rules("r", "g.id", calls), "", map[string]string{
			pair + rules("s", "g.id", hears): leaks, pair + rules("r", "g.id", hears): "", pair + rules("s", "g.id", calls): "",
		}},
		"tainted rules": {pair + rules("r", "g.id", calls), "palisade_rules.r", map[string]string{
			pair + rules("r", "g.id", hears): leaks, pair + rules("r", "g.id", calls): "",
		}},
		"tainted rules that pass to another group": {twoGroups + rules("r", "g.id", toAll), "palisade_rules.r", map[string]string{
			twoGroups + rules("r", "h.id", hears): leaks, twoGroups + rules("r", "h.id", toAll): "",
		}},
		"a tainted VM": {groupWith("g", office) + vmWith("a", inG), "palisade_vm.a", map[string]string{
			groupWith("g", world) + vmCalled("a", "b", noGroups): leaks, groupWith("g", world) + vmWith("a", noGroups): leaks, groupWith("g", office) + vmCalled("a", "b", inG): "",
		}},
		"a tainted address": {groupWith("g", office) + vmWith("a", inG) + db + floating("palisade_vm.a.id"), "palisade_floating_address.f", map[string]string{
			groupWith("g", world) + vmWith("a", inG) + db + floating("palisade_vm.db.id"): leaks, groupWith("g", world) + vmWith("a", inG) + db + floating("palisade_vm.a.id"): "",
		}},
		"a new VM beside others that are not tainted": {groupWith("g", office) + vmWith("a", inG) + vmWith("b", inG), "", map[string]string{
			groupWith("g", world) + vmWith("a", inG) + vmWith("b", inG) + db: "",
		}},
		"rules that swap their groups": {twoGroups + vmWith("c", inG) + rules("r", "g.id", toAll) + rules("s", "h.id", `"ingress udp/22 from h" = "", `+hears), "", map[string]string{
			twoGroups + vmWith("c", inG) + rules("r", "h.id", "") + rules("s", "g.id", fromAll): leaks,
		}},
		"a name that passes to a new VM": {groupWith("g", office) + vmWith("a", inG), "", map[string]string{
			strings.Replace(groupWith("g", world), "rules =", "depends_on = [palisade_vm.new]\n rules =", 1) +
				vmCalled("a", "b", noGroups) + vmCalled("new", "a", inG+"\n depends_on = [palisade_vm.a]"): leaks,
		}},
		"a new group by id and by name": {vmWith("a", "") + db, "", map[string]string{
			bare("g") + rules("r", "g.id", `"ingress udp/22 from default" = ""`) + vmWith("a", "") + vmWith("db", "groups = [palisade_group.g.name]") + blocksOf("ingress udp/22"): leaks,
			policyWith("g = { rules = { "+world+" } }") + vmWith("a", "") + vmWith("db", "groups = [palisade_policy.p.group_ids.g]") + blocksOf("ingress udp/22"):                  leaks,
		}},
		"an old group that is known late": {groupWith("g", world) + db, "", map[string]string{
			groupWith("g", office) + lateValue("palisade_group.g.id") + vmWith("db", "groups = [terraform_data.late.output]"):  leaks,
			groupWith("g", office) + bare("h") + vmWith("db", "groups = distinct([palisade_group.g.id, palisade_group.h.id])"): leaks,
			groupWith("g", world) + groupWith("h", office) + vmWith("db", inH):                                                 "",
		}},
		"a new member that has groups of its own": {db + policyWith(hearsWeb+"web = { members = [] }"), "", map[string]string{
			db + vmWith("a", "") + policyWith(hearsWeb+"web = { members = [palisade_vm.a.id] }") + blocksOf("ingress udp/22"): leaks,
			db + vmWith("a", "") + policyWith(hearsWeb+"web = { members = [palisade_vm.a.id] }"):                              "",
		}},
		"an old member that is known late": {db + vmWith("a", "") + policyWith(hearsWeb+"web = { members = [] }"), "", map[string]string{
			db + vmWith("a", noGroups) + lateValue("palisade_vm.a.id") + policyWith(hearsWeb+"web = { members = [terraform_data.late.output] }"): leaks,
		}},
		"a first apply with a list of blocks": {"", "", map[string]string{
			db + policyWith("db = { members = [palisade_vm.db.id], rules = { "+world+" } }") + blocksOf("egress tcp/25"): "",
			db + policyWith("db = { members = [palisade_vm.db.id], rules = { "+world+" } }") + blocksOf("192.0.2.1"):     leaks,
			groupWith("g", world) + vmWith("a", inG) + blocksOf("egress tcp/25"):                                         "",
		}},
		"a new member beside a list that changes": {listWith("office", "192.0.2.0/25") + policyWith("db = { members = [], rules = { "+fromList+" } }"), "", map[string]string{
			db + listWith("office", "192.0.2.0/24") + policyWith("db = { members = [palisade_vm.db.id], rules = { "+fromList+" } }"): "",
			db + listWith("office", "192.0.2.0/26") + policyWith("db = { members = [palisade_vm.db.id], rules = { "+fromList+" } }"): leaks,
		}},
		"rules that name a new VM's address": {groupWith("g", world) + vmWith("a", inG), "", map[string]string{
			groupWith("g", world+"\n"+fromBastion) + vmWith("a", inG) + vmWith("bastion", ""):         leaks,
			groupWith("g", fromBastion) + vmWith("a", inG) + vmWith("bastion", "") + vmWith("b", inG): leaks,
		}},
		"a block of a new VM's network": {groupWith("g", calls+", "+hears), "", map[string]string{
			groupWith("g", calls+", "+hears) + vmWith("a", inG) + vmWith("b", inG) + strings.Replace(blocksOf("10.0.0.0/8"), "{", "{\n cover_own_vms = true", 1): leaks,
		}},
		"a range that comes": {groupWith("g", office) + vmWith("a", inG), "", map[string]string{
			groupWith("g", toAll) + vmWith("a", inG) + rangeOf("r", "172.20.0.0/24"):  leaks,
			groupWith("g", office) + vmWith("a", inG) + rangeOf("r", "172.20.0.0/24"): "",
		}},
		"a range that goes": {groupWith("g", toAll) + vmWith("a", inG+"\n fixed_address = cidrhost(palisade_range.r.cidr, 5)") + rangeOf("r", "172.20.0.0/16"), "", map[string]string{
			groupWith("g", office) + vmWith("a", inG) + rangeOf("r", "172.20.0.0/24"): leaks,
			groupWith("g", toAll) + vmWith("a", inG) + rangeOf("r", "172.20.0.0/24"):  "",
			"": "",
		}},
		"a floating address that comes": {groupWith("g", world) + vmWith("a", inG), "", map[string]string{
			groupWith("g", office) + vmWith("a", inG) + floating("palisade_vm.a.id"):           leaks,
			groupWith("g", world+", "+hears) + vmWith("a", inG) + floating("palisade_vm.a.id"): "",
		}},
		"a floating address that goes": {groupWith("g", office) + vmWith("a", inG) + floating("palisade_vm.a.name"), "", map[string]string{
			groupWith("g", world) + vmWith("a", inG) + floating("null"):                                      leaks,
			groupWith("g", world) + vmWith("a", inG+"\n user_data = \"new\"") + floating("palisade_vm.a.id"): "",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			w.write(c.before)
			if w.tofu("apply"); c.taint != "" {
				w.tofu("taint", c.taint)
			}
			for config, want := range c.after {
				w.write(config)
				for _, refresh := range []bool{true, false} {
					if !refresh && c.taint == "" {
						continue
					}
					if out := w.planOrLeak(fmt.Sprint("-refresh=", refresh)); !strings.Contains(out, want) || want == "" && strings.Contains(out, leaks) {
						t.Errorf("for %s\nthe plan should say %q, and is:\n%s", config, want, out)
					}
				}
			}
		})
	}
}

func TestATokenThatIsLimitedToGroupsCanPlanSeveralChanges(t *testing.T) {
	w := withGroups(t)
	w.write(rulesOf("r", "a", openRule) + vmWith("v", `groups = ["a"]`))
	if out, err := w.commandAs(client.TokenSpec{Role: client.RoleTenant, Groups: []client.GroupID{"a"}}, "apply").CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
}

// Such a resource is tainted, and its state has no id.
func TestAPlanFailsForALeakThroughWhatAnUnansweredCreateMade(t *testing.T) {
	const world, office = `"ingress udp/22 from 0.0.0.0/0" = ""`, `"ingress udp/22 from 192.0.2.0/24" = ""`
	w := newWorkspace(t)
	w.apply(groupWith("g", office))
	w.interrupter()(groupWith("g", office)+vmWith("a", "groups = [palisade_group.g.id]"), 1, false)
	for _, successor := range []string{vmCalled("a", "b", noGroups), ""} {
		w.write(groupWith("g", world) + successor)
		if out := w.planOrLeak(); !strings.Contains(out, leaks) {
			t.Errorf("with %q, the plan is:\n%s", successor, out)
		}
	}
}
