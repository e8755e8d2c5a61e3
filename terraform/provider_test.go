package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

func groupWith(name, rules string) string {
	return fmt.Sprintf(`
resource "palisade_group" %[1]q { name = %[1]q }
resource "palisade_rules" %[1]q {
  group = palisade_group.%[1]s.id
  rules = {
    %s
  }
}`, name, rules)
}

func vmWith(name, attributes string) string {
	return fmt.Sprintf("\nresource \"palisade_vm\" %[1]q {\n name = %[1]q\n %s\n}", name, attributes)
}

func (w *workspace) hasRules(group client.GroupID, want ...string) {
	w.t.Helper()
	var got []string
	for _, r := range must(w.Group(w.t.Context(), group)).Rules {
		got = append(got, ruletext.Format(r))
	}
	if !slices.Equal(got, want) {
		w.t.Fatalf("%s has %q, want %q", group, got, want)
	}
}

// reaches needs the first packet answered, or else a filter's report of a drop, since silence does not prove a denial.
func (w *workspace) reaches(from client.VMID, to, traffic string, want bool) {
	w.t.Helper()
	var p *client.Probe
	err := await(w.t.Context(), "no packet's fate is known", func() (bool, error) {
		p = must(w.Probe(w.t.Context(), client.ProbeRequest{From: from, To: to, Traffic: traffic}))
		return want || p.Answered+len(p.Drops) > 0, nil
	})
	if err != nil || (p.Answered == 1) != want {
		w.t.Fatalf("%s from %s to %s: %s", traffic, from, to, p.Summary)
	}
}

func TestTheManualsExampleIsAppliedImportedAndDestroyed(t *testing.T) {
	w, ctx := newWorkspace(t), t.Context()
	blocks := examples()
	example := blocks[1][1]
	w.says(blocks[0][1], address)
	w.apply(example)
	w.reaches("web-1", "db-1", "tcp/5432", true)
	w.reaches("db-1", "web-1", "tcp/5432", false)
	front := must(w.VM(ctx, "web-1"))

	check(os.Remove(filepath.Join(w.dir, "terraform.tfstate")))
	for _, object := range []string{"policy.main DB", "vm.web " + string(front.ID), "vm.db db-1", "floating_address.web " + front.FloatingAddress} {
		w.tofu(strings.Fields("import palisade_" + object)...)
	}
	w.tofu("plan", "-detailed-exitcode")

	w.apply(example + blocks[2][1])
	w.fails("destroy", example+blocks[2][1], leaks, "Apply the destroy of")
	w.tofu("destroy", "-target=palisade_policy.main")
	w.tofu("destroy")
	w.isBare()
}

func (w *workspace) isBare() {
	w.t.Helper()
	if left := must(w.Get(w.t.Context())).Usage; left != (client.Usage{Groups: 1, Rules: 1}) {
		w.t.Errorf("beside the default group, this is left: %+v", left)
	}
}

func TestTheManualsSeparateResourcesAreAppliedImportedAndDestroyed(t *testing.T) {
	w := newWorkspace(t)
	w.apply(examples()[3][1])
	check(os.Remove(filepath.Join(w.dir, "terraform.tfstate")))
	for _, object := range []string{"group.cache CACHE", "rules.cache cache", "vm.cache cache-1"} {
		w.tofu(strings.Fields("import palisade_" + object)...)
	}
	w.tofu("plan", "-detailed-exitcode")
	w.tofu("destroy")
	w.isBare()
}

func examples() [][]string {
	return regexp.MustCompile("(?s)```hcl\n(.*?)```").FindAllStringSubmatch(string(must(os.ReadFile("../docs/tenants/terraform.md"))), -1)
}

func TestBadRulesChangeNothing(t *testing.T) {
	w := newWorkspace(t)
	w.apply(groupWith("g", `"ingress tcp/80 from g" = ""`))
	const good = `"ingress tcp/443 from g" = ""` + "\n"
	w.fails("plan", groupWith("g", good+`"ingress tcp/22 from 10.0.0.1/8" = ""`), "10.0.0.0/8", "10.0.0.1/32")
	w.fails("plan", groupWith("g", good+`"ingress any/8080 from g" = ""`), "has no ports")
	w.fails("plan", groupWith("g", good+`"ingress tcp/${""} from g" = ""`), "nothing follows the slash")
	w.fails("apply", groupWith("g", good+`"ingress tcp/22 from nobody" = ""`), "nobody")
	w.hasRules("g", "ingress tcp/80 from g")

	// A plan to create would not show that the default group's egress rule goes.
	w.fails("plan", `resource "palisade_rules" "d" {`+"\n group = \"default\"\n rules = {}\n}", "egress any to 0.0.0.0/0", "import")
	w.hasRules("default", "egress any to 0.0.0.0/0")
}

func TestSpellingsAndCopiesOfARule(t *testing.T) {
	w := newWorkspace(t)
	const others = `
    "ingress icmp/0 from 192.0.2.1"    = null
    "ingress udp/0-80 from 192.0.2.1"  = " padded "
    "egress udp/1-65535 to 0.0.0.0/0"  = ""
    "ingress TCP/22 from Default"      = "ssh"`
	const copies = `"ingress tcp/22 from default" = ""` + "\n" + `"ingress 6/22-22 from default" = "ssh"`
	want := []string{"ingress icmp/0 from 192.0.2.1/32", "ingress tcp/22 from default", "ingress udp/0-80 from 192.0.2.1/32", "egress udp/1-65535 to 0.0.0.0/0"}
	w.apply(groupWith("g", copies+others) + groupWith("h", copies))
	w.hasRules("g", want...)
	w.apply(groupWith("g", others) + groupWith("h", ""))
	w.hasRules("g", want...)
	w.hasRules("h")
}

func TestWideningARangeLosesNoPacketAndARevocationIsInForce(t *testing.T) {
	w := newWorkspace(t)
	vms := vmWith("a", "") + vmWith("b", "groups = [palisade_group.g.id]")
	w.apply(vms + groupWith("g", `"ingress tcp/80 from default" = ""`))
	applied := make(chan struct{})
	var traffic sync.WaitGroup
	for range 2 { // one covers the other's pauses
		traffic.Go(func() {
			for {
				if p := must(w.Probe(t.Context(), client.ProbeRequest{From: "a", To: "b", Traffic: "tcp/80", Count: 1000, IntervalMS: 2})); p.Answered != p.Sent {
					t.Error(p.Summary)
				}
				select {
				case <-applied:
					return
				default:
				}
			}
		})
	}
	func() {
		defer traffic.Wait()
		defer close(applied)
		w.apply(vms+groupWith("g", `"ingress tcp/80-90 from default" = ""`), "0 added, 1 changed, 0 destroyed")
	}()
	w.write(vms + groupWith("g", ""))
	w.tofu("apply")
	if e := must(w.Explain(t.Context(), "a", "b", "tcp/80")); e.Allowed || !e.InForce {
		t.Errorf("after the apply: %+v", e)
	}
	w.reaches("a", "b", "tcp/80", false)
}

func TestGroupsThatReferToEachOther(t *testing.T) {
	w := newWorkspace(t)
	h := groupWith("h", `"ingress any from ${palisade_group.g.id}" = ""`)
	g := groupWith("g", `"ingress any from ${palisade_group.h.name}" = ""`)
	w.apply(g + h)
	first := must(w.Group(t.Context(), "h")).ID

	renamed := g + strings.Replace(h, `name = "h"`, `name = "old"`, 1)
	w.apply(renamed+"\nresource \"palisade_group\" \"new\" {\n name = \"h\"\n depends_on = [palisade_group.h]\n}", "1 added", "0 destroyed")
	if peer := must(w.Group(t.Context(), "g")).Rules[0].PeerGroup; peer != first {
		t.Errorf("the rule has followed the name, to %s", peer)
	}
	w.tofu("destroy")
	if groups := must(client.All(w.Groups(t.Context()))); len(groups) != 1 {
		t.Errorf("these are left: %v", groups)
	}
}

func TestAGroupInUseGoesOnlyAfterItsUses(t *testing.T) {
	w := newWorkspace(t)
	using := groupWith("g", `"ingress any from ${palisade_group.h.name}" = ""`) + vmWith("a", "groups = [palisade_group.h.id]") + "\nresource \"palisade_group\" \"h\" {\n name = \"h\"\n"
	without := groupWith("g", "") + vmWith("a", "")
	w.apply(using + "}")
	w.fails("apply", without, "rules in g", "members a", "create_before_destroy")
	w.apply(using + "lifecycle { create_before_destroy = true }\n}")
	w.apply(without, "2 changed, 1 destroyed")
}

func TestChangesMadeElsewhereAreUndone(t *testing.T) {
	w, ctx := newWorkspace(t), t.Context()
	config := groupWith("g", `"ingress tcp/80 from default" = "web"`) + vmWith("a", "groups = [palisade_group.g.name]") + vmWith("b", "")
	w.apply(config)
	described := must(w.Group(ctx, "g")).Rules[0]
	described.Description = new("other")
	must(w.Change(ctx, []client.Edit{
		{AddRule: &client.AddRule{Group: "g", Rule: client.Rule{Direction: client.Ingress, Protocol: client.Any, CIDR: "0.0.0.0/0"}}},
		{AddRule: &client.AddRule{Group: "g", Rule: described}},
		{AddMember: &client.Member{Group: "default", VM: "a"}}, {StopVM: "a"}, {DeleteVM: "b"},
	}))
	w.fails("apply", config, leaks) // A new b could meet the rule that was added.
	w.says(w.tofu("apply", "-target=palisade_rules.g"), `- "ingress any from 0.0.0.0/0"`, `"other" -> "web"`, "0 added, 1 changed, 0 destroyed")
	w.apply(config, "1 added, 1 changed, 0 destroyed")
	w.hasRules("g", "ingress tcp/80 from default")
	w.reaches("b", "a", "tcp/80", true)

	w.fails("plan", config+"\nprovider \"palisade\" { tenant = \"nobody\" }", "Cannot use the cluster", "nobody")
}

func TestAnotherTenantsTokenCannotPassForADeletion(t *testing.T) {
	w := newWorkspace(t)
	config := groupWith("g", `"ingress tcp/80 from default" = ""`)
	w.apply(config)
	other, secret := newTenant(t)
	for _, command := range []string{"apply", "destroy"} {
		w.fails(command, config+fmt.Sprintf("\nprovider \"palisade\" { token = %q }", secret), "another tenant's", string(other.ID))
	}
	w.apply(config, "0 added, 0 changed, 0 destroyed")
}

func TestAVMIsAlteredInPlaceAndItsAddressMoves(t *testing.T) {
	w, ctx := newWorkspace(t), t.Context()
	floatingAt := func(vm string) string { return "\nresource \"palisade_floating_address\" \"f\" { vm = " + vm + " }" }
	w.apply(vmWith("a", `labels = { Tier = "web" }`) + vmWith("b", "stopped = true\n groups = []\n labels = {}") + floatingAt("palisade_vm.a.name"))
	a := must(w.VM(ctx, "a"))
	w.apply(vmWith("a", "cpus = 2\n memory_mib = 1024")+vmWith("b", "")+floatingAt("palisade_vm.b.id"), "0 added, 3 changed, 0 destroyed")
	now, b := must(w.VM(ctx, "a")), must(w.VM(ctx, "b"))
	if now.ID != a.ID || now.State != client.VMRunning || now.CPUs != 2 || now.Labels != nil || b.State != client.VMRunning || b.FloatingAddress != a.FloatingAddress || len(b.Groups) != 1 {
		t.Errorf("a is %+v, and b %+v", now, b)
	}

	w.apply(vmWith("b", "")+floatingAt("null"), "0 added, 1 changed, 1 destroyed")
}

func TestAnImportedVMIsReplacedOnlyIfItsKeysOrUserDataDiffer(t *testing.T) {
	for settings, changes := range map[string]string{
		fmt.Sprintf("ssh_keys = [%q]\n user_data = \"one\"", key(0)): "0 added, 1 changed, 0 destroyed",
		"":                                     "No changes",
		`user_data = "two"`:                    "1 added, 0 changed, 1 destroyed",
		fmt.Sprintf("ssh_keys = [%q]", key(1)): "1 added, 0 changed, 1 destroyed",
	} {
		t.Run(changes, func(t *testing.T) {
			w := newWorkspace(t)
			must(w.CreateVM(t.Context(), client.VMSpec{Name: "a", SSHKeys: []string{key(0)}, UserData: "one"}))
			w.write(vmWith("a", settings))
			w.tofu("import", "palisade_vm.a", "a")
			w.apply(vmWith("a", settings), changes)
		})
	}
}

func TestAPoolsSpellingCostsNoAddress(t *testing.T) {
	w := newWorkspace(t)
	only := poolOfOne(t)
	from := func(pool string) string {
		return fmt.Sprintf(`resource "palisade_floating_address" "f" { pool = %q }`, pool)
	}
	w.apply(from(only))
	w.apply(from(only+"/32"), "0 added, 1 changed, 0 destroyed")
	w.apply(from(floatingPool), "1 added, 0 changed, 1 destroyed")
}

func TestAWriteWhoseAnswerIsLostIsAppliedOnce(t *testing.T) {
	w := newWorkspace(t)
	var lost sync.Map
	w.intercept(func(r *http.Response) {
		if isWrite(r.Request) {
			if _, again := lost.LoadOrStore(r.Request.Header.Get("Idempotency-Key"), true); !again {
				lose(r)
			}
		}
	})
	w.apply(groupWith("g", `"ingress tcp/80 from g" = ""`) + vmWith("a", "") + "\nresource \"palisade_floating_address\" \"f\" {}")
	answers := 0
	for range lost.Range {
		answers++
	}
	if used := must(w.Get(t.Context())).Usage; answers != 4 || used.VMs != 1 || used.Groups != 2 || used.Rules != 2 || used.Floating != 1 {
		t.Errorf("after %d lost answers, the tenant has %+v", answers, used)
	}
}
