package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func entriesOf(entries ...string) string {
	return fmt.Sprintf(`entries = { for each in split(" ", %q) : each => "" if each != "" }`, strings.Join(entries, " "))
}

func listWith(name string, entries ...string) string {
	return fmt.Sprintf("\nresource \"palisade_address_list\" \"l\" {\n name = %q\n %s\n}\n", name, entriesOf(entries...))
}

func (w *workspace) listHas(name string, want ...string) {
	w.t.Helper()
	if got := must(w.AddressList(w.t.Context(), name)).Entries; !slices.Equal(got, want) {
		w.t.Errorf("list %s has %q, want %q", name, got, want)
	}
}

func (w *workspace) putList(name string, entries ...string) {
	must(w.PutAddressList(w.t.Context(), name, client.AddressListSpec{Entries: entries}))
}

func (w *workspace) admits(from, to string, want bool) {
	w.t.Helper()
	if got := must(w.Explain(w.t.Context(), from, to, "udp/22")); got.Allowed != want || !got.InForce {
		w.t.Errorf("from %s to %s: %+v", from, to, got)
	}
}

const fromList = `"ingress udp/22 from @${palisade_address_list.l.name}" = ""`

func TestAListIsSwappedRestoredImportedAndDestroyed(t *testing.T) {
	w := newWorkspace(t)
	rest := groupWith("admin", fromList) + vmWith("db", "groups = [palisade_group.admin.id]")
	w.fails("plan", rest+listWith("Office", "192.0.2.300"), "Invalid entry")
	w.apply(rest + listWith("Office", "192.0.2.0/24", "198.51.100.7", "198.51.100.7/32"))
	w.admits("198.51.100.7", "db", true)
	swapped := rest + listWith("office", "192.0.2.0/24", "203.0.113.9")
	w.apply(swapped, "0 to destroy")
	w.admits("198.51.100.7", "db", false)
	w.admits("203.0.113.9", "db", true)

	w.putList("office", "192.0.2.0/24", "198.51.100.8")
	w.apply(swapped, "198.51.100.8/32")
	w.listHas("office", "192.0.2.0/24", "203.0.113.9/32")

	// A saved plan does not put back what someone has revoked since.
	w.write(rest + listWith("office", "192.0.2.0/24", "203.0.113.9", "203.0.113.10"))
	w.tofu("plan", "-out=saved")
	w.putList("office", "203.0.113.9")
	w.fails("apply saved", swapped, "the entry 192.0.2.0/24 has changed in address list office")
	w.listHas("office", "203.0.113.9/32")

	w.tofu("state", "rm", "palisade_address_list.l")
	w.fails("apply", swapped, "import it by its name")
	w.tofu("import", "palisade_address_list.l", "office")
	w.apply(swapped)
	w.fails("apply", groupWith("admin", `"ingress udp/22 from @office" = ""`), "keep the list for one apply")
	w.write(swapped)
	w.tofu("apply")
	w.tofu("destroy")
	if left := must(client.All(w.AddressLists(t.Context(), ""))); len(left) > 0 {
		t.Errorf("%+v is left", left)
	}
}

func policyWithLists(lists, groups string) string {
	return strings.Replace(policyWith(groups), " groups = {", " address_lists = {\n"+lists+"\n }\n groups = {", 1)
}

// As two resources, the new entry could meet the old rule.
func TestAPolicyChangesAListAndItsRuleAtOnce(t *testing.T) {
	w := newWorkspace(t)
	config := func(ports string, entries ...string) string {
		return vmWith("db", noGroups) + policyWithLists(fmt.Sprintf(`Office = { %s }`, entriesOf(entries...)),
			fmt.Sprintf(`admin = { rules = { "ingress udp/%s from @office" = "" }, members = [palisade_vm.db.id] }`, ports))
	}
	w.putList("office", "192.0.2.0/24", "198.51.100.7")
	w.fails("plan", config("22", "192.0.2.0/24"), "has the entry 198.51.100.7/32, which the policy does not list")
	w.apply(config("22", "192.0.2.0/24", "198.51.100.7"), "takes over", "address list office")
	w.admits("198.51.100.7", "db", true)

	before := must(w.Enforcement(t.Context())).Committed
	w.apply(config("23", "203.0.113.9"))
	w.admits("203.0.113.9", "db", false)
	w.listHas("office", "203.0.113.9/32")
	if changes := slices.DeleteFunc(must(client.All(w.Audit(t.Context(), client.AuditQuery{}))), func(e client.AuditEntry) bool { return e.Version <= before }); len(changes) != 1 {
		t.Errorf("the apply made %d changes", len(changes))
	}

	w.putList("office", "0.0.0.0/0")
	w.apply(config("23", "203.0.113.9"), "0.0.0.0/0")
	w.listHas("office", "203.0.113.9/32")

	// The policy may name a list that the same plan makes, and deletes its own once it ceases to list it.
	w.apply(vmWith("db", noGroups) + listWith("partners", "198.51.100.7") + policyWith(fmt.Sprintf(`admin = { rules = { %s }, members = [palisade_vm.db.id] }`, fromList)))
	w.admits("198.51.100.7", "db", true)
	if _, err := w.AddressList(t.Context(), "office"); !isMissing(err) {
		t.Errorf("the policy's list is left: %v", err)
	}
	w.tofu("destroy")
}

func TestAPlanFailsIfANewEntryCanMeetAnOldRule(t *testing.T) {
	w := newWorkspace(t)
	config := func(ports string, entries ...string) string {
		return vmWith("db", "groups = [palisade_group.admin.id]") + groupWith("admin", strings.Replace(fromList, "22", ports, 1)) + listWith("office", entries...)
	}
	w.apply(config("22-23", "192.0.2.0/24"))
	for after, fails := range map[string]bool{config("23", "192.0.2.0/24", "198.51.100.7"): true, config("22-24", "192.0.2.0/24", "198.51.100.7"): false, config("23", "192.0.2.0/25"): false} {
		w.write(after)
		if out := w.planOrLeak(); strings.Contains(out, leaks) != fails {
			t.Errorf("for %s\nthe plan is:\n%s", after, out)
		}
	}
}

func (d drawer) toyEntries() []policy.Prefix {
	return prefixesOf(slices.DeleteFunc([]string{"192.0.2.0/24", "192.0.2.0/25", "192.0.2.128/25", "0.0.0.0/0"}, func(string) bool { return d.IntN(2) == 0 }))
}

func TestALeakByAListIsFoundAtTheFirstStepThatMakesOnePossible(t *testing.T) {
	leaking := 0
	for seed := range uint64(1500) {
		d := drawer{rand.New(rand.NewPCG(seed, 1))}
		rules := func() []client.Rule {
			all := d.toyRules()
			for i := range all {
				if d.IntN(3) > 0 {
					all[i].CIDR, all[i].PeerGroup, all[i].PeerList = "", "", d.of("x", "y")
				}
			}
			return all
		}
		tenant := toyTenant{map[client.GroupID][]client.Rule{}, map[client.VMID][]client.GroupID{"b": d.toyGroups(), "c": nil}, d.toyBlocks(), map[string][]policy.Prefix{}, nil}
		tenant.groups["a"] = d.toyGroups()
		steps := []step{{VM: &stepVM{ID: "a", Groups: d.toyGroups()}}}
		for _, g := range toyGroups {
			tenant.rules[g], steps = rules(), append(steps, step{Emptied: []client.GroupID{g}, Rules: map[client.GroupID]stepList[client.Rule]{g: {Known: rules()}}})
		}
		for _, name := range []string{"x", "y"} {
			tenant.lists[name], steps = d.toyEntries(), append(steps, step{Lists: map[string]stepList[policy.Prefix]{name: {Known: d.toyEntries()}}})
		}
		d.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
		for n := 1; n <= 4; n++ {
			found, can := findLeak(tenant.picture(), steps[:n]), tenant.canLeak(steps[:n])
			if (found != nil) != can {
				t.Fatalf("seed %d: after %d steps the search finds %+v", seed, n, found)
			}
			if can {
				leaking++
				break
			}
		}
	}
	if leaking < 250 || leaking > 1250 {
		t.Errorf("%d plans leak, so one of the verdicts is hardly tried", leaking)
	}
}
