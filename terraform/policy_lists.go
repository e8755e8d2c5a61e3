package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

// A policy's address lists are those whose keeper is its set's id.

var policyListSchema = schema.NestedAttributeObject{Attributes: map[string]schema.Attribute{
	"description": schema.StringAttribute{Optional: true},
	"entries":     entriesSchema,
}}

// lists are by the names that the cluster gives them.
func (p *groupPolicy) lists() map[string]writtenList {
	all := map[string]writtenList{}
	for name, value := range p.AddressLists.Elements() {
		l := writtenList{name, types.StringNull(), types.MapUnknown(types.StringType)}
		if object, _ := value.(types.Object); !object.IsUnknown() && !object.IsNull() {
			l.description, l.entries = object.Attributes()["description"].(types.String), object.Attributes()["entries"].(types.Map)
		}
		all[ruletext.ListName(name)] = l
	}
	return all
}

func (p *groupPolicy) checkListNames() error {
	if len(p.lists()) < len(p.AddressLists.Elements()) {
		return errors.New("two address lists have the same name, but for letter case or spaces: give it once")
	}
	for name, value := range p.AddressLists.Elements() {
		if value.IsNull() {
			return fmt.Errorf("address list %s is null: leave it out, or write { entries = {} } for an empty one", name)
		}
	}
	return nil
}

func (p *groupPolicy) keeps(l *client.AddressList) bool { return l.Keeper == p.SetID.ValueString() }

// readLists reads the entries of only the lists that matter.
func (t *tenantPicture) readLists(ctx context.Context, c *connection, matters func(*client.AddressList) bool) error {
	t.lists = map[string]*client.AddressList{}
	for brief, err := range c.AddressLists(ctx, "") {
		l := &brief
		if err == nil && matters(l) {
			l, err = c.AddressList(ctx, l.Name)
		}
		if err == nil {
			t.lists[l.Name] = l
		} else if brief.Name == "" || !isMissing(err) {
			return err
		}
	}
	return nil
}

// picture has the entries of the lists that the policy has or names.
func (p *groupPolicy) picture(ctx context.Context, c *connection) (*tenantPicture, error) {
	now, err := pictureOf(ctx, c)
	if err != nil {
		return nil, err
	}
	written := p.lists()
	return now, now.readLists(ctx, c, func(l *client.AddressList) bool { return p.keeps(l) || written[l.Name].name != "" })
}

func (p *groupPolicy) giveListNames(pl *planning, was *groupPolicy) error {
	former := was.lists()
	for name := range p.lists() {
		if err := pl.listNames.give(types.StringValue(ruletext.ListName(former[name].name)), types.StringValue(name)); err != nil {
			return err
		}
	}
	return nil
}

// standInLists lets a dry run name the lists that other resources of the plan make.
func (p *groupPolicy) standInLists(pl *planning, now *tenantPicture) (edits []client.Edit) {
	known := p.lists()
	for _, g := range p.groups() {
		for _, r := range parseRules(g.rules) {
			if name := r.PeerList; now.lists[name] == nil && known[name].name == "" && pl.listNames.has(name) {
				known[name] = writtenList{name: name}
				edits = append(edits, client.Edit{PutAddressList: known[name].put(nil)})
			}
		}
	}
	return edits
}

// checkListsShown is checkShown for address lists.
func (p *groupPolicy) checkListsShown(now *tenantPicture, was *groupPolicy) error {
	lists, former := p.lists(), was.lists()
	names := slices.Collect(maps.Keys(former))
	for name, held := range now.lists {
		if p.keeps(held) {
			names = append(names, name)
		}
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		held := now.lists[name]
		if held != nil && !p.keeps(held) {
			held = nil
		}
		if err := checkListShown(held, former[name], lists[name]); err != nil {
			return err
		}
	}
	return nil
}

func (p *groupPolicy) listEdits(now *tenantPicture) (puts, deletions []client.Edit) {
	lists := p.lists()
	for _, name := range slices.Sorted(maps.Keys(lists)) {
		if held := now.lists[name]; held == nil || !p.keeps(held) || listDifferences(heldAspects(held), lists[name].aspects()) != nil {
			put := lists[name].put(held)
			put.IfAbsent, put.Keeper = held == nil, p.SetID.ValueStringPointer()
			puts = append(puts, client.Edit{PutAddressList: put})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(now.lists)) {
		if held := now.lists[name]; p.keeps(held) && lists[name].name == "" {
			deletions = append(deletions, client.Edit{DeleteAddressList: &client.DeleteAddressList{Name: name, IfMatch: held.ETag}})
		}
	}
	return puts, deletions
}

func (p *groupPolicy) showLists(now *tenantPicture) types.Map {
	kind := policyListSchema.Type().(types.ObjectType)
	written, shown := p.lists(), map[string]attr.Value{}
	for name, held := range now.lists {
		if p.keeps(held) {
			l := written[name].showing(held)
			shown[l.name] = types.ObjectValueMust(kind.AttrTypes, map[string]attr.Value{"description": l.description, "entries": l.entries})
		}
	}
	if len(shown) == 0 && p.AddressLists.IsNull() {
		return types.MapNull(kind)
	}
	return types.MapValueMust(kind, shown)
}
