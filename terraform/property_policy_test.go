package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/client"
)

// This file has the histories whose groups are in a policy, beside an address list, a range and VMs with schedules.

var drawnWithPolicy = strings.Fields("vm.a vm.b policy.p address_list.l range.r floating_address.f")

// vmRange is made by hand, so that no VM keeps a drawn range from going.
const vmRange = "10.1.0.0/24"

func (d drawer) list() string {
	return fmt.Sprintf("entries = { %s }\n description = %s\n", d.someOf(`"192.0.2.1/32" = ""`, `"198.51.100.0/24" = ""`), d.of("null", `"one"`))
}

func (d drawer) resourceWithPolicy(which string) string {
	kind, label, _ := strings.Cut(which, ".")
	var body string
	switch kind {
	case "vm":
		body = fmt.Sprintf("name = %q\n fixed_address = cidrhost(%q, %d)\n", label+"1", vmRange, label[0])
		if d.IntN(4) > 0 {
			body += fmt.Sprintf("snapshot_every = %s\n snapshot_keep = %s", d.of(`"1h"`, `"2h"`), d.of("null", "3", "3"))
		}
	case "policy":
		var groups, lists, byList string
		if d.IntN(2) == 0 {
			lists, byList = "inner = {\n"+d.list()+"}", `"ingress udp/22 from @inner" = ""`
		}
		for _, name := range []string{"p", "q"} {
			rules := d.someOf(fmt.Sprintf("%q = %q", openRule, d.of("one", "two")), `"ingress tcp/1 from `+name+`" = ""`)
			members := "[" + d.someOf("palisade_vm.a.id", "palisade_vm.b.id") + "]"
			if d.IntN(3) > 0 {
				groups += fmt.Sprintf("%s = { description = %s, members = %s, rules = {\n%s\n%s\n} }\n", name, d.of("null", `"one"`), d.of("null", members, members, members), rules, byList)
			}
		}
		return policyWithLists(lists, groups)
	case "address_list":
		body = "name = \"outer\"\n" + d.list()
	case "range":
		body = "cidr = " + d.of(`"172.20.0.0/24"`, `"172.20.0.0/16"`, `"172.21.0.0/24"`)
	default:
		return d.resource(which)
	}
	if kind != "vm" && d.IntN(5) == 0 {
		return ""
	}
	return fmt.Sprintf("resource \"palisade_%s\" %q {\n%s\n}\n", kind, label, body)
}

// editPolicyByHand makes few edits of what the policy has, since each refuses a saved plan. What it makes is empty, so that the policy may take it over.
func (d drawer) editPolicyByHand(w *workspace) {
	ctx := w.t.Context()
	for range 4 {
		group, vm, list := client.GroupID(d.of("p", "q")), client.VMID(d.of("a1", "b1")), d.of("inner", "outer")
		setLabel := func(key, value string) client.Edit {
			return client.Edit{UpdateVM: &client.UpdateVM{VM: vm, VMPatch: client.VMPatch{SetLabels: map[string]string{key: value}}}}
		}
		edits := []client.Edit{
			{CreateGroup: &client.GroupSpec{Name: string(group)}},
			{PutAddressList: &client.PutAddressList{Name: "inner", AddressListSpec: client.AddressListSpec{IfAbsent: true, Entries: []string{}}}},
			setLabel(keepLabel, "10"), setLabel(keepLabel, "10"), setLabel(everyLabel, "600"), {DetachAddress: w.stored()["palisade_floating_address.f"].ID},
		}
		if g, err := w.Group(ctx, group); err == nil && policyOf(g) != "" && d.IntN(2) == 0 {
			edits = append(edits, client.Edit{AddRule: &client.AddRule{Group: group, Rule: ruleOf(sshRule)}}, client.Edit{RemoveRule: &client.RemoveRule{Group: group, Rule: new(ruleOf(openRule))}},
				client.Edit{AddMember: &client.Member{Group: group, VM: vm}}, client.Edit{RemoveMember: &client.Member{Group: group, VM: vm}})
		}
		if l, err := w.AddressList(ctx, list); err == nil && l.Keeper != "" {
			edits = append(edits, client.Edit{PutAddressList: &client.PutAddressList{Name: list, AddressListSpec: client.AddressListSpec{Entries: []string{d.of("192.0.2.1", "203.0.113.9")}}}})
		}
		if _, err := w.Change(ctx, []client.Edit{edits[d.IntN(len(edits))]}); inDoubt(err) {
			w.t.Fatal(err)
		}
	}
}

// policyFacts are those of all its groups and lists.
func (ids idsByName) policyFacts(a attributes) facts {
	all := facts{}
	for name, g := range a.PolicyGroups {
		g.ID, g.Name = ids[name], name
		maps.Copy(all, ids.factsOf("palisade_group", g))
		for _, v := range g.Members {
			all[fact{v, "in " + g.ID}] = "true"
		}
	}
	for name, l := range a.Lists {
		l.ID = name
		maps.Copy(all, ids.factsOf("palisade_address_list", l))
	}
	return all
}

// followPolicy has what a policy's plan implies: a group that goes loses all its VMs, and one that loses its members argument keeps them.
// It returns the groups and lists that the policy has gained, and that were there already.
func (all facts) followPolicy(before *attributes, after attributes, ids idsByName) (takenOver []string) {
	for name, g := range before.PolicyGroups {
		if next, stays := after.PolicyGroups[name]; !stays {
			maps.DeleteFunc(all, func(f fact, _ string) bool { return f.aspect == "in "+ids[name] })
		} else if next.Members == nil {
			g.Members = nil
			before.PolicyGroups[name] = g
		}
	}
	for name := range after.PolicyGroups {
		if _, had := before.PolicyGroups[name]; !had && ids[name] != "" {
			takenOver = append(takenOver, "group "+name)
		}
	}
	for name := range after.Lists {
		_, had := before.Lists[name]
		if _, exists := all[fact{name, "description"}]; !had && exists {
			takenOver = append(takenOver, "address list "+name)
		}
	}
	return takenOver
}

// isAnyOf reports whether OpenTofu's output has one of some phrases.
func isAnyOf(out []byte, phrases ...string) bool {
	text := strings.Join(strings.Fields(string(out)), " ")
	return slices.ContainsFunc(phrases, func(phrase string) bool { return strings.Contains(text, phrase) })
}
