package main

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A plan pins each group's name that is new to a resource: it puts that group's id in a computed attribute. Nothing else of a saved plan reaches
// its apply, which plans again, and which Terraform refuses if a known value then differs. The state tells what the other names meant.

// pin returns the id of the group that has a name. It is unknown if none does, if this plan passes the name on, and for a reference that cannot pass on.
func (p *planning) pin(ctx context.Context, ref string) (types.String, error) {
	if _, isID := id.ParseGroup(fold.Text(ref)); isID || ref == "" || fold.Text(ref) == defaultGroup || p.groupNames.has(ref) {
		return types.StringUnknown(), nil
	}
	g, err := p.Group(ctx, client.GroupID(ref))
	if err != nil {
		return types.StringUnknown(), sureRefusal(err)
	}
	return types.StringValue(string(g.ID)), nil
}

func (v *vm) pinGroups(ctx context.Context, p *planning, was *vm) error {
	var pins []attr.Value
	for _, element := range v.Groups.Elements() {
		ref, _ := element.(types.String)
		if slices.Contains(was.groups(), client.GroupID(ref.ValueString())) {
			pins = append(pins, types.StringUnknown())
			continue
		}
		pin, err := p.pin(ctx, ref.ValueString())
		if err != nil {
			return err
		}
		if pin.IsUnknown() || !slices.ContainsFunc(pins, pin.Equal) {
			pins = append(pins, pin)
		}
	}
	if slices.ContainsFunc(pins, isPinned) {
		v.GroupIDs = types.SetValueMust(types.StringType, pins)
	}
	return nil
}

func isPinned(pin attr.Value) bool { return !pin.IsUnknown() && !pin.IsNull() }

// checkPins refuses groups that lack one which the plan has pinned.
func checkPins(pins types.Set, groups []string) error {
	for _, pin := range pins.Elements() {
		if isPinned(pin) && !slices.ContainsFunc(valuesOf(groups), pin.Equal) {
			return errors.New("the name of one of the VM's groups has passed to another group, which the plan did not show: plan again")
		}
	}
	return nil
}

// pinPeers also covers the rules whose time has passed, so that one which ends before the apply does not change the plan.
func (s *ruleSet) pinPeers(ctx context.Context, p *planning, was *ruleSet) (err error) {
	pins, former := map[string]attr.Value{}, textsByKey(was.PeerIDs)
	for line := range s.Rules.Elements() {
		switch name := peerName(ruleOf(line)); {
		case name == "" || pins[name] != nil:
		case former[name] != "":
			pins[name] = types.StringUnknown()
		default:
			if pins[name], err = p.pin(ctx, name); err != nil {
				return err
			}
		}
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(pins)), isPinned) {
		s.PeerIDs = types.MapValueMust(types.StringType, pins)
	}
	return nil
}

// notePeers puts in the state what the names mean now, unless the plan has pinned one to another group.
func (s *ruleSet) notePeers(peers map[string]client.GroupID) error {
	noted := mapOf(peers).Elements()
	for name, pin := range s.PeerIDs.Elements() {
		switch now, inUse := noted[name]; {
		case inUse && isPinned(pin) && !pin.Equal(now):
			return namePassedOn(name)
		case isPinned(pin):
			noted[name] = pin
		case !inUse:
			noted[name] = types.StringNull()
		}
	}
	s.PeerIDs = types.MapValueMust(types.StringType, noted)
	return nil
}
