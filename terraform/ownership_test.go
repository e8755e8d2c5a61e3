package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
)

const (
	openRule = "ingress tcp/443 from default"
	abc      = `
resource "palisade_group" "g" {
  for_each = toset(["a", "b", "c"])
  name     = each.key
}`
)

// opened gives openRule to the listed groups of abc, by count.
func opened(label, groups, lifecycle string) string {
	return abc + fmt.Sprintf(`
resource "palisade_rules" %q {
  count = length(%s)
  group = palisade_group.g[%[2]s[count.index]].id
  rules = { %q = "" }
  lifecycle { %s }
}`, label, groups, openRule, lifecycle)
}

func (w *workspace) areOpen(groups ...client.GroupID) {
	w.t.Helper()
	for _, g := range []client.GroupID{"a", "b", "c"} {
		if slices.Contains(groups, g) {
			w.hasRules(g, openRule)
		} else {
			w.hasRules(g)
		}
	}
}

func TestRulesStayWithTheResourceThatWroteThemLast(t *testing.T) {
	w := newWorkspace(t)
	w.apply(opened("r", `["a", "b", "c"]`, ""))
	w.write(opened("r", `["b", "c"]`, ""))
	w.tofu("plan", "-out=shift")
	w.tofu("apply", "-parallelism=1", "shift")
	w.areOpen("b", "c")

	w.write(opened("r", `["b", "c"]`, "create_before_destroy = true"))
	w.tofu("apply", "-replace=palisade_rules.r[0]")
	w.areOpen("b", "c")

	// A renaming whose first half is all that one apply gets to, and which is then finished or taken back.
	for _, step := range [][2]string{{"s", "s"}, {"t", "s"}} {
		w.write(opened(step[0], `["b", "c"]`, ""))
		w.tofu("apply", "-target=palisade_rules."+step[0])
		w.apply(opened(step[1], `["b", "c"]`, ""))
		w.areOpen("b", "c")
	}
	w.apply(abc)
	w.areOpen()
}

func TestAReferenceFollowsANameThatChangesHands(t *testing.T) {
	w := newWorkspace(t)
	config := func(blue, current string) string {
		return fmt.Sprintf("\nresource \"palisade_group\" \"blue\" { name = %q }", blue) +
			groupWith("db", `"ingress tcp/5432 from ${palisade_group.`+current+`.name}" = ""`) +
			vmWith("db", "groups = [palisade_group.db.id]") + vmWith("old", `groups = ["default", palisade_group.blue.id]`) +
			vmWith("new", `groups = ["default", palisade_group.`+current+`.name]`) +
			"\nresource \"palisade_floating_address\" \"f\" { vm = palisade_vm.new.name }"
	}
	w.apply(config("app", "blue"))
	w.apply(config("retired", "green") + "\nresource \"palisade_group\" \"green\" {\n name = \"app\"\n depends_on = [palisade_group.blue]\n}")
	w.reaches("old", "db", "tcp/5432", false)
	w.reaches("new", "db", "tcp/5432", true)
	w.tofu("apply", "-replace=palisade_vm.new")
	if must(w.VM(t.Context(), "new")).FloatingAddress == "" {
		t.Error("the address has not followed the VM's name")
	}
}

func TestAReferenceFollowsANameFromAnotherConfigurationOfTheProvider(t *testing.T) {
	w := withGroups(t)
	config := func(blue, current string) string {
		return fmt.Sprintf(`
provider "palisade" {}
provider "palisade" { alias = "other" }
resource "palisade_group" "blue" { name = %q }
resource "palisade_rules" "a" {
  provider = palisade.other
  group    = "a"
  rules    = { "ingress tcp/5432 from ${palisade_group.%s.name}" = "" }
}
resource "palisade_floating_address" "f" {
  provider = palisade.other
  pool     = %q
  vm       = palisade_vm.v.name
}`, blue, current, floatingPool) + vmWith("v", "") + vmWith("member", "provider = palisade.other\n groups = [palisade_group."+current+".name]")
	}
	w.apply(config("app", "blue"))
	w.write(config("retired", "green") + "\nresource \"palisade_group\" \"green\" {\n name = \"app\"\n depends_on = [palisade_group.blue]\n}")
	w.tofu("plan", "-replace=palisade_vm.v", "-out=saved")
	w.tofu("apply", "saved")
	w.hasRules("a", "ingress tcp/5432 from app")
	if groups := must(w.VM(t.Context(), "member")).GroupNames; !slices.Equal(groups, []string{"app"}) {
		t.Errorf("the member is in %v", groups)
	}
	if must(w.VM(t.Context(), "v")).FloatingAddress == "" {
		t.Error("the address has not followed the VM's name")
	}
	w.tofu("plan", "-detailed-exitcode")
}

func TestANewNameIsKnownOnlyToItsTenantAndUntilAPlanKeepsIt(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	litter, ours, name := newNamesOf("old", "group"), newNamesOf("ours", "group"), types.StringValue("App")
	check(litter.give(types.StringNull(), name))
	check(os.Chtimes(litter.folder, time.Time{}, time.Now().Add(-2*namesLife)))
	check(ours.give(types.StringNull(), name))
	if !ours.has("app") || litter.has("app") || newNamesOf("ours", "vm").has("app") {
		t.Error("the name is not known to its own tenant and kind alone")
	}
	check(ours.give(name, name))
	if ours.has("app") {
		t.Error("a name that stays is still new")
	}
}

func TestAReplacedGroupGetsTheRulesThatNameIt(t *testing.T) {
	w := newWorkspace(t)
	w.apply(strings.Replace(groupWith("g", `"`+openRule+`" = ""`), ".id", ".name", 1))
	w.tofu("apply", "-replace=palisade_group.g")
	w.hasRules("g", openRule)
}

func TestAnUpdateAsksOnlyForWhatItsPlanShowed(t *testing.T) {
	w, ctx := newWorkspace(t), t.Context()
	config := func(word, vm string) string {
		return vmWith("a", fmt.Sprintf("labels = { rev = %q }\n lifecycle { ignore_changes = [groups] }", word)) + fmt.Sprintf(`
resource "palisade_group" "g" {
  name        = %q
  description = "first"
}
resource "palisade_floating_address" "f" { vm = palisade_vm.a.%s }`, word, vm)
	}
	w.apply(config("one", "id"))
	w.write(config("two", "name"))
	w.tofu("plan", "-out=saved")
	must(w.Change(ctx, []client.Edit{
		{RemoveMember: &client.Member{Group: "default", VM: "a"}},
		{DetachAddress: must(w.VM(ctx, "a")).FloatingAddress},
		{UpdateVM: &client.UpdateVM{VM: "a", VMPatch: client.VMPatch{SetLabels: map[string]string{"by": "hand"}}}},
		{UpdateGroup: &client.UpdateGroup{Group: "one", GroupPatch: client.GroupPatch{Description: new("by hand")}}},
	}))
	w.tofu("apply", "saved")
	if a, g := must(w.VM(ctx, "a")), must(w.Group(ctx, "two")); len(a.Groups) != 0 || a.FloatingAddress != "" || a.Labels["rev"] != "two" || a.Labels["by"] != "hand" || g.Description != "by hand" {
		t.Errorf("the VM is %+v, and the group %+v", a, g)
	}
}

func TestASavedPlanIsRefusedInAnotherTenant(t *testing.T) {
	w := newWorkspace(t)
	w.write(vmWith("a", ""))
	w.tofu("plan", "-out=saved")
	other, secret := newTenant(t)
	check(w.WithToken(secret).Save(filepath.Join(w.dir, "config.json")))
	out, err := w.command("apply", "saved").CombinedOutput()
	w.says(string(out), string(other.ID))
	if err == nil || must(operator.Tenant(other.ID).Get(t.Context())).Usage.VMs != 0 {
		t.Errorf("%v: %s", err, out)
	}
}

func TestAnAddressThatWasTakenAgainIsLeftAlone(t *testing.T) {
	w, ctx := newWorkspace(t), t.Context()
	address := poolOfOne(t)
	w.apply(fmt.Sprintf(`resource "palisade_floating_address" "f" { pool = %q }`, address))
	w.tofu("plan", "-destroy", "-out=saved")
	must(w.ReleaseAddress(ctx, address))
	must(w.TakeAddress(ctx, client.FloatingSpec{Pool: address}))
	w.says(w.tofu("plan"), "1 to add")
	w.tofu("apply", "saved")
	must(w.FloatingAddress(ctx, address))
}

func TestOtherWordsForTheSameKeysKeepTheVM(t *testing.T) {
	w := newWorkspace(t)
	w.apply(vmWith("a", "") + vmWith("b", fmt.Sprintf("ssh_keys = [%q, %q]\n user_data = \"#cloud-config\"", key(0), key(1))))
	b := vmWith("b", fmt.Sprintf("ssh_keys = [%q, null]\n user_data = base64gzip(\"#cloud-config\")", key(1)+" me\n"+key(0)+"\n"))
	w.apply(vmWith("a", "ssh_keys = []\n user_data = \"\"")+b, "0 added, 2 changed, 0 destroyed")
	for _, bad := range []string{"cpus = 0", "groups = [null]", "labels = { a = null }"} {
		w.fails("plan", vmWith("a", "user_data = \"new\"\n"+bad)+b)
	}
	w.apply(vmWith("a", fmt.Sprintf("ssh_keys = [%q, null]", key(0)))+b, "1 added, 0 changed, 1 destroyed")
}
