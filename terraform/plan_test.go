package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

func key(n int) string {
	return "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIA" + strings.Repeat(string(rune('A'+n)), 42)
}

func TestNoVMIsDestroyedForAReplacementThatWouldBeRefused(t *testing.T) {
	w := newWorkspace(t)
	must(w.CreateVM(t.Context(), client.VMSpec{Name: "taken"}))
	w.apply(vmWith("a", ""))
	before := must(w.VM(t.Context(), "a")).ID
	var keys []string
	for n := range 17 {
		keys = append(keys, key(n))
	}
	refused := map[string]string{
		fmt.Sprintf("user_data = %q", strings.Repeat("x", 33_000)): "the limit is 32768",
		fmt.Sprintf("ssh_keys = [%q]", strings.Join(keys, "\n")):   "at most 16",
		`ssh_keys = ["PuTTY-User-Key-File-3: ssh-ed25519"]`:        "private key",
		`image = "none"`: "no image",
		"user_data = \"new\"\n labels = { \"a b\" = \"c\" }": "cannot have",
		"user_data = \"new\"\n groups = [\"none\"]":          "no group",
		"user_data = \"new\"\n cpus = 500000":                "quota",
		"user_data = \"new\"\n memory_mib = 1000000000":      "replacement refused",
	}
	for settings, why := range refused {
		w.fails("apply", vmWith("a", settings), why)
	}
	w.fails("apply", "resource \"palisade_vm\" \"a\" {\n name = \"taken\"\n user_data = \"new\"\n}", "called taken already")
	for settings, why := range map[string]string{"name = \"b\"\n groups = [\"none\"]": "no group", `name = "taken"`: "called taken already"} {
		w.fails("apply -replace=palisade_vm.a", "resource \"palisade_vm\" \"a\" {\n"+settings+"\n}", why)
	}
	w.tofu("taint", "palisade_vm.a")
	w.fails("apply", vmWith("a", `groups = ["none"]`), "no group")
	if now := must(w.VM(t.Context(), "a")).ID; now != before {
		t.Errorf("the VM %s has become %s", before, now)
	}
	w.apply(vmWith("a", "groups = [palisade_group.g.name, palisade_group.h.id]")+groupWith("g", "")+groupWith("h", ""), "1 destroyed")
}

func TestNoVMsAreDestroyedForReplacementsThatFitOnlyOneByOne(t *testing.T) {
	w := newWorkspace(t)
	must(operator.Tenant(must(w.Get(t.Context())).ID).SetQuota(t.Context(), client.Quota{CPUs: new(6)}))
	three := func(name, userData string, cpus int) string {
		return fmt.Sprintf("resource \"palisade_vm\" \"a\" {\n count = 3\n name = \"%s\"\n user_data = %q\n cpus = %d\n}", name, userData, cpus)
	}
	const numbered = "a${count.index}"
	w.apply(three(numbered, "old", 1))
	w.fails("apply", three(numbered, "new", 3), "the quota is 6")
	w.fails("apply", three("same", "new", 1), "called same already")
	w.apply(three(numbered, "old", 1), "No changes")
	w.apply(three(numbered, "new", 2), "3 destroyed")
}

func TestAPlanRefusesWhatTheAPIIsSureTo(t *testing.T) {
	w := newWorkspace(t)
	groupOf := func(settings string) string { return "resource \"palisade_group\" \"g\" {\n" + settings + "\n}" }
	var many []string
	for port := range 1001 {
		many = append(many, fmt.Sprintf("ingress tcp/%d from default", port))
	}
	long := strings.Repeat("x", 256)
	for config, why := range map[string]string{
		groupOf(`name = "a b"`):                             "cannot have",
		groupOf(`name = "10.0.0.1"`):                        "taken for an address",
		groupOf(`name = "Default"`):                         "Every tenant has",
		groupOf(fmt.Sprintf("name_prefix = %q", long[:60])): "1 to 63",
		groupOf(""): "either a name or",
		groupOf("name = \"g\"\n description = \"" + long + "\""):                                          "the limit is 255",
		groupWith("g", `"ingress any from g" = "`+long+`"`):                                               "the limit is 255",
		groupWith("g", `"ingress any from ${palisade_group.g.name}" = "`+long+`"`):                        "the limit is 255",
		groupWith("g", `"ingress any from 192.0.2.1" = "a"`+"\n"+`"ingress any from 192.0.2.1/32" = "b"`): "listed twice",
		rulesOf("r", "default", many...):                                                                  "the quota is 1000",
		vmWith("a", `image = "none"`):                                                                     "no image",
		vmWith("a", "disk_mib = 100"):                                                                     "only a VM with an image",
		vmWith("a", "cpus = 500000"):                                                                      "quota",
		`resource "palisade_vm" "a" { name = "vm-0000000001" }`:                                           "taken for an id",
		`resource "palisade_floating_address" "f" { pool = "x" }`:                                         "not an IPv4 block",
		`resource "palisade_floating_address" "f" { pool = "198.51.100.0/24" }`:                           "no floating pool",
	} {
		w.fails("plan", config, why)
	}
	w.apply(vmWith("a", ""))
	w.fails("plan", vmWith("a", `labels = { a = "`+long+`" }`), "the limit is 255")
}

func TestNoAddressIsReleasedForOneFromAPoolThatIsNotThere(t *testing.T) {
	w := newWorkspace(t)
	must(operator.Tenant(must(w.Get(t.Context())).ID).SetQuota(t.Context(), client.Quota{Floating: new(1)}))
	from := func(pool string) string {
		return fmt.Sprintf(`resource "palisade_floating_address" "f" { pool = %q }`, pool)
	}
	w.apply(from(floatingPool))
	w.fails("apply", from("198.51.100.0/24"), "no floating pool")
	w.apply(from(floatingPool), "No changes")
	w.tofu("apply", "-replace=palisade_floating_address.f")
}

func TestNoAddressOrRuleIsGivenUpForAReplacementThatNamesWhatIsNotThere(t *testing.T) {
	w := withGroups(t)
	config := func(vm, group, peer string) string {
		return fmt.Sprintf(`
resource "palisade_floating_address" "f" {
  pool = %q
  vm   = %s
}
resource "palisade_rules" "r" {
  group = %q
  rules = { "ingress tcp/443 from %s" = "" }
}`, floatingPool, vm, group, peer)
	}
	const replace = "apply -replace=palisade_floating_address.f -replace=palisade_rules.r"
	w.apply(config("null", "a", "default"))
	w.fails(replace, config(`"none"`, "a", "default"), "no VM")
	w.fails(replace, config("null", "none", "default"), "no group")
	w.fails(replace, config("null", "a", "none"), "no group")
	w.apply(config("null", "a", "default"), "No changes")

	w.write(config("palisade_vm.v.name", "a", "${palisade_group.g.name}") + vmWith("v", "") + groupWith("g", ""))
	w.says(w.tofu(strings.Fields(replace)...), "2 destroyed")
}

func TestAConfigurationThatAPlanRefusesCanStillBeDestroyed(t *testing.T) {
	w := newWorkspace(t)
	w.apply(vmWith("a", ""))
	w.fails("plan", vmWith("a", `image = "none"`)+vmWith("b", `image = "none"`), "no image")
	w.says(w.tofu("destroy", "-refresh=false"), "1 destroyed")
}

func TestASavedPlanFollowsNoNameThatHasPassedOn(t *testing.T) {
	w := withGroups(t)
	const named = "ingress tcp/22 from a"
	w.apply(vmWith("v", `groups = ["a"]`) + rulesOf("r", "b", named))
	config := vmWith("v", "groups = [\"a\"]\n labels = { tier = \"web\" }") + rulesOf("r", "b", named, openRule)
	w.write(config)
	w.tofu("plan", "-out=saved")
	w.passOnName("a")
	w.fails("apply saved", config, "has passed to another group")
	w.hasRules("b", "ingress tcp/22 from former")
	if members := must(w.Group(t.Context(), "a")).Members; members != 0 {
		t.Errorf("the new group has %d members", members)
	}
}

// Such a plan shows no rule, and so no group. A name that the resource had already must still mean the same group.
func TestRulesThatAreKnownLateFollowNoNameThatTheStateHas(t *testing.T) {
	w := withGroups(t)
	w.apply(rulesOf("r", "b", "ingress tcp/22 from a"))
	config := late("23") + rulesOf("r", "b", "ingress tcp/${terraform_data.late.output} from a")
	w.write(config)
	w.says(w.tofu("plan", "-out=saved"), `"ingress tcp/22 from a" = "" } -> (known after apply)`)
	w.passOnName("a")
	w.fails("apply saved", config, "has passed to another group")
	w.hasRules("b", "ingress tcp/22 from former")
}

func TestASavedPlanTakesAnAddressFromNoVMThatItDidNotShow(t *testing.T) {
	w := newWorkspace(t)
	config := vmWith("a", "") + vmWith("b", "") + "\nresource \"palisade_floating_address\" \"f\" { vm = %s }"
	w.apply(fmt.Sprintf(config, "palisade_vm.a.id"))
	w.write(fmt.Sprintf(config, "null"))
	w.tofu("plan", "-out=saved")
	must(w.Change(t.Context(), []client.Edit{{AttachAddress: &client.AttachAddress{Address: w.vm("a").FloatingAddress, VM: "b"}}}))
	w.fails("apply saved", fmt.Sprintf(config, "null"), "has passed to VM b")
	if w.vm("b").FloatingAddress == "" {
		t.Error("the address was detached")
	}
}

func TestNoPlanDestroysTheDefaultGroup(t *testing.T) {
	w := newWorkspace(t)
	w.write(`resource "palisade_group" "g" { name = "default" }`)
	w.tofu("import", "palisade_group.g", "default")
	w.fails("plan", "", "the default group cannot be deleted")
}

func TestAStopInASuspensionDoesNotPassForDone(t *testing.T) {
	w := newWorkspace(t)
	w.apply(vmWith("v", ""))
	must(w.Change(t.Context(), []client.Edit{{SuspendTenant: &client.SuspendTenant{}}}))
	w.fails("apply", vmWith("v", "stopped = true"), "suspended")
}

func (w *workspace) passOnName(name string) {
	must(w.Change(w.t.Context(), []client.Edit{
		{UpdateGroup: &client.UpdateGroup{Group: client.GroupID(name), GroupPatch: client.GroupPatch{Name: new("former")}}}, {CreateGroup: &client.GroupSpec{Name: name}},
	}))
}

func TestASavedPlanFollowsNoNameThatIsNewToAResource(t *testing.T) {
	for name, before := range map[string]string{"create": "", "update": vmWith("v", "") + rulesOf("r", "b", openRule)} {
		t.Run(name, func(t *testing.T) {
			w := withGroups(t)
			w.apply(before)
			config := vmWith("v", `groups = ["a", "default", palisade_group.g.id]`) + "\nresource \"palisade_group\" \"g\" { name = \"g\" }\n" +
				rulesOf("r", "b", "ingress tcp/22 from a", "ingress tcp/23 from gone"+longAgo) + rulesOf("s", "a", openRule)
			w.write(config)
			w.tofu("plan", "-out=saved")
			w.passOnName("a")
			w.fails("apply saved", config, ".group_ids", ".peer_ids", ".id:")
			if a := must(w.Group(t.Context(), "a")); a.Members != 0 || len(a.Rules) != 0 {
				t.Errorf("the new group is %+v", a)
			}
			for _, r := range must(w.Group(t.Context(), "b")).Rules {
				if r.PeerName == "a" {
					t.Error("the new group is admitted")
				}
			}
			w.apply(config)
			w.hasRules("b", "ingress tcp/22 from a")
		})
	}
}

func TestSpacesAroundALabelAreNoDrift(t *testing.T) {
	w := newWorkspace(t)
	w.apply(vmWith("a", `labels = { " env" = "x " }`))
	w.apply(vmWith("a", `labels = { "env" = "y" }`))
	w.fails("plan", vmWith("a", `labels = { "env" = "y", " env" = "z" }`), "the same key")
	if got := w.vm("a").Labels; len(got) != 1 || got["env"] != "y" {
		t.Errorf("the labels are %q", got)
	}
}
