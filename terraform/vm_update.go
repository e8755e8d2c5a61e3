package main

import (
	"cmp"
	"context"
	"slices"

	"github.com/palisade-cloud/palisade/client"
)

func (v *vm) update(ctx context.Context, c *call, was *vm) error {
	memberships, err := v.regroup(ctx, c, was)
	if err != nil {
		return err
	}
	if !v.Name.Equal(was.Name) {
		retired, err := retiredVMs(ctx, c.connection)
		if err == nil {
			err = freeName(ctx, c, retired, v.Name.ValueString(), v.id())
		}
		if err != nil {
			return err
		}
	}
	patch, stopsAgain := v.patch(was), false
	if was.ResizePending.ValueBool() || was.ignoresStop() {
		// Asking for what is wanted already waits for the guest. What the plan saw as wanted may have been changed since.
		held, err := c.VM(ctx, v.id())
		if err != nil {
			return err
		}
		if held.ResizePending && patch.CPUs == 0 && patch.MemoryMiB == 0 {
			patch.MemoryMiB = held.MemoryMiB
		}
		stopsAgain = was.ignoresStop() && held.Stopped
	}
	// A resize keeps the power as it is. It comes after a stop and before a start, so that the guest boots once at most.
	edits := []client.Edit{{UpdateVM: &client.UpdateVM{VM: v.id(), VMPatch: patch}}}
	switch {
	case v.Stopped.Equal(was.Stopped) && !stopsAgain:
	case v.Stopped.ValueBool():
		edits = slices.Insert(edits, 0, client.Edit{StopVM: v.id()})
	default:
		edits = append(edits, client.Edit{StartVM: v.id()})
	}
	var touched []client.GroupID
	for _, e := range memberships {
		touched = append(touched, cmp.Or(e.AddMember, e.RemoveMember).Group)
	}
	if touched != nil {
		was.Unsettled = setOf(touched) // for the state, should the change fail
	}
	err = c.change(ctx, append(edits, memberships...)...)
	if isMissing(err) && !mayBeMade(err) && touched != nil { // A policy of the same apply may have deleted a group that the VM was to leave.
		if rest, again := v.regroup(ctx, c, was); again == nil && len(rest) < len(memberships) {
			return v.update(ctx, c, was)
		}
	}
	if err == nil {
		v.observe(ctx, c)
	}
	return err
}

func (v *vm) patch(was *vm) client.VMPatch {
	patch := client.VMPatch{SetLabels: map[string]string{}, Safeguards: v.safeguards(was)}
	if !v.Name.Equal(was.Name) && !v.Name.IsUnknown() {
		patch.Name = v.Name.ValueStringPointer()
	}
	if !v.CPUs.Equal(was.CPUs) {
		patch.CPUs = int(v.CPUs.ValueInt64())
	}
	if !v.MemoryMiB.Equal(was.MemoryMiB) {
		patch.MemoryMiB = int(v.MemoryMiB.ValueInt64())
	}
	if !v.DiskMiB.Equal(was.DiskMiB) {
		patch.DiskMiB = int(v.DiskMiB.ValueInt64())
	}
	if !v.Zone.Equal(was.Zone) {
		patch.RequiredZone = new(v.Zone.ValueString())
	}
	if v.spread() != was.spread() {
		patch.Spread = new(v.spread())
	}
	labels, formerLabels := v.labels(), was.labels()
	for key, value := range labels {
		if old, had := formerLabels[key]; !had || old != value {
			patch.SetLabels[key] = value
		}
	}
	for key := range formerLabels {
		if _, stays := labels[key]; !stays {
			patch.RemoveLabels = append(patch.RemoveLabels, key)
		}
	}
	return patch
}

// regroup returns the memberships that the plan ends and begins. Any that has been revoked since stays so.
func (v *vm) regroup(ctx context.Context, c *call, was *vm) (edits []client.Edit, _ error) {
	after, err := resolve(ctx, c.connection, v.groups())
	if err != nil {
		return nil, err
	}
	if err := checkPins(v.GroupIDs, after); err != nil {
		return nil, err
	}
	v.GroupIDs = setOf(after)
	before := texts[string](was.GroupIDs.Elements())
	unsettled := texts[string](was.Unsettled.Elements())
	for _, ref := range v.groups() {
		if !slices.Contains(was.groups(), ref) || c.groupNames.has(string(ref)) {
			continue
		}
		if g, err := c.Group(ctx, ref); err != nil {
			return nil, err
		} else if !slices.Contains(before, string(g.ID)) {
			return nil, namePassedOn(string(ref))
		}
	}
	for _, g := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(before, unsettled)))) {
		if slices.Contains(after, g) {
			continue
		}
		if held, err := c.Group(ctx, client.GroupID(g)); err == nil && !policyHasMembers(held) {
			edits = append(edits, client.Edit{RemoveMember: &client.Member{Group: client.GroupID(g), VM: v.id()}})
		} else if err != nil && !isMissing(err) {
			return nil, err
		}
	}
	for _, g := range after {
		if !slices.Contains(before, g) || slices.Contains(unsettled, g) {
			if err := checkMayJoin(ctx, c.connection, client.GroupID(g)); err != nil {
				return nil, err
			}
			edits = append(edits, client.Edit{AddMember: &client.Member{Group: client.GroupID(g), VM: v.id()}})
		}
	}
	return edits, nil
}
