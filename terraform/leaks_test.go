package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func TestOnlyAPlanThatCanLeakFails(t *testing.T) {
	w := newWorkspace(t)
	const world, office = `"ingress udp/22 from 0.0.0.0/0" = ""`, `"ingress udp/22 from 192.0.2.0/24" = ""`
	const joined = "groups = [palisade_group.admin.id]"
	rest := "provider \"palisade\" {}\nprovider \"palisade\" { alias = \"other\" }" + vmWith("member", joined) + "\n"
	base := groupWith("admin", world) + vmWith("db", noGroups)
	w.apply(rest + base)
	for config, fails := range map[string]bool{
		groupWith("admin", office) + vmWith("db", joined):                                                                         true,
		groupWith("admin", office) + vmWith("db", "provider = palisade.other\n"+joined):                                           true,
		groupWith("admin", office) + vmWith("db", noGroups) + vmWith("new", joined):                                               true,
		groupWith("admin", world) + vmWith("db", joined) + blocksOf("198.51.100.7"):                                               true,
		late("192.0.2.1") + groupWith("admin", `"ingress udp/22 from ${terraform_data.late.output}" = ""`) + vmWith("db", joined): true,

		groupWith("admin", office) + vmWith("db", "cpus = 2\n"+noGroups):                                                                       false,
		groupWith("admin", `"ingress udp/20-30 from 0.0.0.0/0" = ""`) + vmWith("db", joined):                                                   false,
		groupWith("admin", office) + groupWith("web", world) + vmWith("db", "groups = [palisade_group.web.id]"):                                false,
		groupWith("admin", world) + vmWith("db", joined) + blocksOf("egress tcp/25"):                                                           false,
		groupWith("admin", world) + vmWith("db", noGroups) + vmWith("new", joined):                                                             false,
		strings.Replace(groupWith("admin", world), `name = "admin"`, `name = "ops"`, 1) + vmWith("db", "groups = [palisade_group.admin.name]"): false,
	} {
		w.write(rest + config)
		out := w.planOrLeak()
		if strings.Contains(out, leaks) != fails || fails && !strings.Contains(out, "palisade_policy") {
			t.Errorf("for %s\nthe plan is:\n%s", config, out)
		}
	}
}

// planOrLeak requires that a plan fails if it names a leak, and only then.
func (w *workspace) planOrLeak(args ...string) string {
	w.t.Helper()
	out, err := w.command(append([]string{"plan"}, args...)...).CombinedOutput()
	if strings.Contains(string(out), leaks) != (err != nil) {
		w.t.Fatalf("tofu plan %s: %v\n%s", args, err, out)
	}
	return string(out)
}

// One apply would put db in a group, and narrow that group's rule to the address of a new VM.
func TestNoApplyJoinsAVMBeforeItHasNarrowedTheRule(t *testing.T) {
	w := newWorkspace(t)
	config := func(from, groups string) string {
		return groupWith("admin", `"ingress udp/22 from `+from+`" = ""`) + vmWith("db", groups)
	}
	must(w.CreateVM(t.Context(), client.VMSpec{Name: "stranger"}))
	w.apply(config("0.0.0.0/0", noGroups))
	isOpen := func() any {
		return must(w.Explain(t.Context(), "stranger", "db", "udp/22")).Allowed ||
			must(w.Probe(t.Context(), client.ProbeRequest{From: "stranger", To: "db", Traffic: "udp/22"})).Answered > 0
	}
	member := &client.Member{Group: "admin", VM: "db"}
	must(w.Change(t.Context(), []client.Edit{{AddMember: member}}))
	w.reaches("stranger", "db", "udp/22", true) // That is what an early join would do.
	must(w.Change(t.Context(), []client.Edit{{RemoveMember: member}}))
	seen := w.watch(isOpen)
	after := config("${palisade_vm.bastion.address}", "groups = [palisade_group.admin.id]") + vmWith("bastion", "")
	w.fails("apply", after, leaks, "udp/22", "Apply the palisade_rules of group admin first, with -target")
	w.isIn("db")

	must(w.CreateVM(t.Context(), client.VMSpec{Name: "bastion"})) // The new VM's create must now fail.
	w.fails("apply", after)
	w.fails("apply -target=palisade_rules.admin", after, "bastion")
	w.reaches("stranger", "db", "udp/22", false)
	must(w.DeleteVM(t.Context(), "bastion"))

	w.tofu("apply", "-target=palisade_rules.admin")
	w.apply(after)
	if len(seen()) < 3 || slices.Contains(seen(), true) {
		t.Errorf("a stranger was allowed %v", seen())
	}
	w.reaches("bastion", "db", "udp/22", true)
	w.reaches("stranger", "db", "udp/22", false)
}

// A rule passes from g to h, and a VM joins both. Without h's step, which waits for a slow refresh, that would leak.
func TestAPlanDoesNotFailForAFlowThatItsLastStepAllows(t *testing.T) {
	w := newWorkspace(t)
	const world = `"ingress udp/22 from 0.0.0.0/0" = ""`
	config := func(g, h, groups string) string {
		return groupWith("g", g) + strings.Replace(groupWith("h", h), "rules =", "depends_on = [palisade_vm.slow]\n rules =", 1) + vmWith("a", groups) + vmWith("slow", noGroups)
	}
	w.apply(config(world, "", noGroups))
	slow := string(w.vm("slow").ID)
	w.intercept(func(r *http.Response) {
		if strings.HasSuffix(r.Request.URL.Path, slow) {
			time.Sleep(planFollowsWithin + time.Second)
		}
	})
	w.write(config("", world, "groups = [palisade_group.g.id, palisade_group.h.id]"))
	w.tofu("plan")
}

// Each plan is harmless alone, and the first would leak with either of the others.
func TestEachPlanOfATofuTestIsJudgedAlone(t *testing.T) {
	w := newWorkspace(t)
	w.write(`variable "from" { default = "0.0.0.0/0" }
variable "groups" { default = [] }
variable "more" { default = 0 }` + groupWith("g", `"ingress udp/22 from ${var.from}" = ""`) + vmWith("a", "groups = var.groups") + vmWith("b", "count = var.more\n"+joinsG))
	const narrow, join, add = `from = "192.0.2.0/24"`, `groups = ["g"]`, "more = 1"
	plan := func(variables ...string) {
		runs := `run "base" {}`
		for i, each := range variables {
			runs += fmt.Sprintf("\nrun \"plan%d\" {\n command = plan\n variables {\n%s\n}\n}", i, each)
		}
		check(os.WriteFile(filepath.Join(w.dir, "plans.tftest.hcl"), []byte(runs), 0o600))
	}
	plan(narrow, join, narrow, add, narrow)
	w.tofu("test")
	plan(narrow, narrow+"\n"+join)
	out, _ := w.command("test").CombinedOutput()
	w.says(string(out), leaks, "2 passed, 1 failed")
}

// findLeak judges the last step.
func findLeak(start *tenantPicture, steps []step) *leak {
	return findLeakAt(start, steps, len(steps)-1)
}

// toyTenant is small enough to try every subset of a plan's steps on every kind of packet.
type toyTenant struct {
	rules  map[client.GroupID][]client.Rule
	groups map[client.VMID][]client.GroupID
	blocks []client.Block
	lists  map[string][]policy.Prefix
	ranges []policy.Prefix
}

var (
	toyGroups    = []client.GroupID{"g", "h"}
	toyAddresses = map[client.VMID]string{"a": "10.0.0.1", "b": "10.0.0.2", "c": "10.0.0.3", "office": "192.0.2.1", "scanner": "192.0.2.200", "stranger": "198.51.100.1"}
)

func (d drawer) toyRules() (rules []client.Rule) {
	for range d.IntN(4) {
		way := d.of("ingress %s from %s", "ingress %s from %s", "egress %s to %s")
		rules = append(rules, ruleOf(fmt.Sprintf(way, d.of("any", "tcp/1-2", "tcp/2-3", "tcp/1"), d.of("g", "h", "0.0.0.0/0", "192.0.2.0/24", "192.0.2.0/25"))))
	}
	return rules
}

func (d drawer) toyGroups() []client.GroupID {
	return slices.DeleteFunc(slices.Clone(toyGroups), func(client.GroupID) bool { return d.IntN(2) == 0 })
}

func (d drawer) toyBlocks() []client.Block {
	b := blockOf(d.of("192.0.2.128/25", "tcp/2 from 192.0.2.0/24", "egress tcp/1", "ingress tcp/3"))
	b.By = client.RoleTenant
	return []client.Block{b}[:d.IntN(2)]
}

func (t toyTenant) after(steps []step, made int) toyTenant {
	t.rules, t.groups, t.lists = maps.Clone(t.rules), maps.Clone(t.groups), maps.Clone(t.lists)
	for i, s := range steps {
		for _, g := range s.Emptied {
			if made>>i&1 == 1 {
				t.rules[g] = nil
			}
		}
		if s.Range != nil && made>>i&1 == 1 {
			t.ranges = slices.DeleteFunc(slices.Clone(t.ranges), func(r policy.Prefix) bool { return r == s.Range.From })
		}
	}
	for i, s := range steps {
		if made>>i&1 == 0 {
			continue
		}
		for name, entries := range s.Lists {
			t.lists[name] = entries.Known
		}
		for g, rules := range s.Rules {
			t.rules[g] = slices.Concat(t.rules[g], rules.Known)
		}
		if s.VM != nil {
			t.groups[s.VM.ID] = s.VM.Groups
		}
		if s.Range != nil && s.Range.To != (policy.Prefix{}) {
			t.ranges = append(slices.Clip(t.ranges), s.Range.To)
		}
		for _, set := range s.Blocks {
			t.blocks = set.Blocks
		}
	}
	return t
}

func (t toyTenant) allows(self client.VMID, d policy.Direction, peer client.VMID, port uint16) bool {
	groups, isVM := t.groups[self]
	network, _ := ruletext.ParseCIDR(toyAddresses[peer])
	if !isVM {
		own, _ := ruletext.ParseCIDR(toyAddresses[self])
		_, peerIsVM := t.groups[peer]
		return !peerIsVM || !slices.ContainsFunc(t.ranges, func(r policy.Prefix) bool { return r.Covers(own) })
	}
	return !slices.ContainsFunc(t.blocks, func(b client.Block) bool { return flowsOf(b).Matches(d, policy.TCP, port, network.Addr) }) &&
		slices.ContainsFunc(groups, func(g client.GroupID) bool {
			return slices.ContainsFunc(t.rules[g], func(r client.Rule) bool {
				rule, _, _ := ruletext.Compile(r)
				if r.PeerDNS != "" && !domain.Pattern(r.PeerDNS).Includes(toyNames[peer]) {
					return false
				}
				if _, peerIsVM := t.groups[peer]; r.PeerList != "" && (peerIsVM || !slices.ContainsFunc(t.lists[r.PeerList], func(p policy.Prefix) bool { return p.Contains(network.Addr) })) {
					return false
				}
				return rule.Matches(d, policy.TCP, port, network.Addr, nil) && (r.PeerGroup == "" || slices.Contains(t.groups[peer], r.PeerGroup))
			})
		})
}

func (t toyTenant) canLeak(steps []step) bool {
	all := 1<<len(steps) - 1
	var states []toyTenant
	for made := range all + 1 {
		states = append(states, t.after(steps, made))
	}
	for from := range toyAddresses {
		for to := range toyAddresses {
			for port := range uint16(4) {
				passes := func(t toyTenant) bool {
					return from != to && t.allows(from, policy.Egress, to, port) && t.allows(to, policy.Ingress, from, port)
				}
				if !passes(states[0]) && !passes(states[all]) && slices.ContainsFunc(states, passes) {
					return true
				}
			}
		}
	}
	return false
}

func (t toyTenant) picture() *tenantPicture {
	var groups []client.Group
	var vms []client.VM
	for g, rules := range t.rules {
		groups = append(groups, client.Group{ID: g, Name: string(g), Rules: rules})
	}
	for v, in := range t.groups {
		vms = append(vms, client.VM{ID: v, Name: string(v), Address: toyAddresses[v], Groups: in})
	}
	p := newPicture(groups, vms)
	p.blocks, p.ranges, p.lists = t.blocks, t.ranges, map[string]*client.AddressList{}
	for name, entries := range t.lists {
		p.lists[name] = &client.AddressList{Entries: ruletext.DescribeEntries(policy.NetworksOf(entries...))}
	}
	return p
}

// The provider cannot tell which step is a plan's last, so it judges each.
func TestALeakIsFoundAtTheFirstStepThatMakesOnePossible(t *testing.T) {
	leaking := 0
	for seed := range uint64(3000) {
		d := drawer{rand.New(rand.NewPCG(seed, 0))}
		tenant := toyTenant{map[client.GroupID][]client.Rule{}, map[client.VMID][]client.GroupID{}, d.toyBlocks(), nil, nil}
		steps := []step{{Blocks: []stepBlocks{{BlockList: client.BlockList{Blocks: d.toyBlocks(), By: client.RoleTenant}}}}}
		for _, g := range toyGroups {
			tenant.rules[g], steps = d.toyRules(), append(steps, step{Emptied: []client.GroupID{g}, Rules: map[client.GroupID]stepList[client.Rule]{g: {Known: d.toyRules()}}})
		}
		if d.IntN(2) == 0 { // The last group's rules are replaced, by a create and a destroy.
			whole := &steps[len(steps)-1]
			destroy := step{Emptied: whole.Emptied}
			whole.Emptied = nil
			steps = append(steps, destroy)
		}
		for _, v := range []client.VMID{"a", "b", "c"} {
			tenant.groups[v], steps = d.toyGroups(), append(steps, step{VM: &stepVM{ID: v, Groups: d.toyGroups()}})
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
	if leaking < 500 || leaking > 2500 {
		t.Errorf("%d plans leak, so one of the verdicts is hardly tried", leaking)
	}
}
