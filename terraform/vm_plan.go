package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/path"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/seed"
)

func (v *vm) plan(ctx context.Context, p *planning, was *vm) error {
	v.Unsettled, v.ResizePending, v.DiskLost = types.SetNull(types.StringType), types.BoolNull(), types.BoolNull()
	if !v.Name.IsUnknown() && strings.TrimSpace(v.Name.ValueString()) == "" {
		return errors.New("the VM's name is empty")
	}
	if _, isID := id.ParseSnapshot(v.Snapshot.ValueString()); !isID && !v.Snapshot.IsNull() && !v.Snapshot.IsUnknown() {
		return errors.New("from_snapshot takes a snapshot's id, since its name can pass to another: `palisade snapshot list` shows both")
	}
	if len(v.labels()) < len(textsByKey(v.Labels)) {
		return errors.New("two labels have the same key, but for spaces around it: give it once")
	}
	if err := cmp.Or(v.checkPlacement(), v.checkSafeguards()); err != nil {
		return err
	}
	if err := p.vmNames.give(cmp.Or(was, &vm{}).Name, v.Name); err != nil {
		return err
	}
	if err := v.pinGroups(ctx, p, cmp.Or(was, &vm{})); err != nil {
		return err
	}
	if was == nil {
		return v.deferRefusal(ctx, p, v.checkCreate(ctx, p))
	}
	if err := p.replacements.forget(was.id()); err != nil {
		return err
	}
	if !was.Unsettled.IsNull() || slices.ContainsFunc(was.groups(), func(ref client.GroupID) bool { return p.groupNames.has(string(ref)) }) {
		v.GroupIDs, v.State = types.SetUnknown(types.StringType), types.StringUnknown()
	}
	if was.ResizePending.ValueBool() || was.DiskLost.ValueBool() || was.ignoresStop() {
		v.State = types.StringUnknown()
	}
	if !p.changes {
		return nil
	}
	p.replaceIf(v.Image.IsUnknown() || fold.Text(v.Image.ValueString()) != fold.Text(was.Image.ValueString()), "image")
	p.replaceIf(v.Snapshot.IsUnknown() || fold.Text(v.Snapshot.ValueString()) != fold.Text(was.Snapshot.ValueString()), "from_snapshot")
	v.planAddress(p, was)
	if err := cmp.Or(v.planSeed(ctx, p, was), v.planZone(ctx, p, was)); err != nil {
		return err
	}
	if p.replacing != nil {
		return v.checkReplacement(ctx, p, was.id())
	}
	if len(v.groups()) > max(*p.quota.GroupsPerVM, len(was.groups())) {
		return fmt.Errorf("the VM would be in %d groups, and the quota is %d", len(v.groups()), *p.quota.GroupsPerVM)
	}
	err := p.Check(ctx, []client.Edit{{UpdateVM: &client.UpdateVM{VM: was.id(), VMPatch: v.patch(was)}}})
	if client.CodeOf(err) == client.CodeNameTaken {
		if holder, _ := p.VM(ctx, client.VMID(v.Name.ValueString())); holder == nil || holder.Labels[successorLabel] == "" { // A retired VM makes way.
			return nameNotFree(err)
		}
	}
	return v.sureRefusal(p, err)
}

// checkPlacement refuses what would silently leave a VM with no zone or no spread group, as an unset variable does.
func (v *vm) checkPlacement() error {
	switch empty := types.StringValue(""); {
	case v.Zone.Equal(empty), v.SpreadGroup.Equal(empty), v.SpreadOver.Equal(empty):
		return errors.New("zone, spread_group and spread_over cannot be empty: give a value, or null")
	case v.FixedAddress.Equal(empty):
		return errors.New("fixed_address cannot be empty: give an address, or null")
	case v.SpreadGroup.IsNull() && !v.SpreadOver.IsNull():
		return errors.New("spread_over needs a spread_group")
	}
	return nil
}

// planZone replaces the VM only if it is not in the zone that it now asks for.
func (v *vm) planZone(ctx context.Context, p *planning, was *vm) error {
	if v.Zone.IsNull() || v.Zone.Equal(was.Zone) {
		return nil
	}
	held, err := p.VM(ctx, was.id())
	p.replaceIf(err == nil && (v.Zone.IsUnknown() || held.Zone != fold.Text(v.Zone.ValueString())), "zone")
	return err
}

// planSeed replaces the VM only if it has other keys or user data than those that are now given. The state may not know them, as after an import.
func (v *vm) planSeed(ctx context.Context, p *planning, was *vm) error {
	var given client.Seed
	newKeys, newData := !v.SSHKeys.Equal(was.SSHKeys), !v.UserData.Equal(was.UserData)
	if newKeys {
		given.SSHKeys = v.seed().SSHKeys
	}
	if newData {
		given.UserData = v.seed().UserData
	}
	if err := checkSeed(given); err != nil || !newKeys && !newData {
		return err
	}
	sameKeys, sameData, err := compareSeed(ctx, p.call, was.id(), given)
	p.replaceIf(newKeys && (!sameKeys || !isKnown(v.SSHKeys)), "ssh_keys")
	p.replaceIf(newData && (!sameData || v.UserData.IsUnknown()), "user_data")
	return err
}

// checkSeed runs before any request, so that a private key never leaves this machine.
func checkSeed(s client.Seed) error {
	_, badKeys := seed.Keys(s.SSHKeys...)
	_, badData := seed.UserData(s.UserData)
	return cmp.Or(badKeys, badData)
}

// tryCreate makes a dry run of the create, after the given edits.
func (v *vm) tryCreate(ctx context.Context, p *planning, before ...client.Edit) error {
	if err := checkSeed(v.seed()); err != nil {
		return err
	}
	if len(v.groups()) > *p.quota.GroupsPerVM {
		return fmt.Errorf("the VM would be in %d groups, and the quota is %d", len(v.groups()), *p.quota.GroupsPerVM)
	}
	if err := checkMayJoin(ctx, p.connection, v.groups()...); err != nil {
		return err
	}
	return v.planned(ctx, p).try(ctx, p.connection, before...)
}

// plannedVM is what a plan knows of a new VM.
type plannedVM struct {
	client.VMSpec
	// SourceUnknown says that it will have an image or a snapshot, which the spec lacks.
	SourceUnknown bool
}

func (v *vm) sourceUnknown() bool { return v.Image.IsUnknown() || v.Snapshot.IsUnknown() }

func (v *vm) planned(ctx context.Context, p *planning) plannedVM {
	return plannedVM{*v.knownSpec(ctx, p), v.sourceUnknown()}
}

// try drops the verdict on room if that is for a VM with no disk, which needs another kind of host.
func (v plannedVM) try(ctx context.Context, c *connection, before ...client.Edit) error {
	err := c.Check(ctx, append(before, client.Edit{CreateVM: &v.VMSpec}))
	if v.SourceUnknown && client.CodeOf(err) == client.CodeNoCapacity {
		return nil
	}
	return err
}

// knownSpec leaves out what is not known yet, and the groups that this plan names anew.
func (v *vm) knownSpec(ctx context.Context, p *planning) *client.VMSpec {
	spec := v.spec()
	var size types.Int64 // a replacement does not inherit the size that the old disk has come to
	p.diagnostics.Append(p.config.GetAttribute(ctx, path.Root("disk_mib"), &size)...)
	spec.DiskMiB = int(size.ValueInt64())
	if v.sourceUnknown() {
		spec.DiskMiB = 0
		spec.Safeguards = client.Safeguards{}
	}
	spec.Groups = slices.DeleteFunc(spec.Groups, func(ref client.GroupID) bool { return p.groupNames.has(string(ref)) })
	if v.Groups.IsUnknown() || slices.ContainsFunc(v.Groups.Elements(), attr.Value.IsUnknown) {
		spec.Groups = slices.DeleteFunc(spec.Groups, func(ref client.GroupID) bool { return ref == "" })
	}
	return spec
}

// checkCreate is also all that a provider sees of a replacement that the user asks for, or of a tainted VM's.
// A tainted one can be told only by its name.
func (v *vm) checkCreate(ctx context.Context, p *planning) error {
	if p.replaces != "" {
		return v.checkReplacement(ctx, p, client.VMID(p.replaces))
	}
	if !v.Name.IsUnknown() {
		namesake, err := p.VM(ctx, client.VMID(v.Name.ValueString()))
		if err == nil {
			return v.checkReplacement(ctx, p, namesake.ID)
		}
		if !isMissing(err) {
			return sureRefusal(err)
		}
	}
	return v.sureRefusal(p, v.tryCreate(ctx, p))
}

// checkReplacement refuses even what the rest of the apply might make possible, since the VM would be stopped for nothing if it did not.
func (v *vm) checkReplacement(ctx context.Context, p *planning, target client.VMID) error {
	old := outgoing{ID: target}
	if held, err := p.VM(ctx, target); err == nil { // Otherwise the dry run says what is wrong.
		if err := checkNotProtected(held); err != nil {
			return err
		}
		old = outgoingOf(held)
	}
	err := v.tryCreate(ctx, p, old.makeWay())
	if e, ok := errors.AsType[*client.Error](err); ok && strings.HasPrefix(e.Field, "edits[0]") { // it is gone already, or will not go
		return v.sureRefusal(p, v.tryCreate(ctx, p))
	}
	if err == nil && v.sourceUnknown() {
		return nil
	}
	if err == nil {
		return p.replacements.checkTogether(ctx, p.connection, replacement{old, *v.knownSpec(ctx, p)})
	}
	if sureRefusal(err) == nil {
		return fmt.Errorf("%w%s\n\nThe VM would be destroyed, and its replacement refused. If other changes of this plan mend that, apply them first, with -target", err, old.advice(err))
	}
	return err
}

// sureRefusal knows that no resource makes an image or a zone, and that nothing makes room for a VM that alone is over a quota.
func (v *vm) sureRefusal(p *planning, err error) error {
	if e, ok := errors.AsType[*client.Error](err); ok && (strings.HasSuffix(e.Field, ".image") || strings.HasSuffix(e.Field, ".from_snapshot") ||
		strings.HasSuffix(e.Field, ".zone") && e.Code == client.CodeNotFound) {
		return err
	}
	if *p.quota.VMs == 0 || int(v.CPUs.ValueInt64()) > *p.quota.CPUs || int(v.MemoryMiB.ValueInt64()) > *p.quota.MemoryMiB || int(v.DiskMiB.ValueInt64()) > *p.quota.DiskMiB {
		return sureRefusal(err, client.CodeQuota)
	}
	return sureRefusal(err)
}
