package main

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/schema/validator"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// This file relates an address list as it is written to the one that the cluster holds.

// entriesSchema is a map, as rules and blocks are. Terraform compares each element of a set with every other, which takes minutes for a long list.
var entriesSchema = schema.MapAttribute{
	ElementType: types.StringType, Required: true, Validators: []validator.Map{lineValidator[policy.Prefix]{"entry", ruletext.ParseCIDR}},
	Description: "All its addresses and networks, each with a note, which may be empty. The cluster is not given the notes.",
}

// writtenList has no name if it is not written at all.
type writtenList struct {
	name        string
	description types.String
	entries     types.Map
}

// prefixesOf takes entries that have passed their validator, or came from the cluster.
func prefixesOf(entries []string) []policy.Prefix {
	prefixes := make([]policy.Prefix, len(entries))
	for i, entry := range entries {
		prefixes[i], _ = ruletext.ParseCIDR(entry)
	}
	return slices.Collect(policy.NetworksOf(prefixes...).All)
}

func (l writtenList) prefixes() []policy.Prefix {
	return prefixesOf(slices.Collect(maps.Keys(l.entries.Elements())))
}

// put is refused if the list is no longer as it was read. That may be nil.
func (l writtenList) put(held *client.AddressList) *client.PutAddressList {
	spec := client.AddressListSpec{Entries: ruletext.DescribeEntries(policy.NetworksOf(l.prefixes()...)), Description: new(l.description.ValueString())}
	return &client.PutAddressList{Name: l.name, IfMatch: cmp.Or(held, &client.AddressList{}).ETag, AddressListSpec: spec}
}

// showing returns what the cluster holds, as the user wrote it where that means the same.
func (l writtenList) showing(held *client.AddressList) writtenList {
	isWritten, shown := map[string]bool{}, map[string]attr.Value{}
	for _, entry := range held.Entries {
		isWritten[entry] = false
	}
	for written, note := range l.entries.Elements() {
		entry, _ := ruletext.ParseCIDR(written)
		if _, isHeld := isWritten[entry.String()]; isHeld {
			isWritten[entry.String()], shown[written] = true, note
		}
	}
	for entry, is := range isWritten {
		if !is {
			shown[entry] = types.StringValue("")
		}
	}
	return writtenList{cmp.Or(l.name, held.Name), text(l.description, held.Description), types.MapValueMust(types.StringType, shown)}
}

func listAspects(description string, entries []string) aspects {
	all := aspects{{kind: aspectList}: "yes", {kind: aspectDescription}: strings.TrimSpace(description)}
	for _, entry := range prefixesOf(entries) {
		all[aspect{aspectEntry, entry.String()}] = "yes"
	}
	return all
}

func (l writtenList) aspects() aspects {
	if l.name == "" {
		return nil
	}
	return listAspects(l.description.ValueString(), slices.Collect(maps.Keys(l.entries.Elements())))
}

func heldAspects(l *client.AddressList) aspects {
	if l == nil {
		return nil
	}
	return listAspects(l.Description, l.Entries)
}

func listDifferences(a, b aspects) []aspect {
	return a.differences(b, aspectList, aspectDescription, aspectEntry)
}

// checkListShown wants each aspect of a list as the plan found it, or as it is wanted.
func checkListShown(held *client.AddressList, former, wanted writtenList) error {
	has, shown := heldAspects(held), former.aspects()
	for _, a := range listDifferences(has, wanted.aspects()) {
		if has[a] != shown[a] {
			return changedSincePlan("address list "+cmp.Or(wanted.name, cmp.Or(held, &client.AddressList{}).Name), a)
		}
	}
	return nil
}
