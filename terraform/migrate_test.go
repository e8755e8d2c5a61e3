package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// The states in testdata were written by those releases' providers, for earlier.tf.

type storedState struct {
	Resources []struct {
		Type, Name string
		Instances  []struct {
			Attributes map[string]any
			Private    []byte
		}
	}
}

// asOfRelease makes the objects that an earlier release's state has, and gives the workspace that state with their ids. It returns the configuration.
func asOfRelease(t *testing.T, release string) (w *workspace, config string) {
	w, ctx := newWorkspace(t), t.Context()
	visitors := ruleOf(openRule)
	visitors.Description = new("visitors")
	made := must(w.Change(ctx, []client.Edit{
		{CreateGroup: &client.GroupSpec{Name: "b", Rules: []client.Rule{ruleOf(openRule)}}},
		{CreateGroup: &client.GroupSpec{Name: "a", Description: "first", Rules: []client.Rule{visitors, ruleOf("ingress tcp/22 from b")}}},
		{CreateVM: &client.VMSpec{Name: "v", Groups: []client.GroupID{"default", "a"}, Labels: map[string]string{"tier": "web"}, SSHKeys: []string{key(0) + " me"}, UserData: "#cloud-config"}},
		{TakeAddress: &client.FloatingSpec{Pool: floatingPool, VM: "v"}},
		{CreateGroup: &client.GroupSpec{Name: "c"}},
	})).Results
	tenant := must(w.Get(ctx))
	identity := fmt.Sprintf("%s (%s, created %s)", tenant.Name, tenant.ID, tenant.Created.UTC().Format(time.RFC3339Nano))
	now := map[string]map[string]any{
		"palisade_group.b":            {"id": made[0].Group},
		"palisade_group.a":            {"id": made[1].Group, "tenant": identity},
		"palisade_vm.v":               {"id": made[2].VM, "address": made[2].Address},
		"palisade_floating_address.f": {"id": made[3].Address, "taken": moment(made[3].Taken).ValueString()},
	}
	recorded := must(os.ReadFile("testdata/" + release + ".tfstate.json"))
	var stored storedState
	check(json.Unmarshal(recorded, &stored))
	const recordedPool = "203.0.113.0/27"
	swaps := []string{recordedPool, floatingPool}
	swap := func(was, now any) {
		swaps = append(swaps, string(must(json.Marshal(was))), string(must(json.Marshal(now))))
	}
	for _, r := range stored.Resources {
		instance := r.Instances[0]
		for name, value := range now[r.Type+"."+r.Name] {
			if was, ok := instance.Attributes[name]; ok {
				swap(was, value)
			}
		}
		if ids, ok := instance.Attributes["group_ids"].([]any); ok {
			swap(ids[0], must(w.Group(ctx, "default")).ID)
		}
		if instance.Private != nil {
			swap(instance.Private, must(json.Marshal(map[string][]byte{tenantKey: must(json.Marshal(identity))})))
		}
	}
	check(os.WriteFile(filepath.Join(w.dir, "terraform.tfstate"), []byte(strings.NewReplacer(swaps...).Replace(string(recorded))), 0o600))
	config = strings.Replace(string(must(os.ReadFile("testdata/earlier.tf"))), recordedPool, floatingPool, 1)
	w.write(config)
	return w, config
}

func TestAnEarlierReleasesStateOpensWhole(t *testing.T) {
	for _, release := range []string{"0.3.0", "0.3.1"} {
		for _, refresh := range []string{"-refresh=true", "-refresh=false"} {
			t.Run(release+refresh, func(t *testing.T) {
				w, config := asOfRelease(t, release)
				w.tofu("plan", "-detailed-exitcode", refresh)
				w.write(strings.NewReplacer(
					"tcp/22", "tcp/23", "palisade_group.b.name\n", "\"c\"\n", `"default", palisade_group`, "palisade_group", "palisade_vm.v.id", "null",
				).Replace(config))
				w.says(w.tofu("apply", refresh), "0 added, 4 changed, 0 destroyed")
				w.hasRules("a", "ingress tcp/23 from b", openRule)
				w.hasRules("b")
				w.hasRules("c", openRule)
				if v := must(w.VM(t.Context(), "v")); len(v.Groups) != 1 || v.FloatingAddress != "" {
					t.Errorf("the VM is %+v", v)
				}
				w.tofu("plan", "-detailed-exitcode")
				w.tofu("destroy")
				w.hasRules("c")
			})
		}
		t.Run(release+" unsaved", func(t *testing.T) {
			w, config := asOfRelease(t, release)
			w.unsaved(func() { w.apply(strings.Replace(config, "palisade_group.b.name\n", "\"c\"\n", 1)) })
			w.tofu("destroy")
			w.hasRules("c")
		})
		t.Run(release+" replaced create first", func(t *testing.T) {
			w, config := asOfRelease(t, release)
			w.write(strings.NewReplacer("tcp/22", "tcp/23", "group = palisade_group.a.id", "group = palisade_group.a.id\n lifecycle { create_before_destroy = true }").Replace(config))
			w.tofu("apply", "-replace=palisade_rules.a")
			w.hasRules("a", "ingress tcp/23 from b", openRule)
		})
		t.Run(release+" replaced", func(t *testing.T) {
			w, config := asOfRelease(t, release)
			w.write(strings.Replace(config, "tcp/22", "tcp/23", 1))
			w.tofu("apply", "-replace=palisade_rules.a")
			w.hasRules("a", "ingress tcp/23 from b", openRule)
		})
	}
}

func TestAnEarlierReleasesStateIsStillItsTenants(t *testing.T) {
	w, config := asOfRelease(t, "0.3.0")
	_, secret := newTenant(t)
	w.fails("plan", config+fmt.Sprintf("\nprovider \"palisade\" { token = %q }", secret), "another tenant's")
}

func TestAnEarlierReleasesUnansweredRulesAreRevokedOnlyIfTheyArrived(t *testing.T) {
	for _, arrived := range []bool{true, false} {
		t.Run(fmt.Sprint(arrived), func(t *testing.T) {
			w, _ := asOfRelease(t, "0.3.1")
			const key = "tenant-earlier"
			if arrived {
				rules := &client.UpdateGroup{Group: "b", GroupPatch: client.GroupPatch{Rules: &[]client.Rule{ruleOf(openRule)}}}
				must(must(w.Client()).Tenant(client.Self).Change(t.Context(), []client.Edit{{UpdateGroup: rules}}, client.IdempotencyKey(key)))
			}
			file := filepath.Join(w.dir, "terraform.tfstate")
			id := regexp.MustCompile(`("group": "b",\s*"id": )"[^"]*"`)
			check(os.WriteFile(file, id.ReplaceAll(must(os.ReadFile(file)), []byte(`$1"`+unanswered+key+`"`)), 0o600))
			w.tofu("taint", "palisade_rules.b")
			w.says(w.tofu("destroy", "-target=palisade_rules.b"), unanswered)
			if left := len(must(w.Group(t.Context(), "b")).Rules); (left == 0) != arrived {
				t.Errorf("%d rules are left", left)
			}
		})
	}
}

// Release 0.3.1 recorded the first user data of an imported VM without comparing it.
func TestUserDataThatWasOnlyRecordedShowsAsAChange(t *testing.T) {
	w, config := asOfRelease(t, "0.3.1")
	file := filepath.Join(w.dir, "terraform.tfstate")
	check(os.WriteFile(file, []byte(strings.Replace(string(must(os.ReadFile(file))), "#cloud-config", "other", 1)), 0o600))
	w.write(strings.Replace(config, "#cloud-config", "other", 1))
	w.says(w.tofu("plan"), "palisade_vm.v must be replaced")
}

func TestAnEarlierReleasesStateUndoesNoEditByHand(t *testing.T) {
	w, config := asOfRelease(t, "0.3.1")
	const byHand = "ingress tcp/9 from 192.0.2.9/32"
	must(w.Change(t.Context(), []client.Edit{
		{RemoveRule: &client.RemoveRule{Group: "a", Rule: new(ruleOf("ingress tcp/22 from b"))}}, {AddRule: &client.AddRule{Group: "a", Rule: ruleOf(byHand)}},
	}))
	w.write(strings.Replace(config, "visitors", "callers", 1))
	w.tofu("apply", "-refresh=false")
	w.hasRules("a", byHand, openRule)
}

// withFormerBlocks gives a workspace two palisade_blocks, as releases 0.4.0 and 0.5.0 stored them, and returns their configurations. The tenant's quota is full.
func withFormerBlocks(t *testing.T) (w *workspace, provider, tenants, operators string) {
	w = newWorkspace(t)
	provider, tenant := w.asOperator(), must(w.Get(t.Context()))
	must(w.SetQuota(t.Context(), client.Quota{Blocks: new(1)}))
	var resources, configs []string
	for i, by := range []client.Role{client.RoleTenant, client.RoleOperator} {
		set, line := client.NewRuleSetID(), fmt.Sprint("192.0.2.", i+1)
		must(w.AddBlocks(t.Context(), client.BlockList{Blocks: []client.Block{{CIDR: line}}, By: by, Set: set}))
		resources = append(resources, fmt.Sprintf(`{"mode": "managed", "type": "palisade_blocks", "name": %q, "provider": "provider[\"%s\"]", "instances": [{"schema_version": 0,
"attributes": {"blocks": {%q: ""}, "by": %[1]q, "id": %[4]q, "import_id": null, "set_id": %[4]q, "tenant": "%s (%s, created %s)"}}]}`,
			by, address, line, set, tenant.Name, tenant.ID, tenant.Created.UTC().Format(time.RFC3339Nano)))
		configs = append(configs, fmt.Sprintf("\nresource \"palisade_blocks\" %q {\n by = %[1]q\n blocks = { %q = \"\" }\n}\n", by, line))
	}
	state := `{"version": 4, "terraform_version": "1.11.5", "serial": 1, "lineage": "l", "resources": [` + strings.Join(resources, ",") + "]}"
	check(os.WriteFile(filepath.Join(w.dir, "terraform.tfstate"), []byte(state), 0o600))
	return w, provider, configs[0], configs[1]
}

func TestAnEarlierReleasesBlocksCanBeReadAndDestroyed(t *testing.T) {
	w, provider, tenants, operators := withFormerBlocks(t)
	w.apply(provider+tenants+operators, "No changes", "palisade_blocklist")
	w.fails("plan", provider+operators+strings.Replace(tenants, "2.1", "2.3", 1), "moved block")
	w.tofu("destroy", "-refresh=false")
	w.blocks()
}

func TestAnEarlierReleasesBlocksPassToAListAndAreNeverLifted(t *testing.T) {
	w, provider, _, operators := withFormerBlocks(t)
	const moved = "\nmoved {\n from = palisade_blocks.tenant\n to = palisade_blocklist.b\n}"
	list := blocksOf("192.0.2.1")
	both := strings.Replace(list, "{", "{\n operator_blocks = { \"192.0.2.2\" = \"\" }", 1)
	w.fails("plan", provider+both, "does not yet have")
	w.apply(provider+operators+list+moved, "0 added, 0 changed, 0 destroyed")
	w.fails("plan", provider+both, `does not yet have "192.0.2.2"`)
	w.apply(provider+operators+both, "1 changed")
	w.apply(provider+both, "1 destroyed")
	w.blocks("192.0.2.1/32", "192.0.2.2/32")
	w.tofu("destroy")
	w.blocks()
}
