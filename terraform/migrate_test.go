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
