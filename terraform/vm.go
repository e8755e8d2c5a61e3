package main

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/diag"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/booldefault"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/int64default"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/listplanmodifier"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/planmodifier"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/setdefault"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/stringplanmodifier"
	"github.com/hashicorp/terraform-plugin-framework/schema/validator"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

type vm struct {
	common
	Address   types.String      `tfsdk:"address"`
	Name      types.String      `tfsdk:"name"`
	Groups    []client.GroupID  `tfsdk:"groups"`
	GroupIDs  types.Set         `tfsdk:"group_ids"`
	Unsettled types.Set         `tfsdk:"unsettled_group_ids"`
	CPUs      types.Int64       `tfsdk:"cpus"`
	MemoryMiB types.Int64       `tfsdk:"memory_mib"`
	Labels    map[string]string `tfsdk:"labels"`
	Stopped   types.Bool        `tfsdk:"stopped"`
	Down      types.Bool        `tfsdk:"down"`
	Image     types.String      `tfsdk:"image"`
	SSHKeys   types.List        `tfsdk:"ssh_keys"`
	UserData  types.String      `tfsdk:"user_data"`

	// configuredStopped tells, in an update, a Stopped that is asked for from one that ignore_changes has kept.
	configuredStopped types.Bool
}

func (*vm) schema() schema.Schema {
	const replaces = "A change replaces the VM, and its disk."
	size := func(value int64) schema.Int64Attribute {
		return schema.Int64Attribute{Optional: true, Computed: true, Default: int64default.StaticInt64(value), Validators: []validator.Int64{vmValidator{}}, Description: "A change restarts the VM."}
	}
	return schema.Schema{
		Description: "A virtual machine. An apply returns when it runs, and its first connection works.",
		Attributes: map[string]schema.Attribute{
			"id":      constant("It outlasts a change of name."),
			"address": constant("Its private address."),
			"name":    schema.StringAttribute{Required: true},
			"groups": schema.SetAttribute{
				ElementType: types.StringType, Optional: true, Computed: true, Description: "Ids or names. Default: the default group.", Validators: []validator.Set{vmValidator{}},
				Default: setdefault.StaticValue(types.SetValueMust(types.StringType, []attr.Value{types.StringValue(defaultGroup)})),
			},
			"group_ids": schema.SetAttribute{ElementType: types.StringType, Computed: true, Description: "The groups that those references mean."},
			"unsettled_group_ids": schema.SetAttribute{
				ElementType: types.StringType, Computed: true, Description: "Those that a failed update may have joined or left, until the next refresh or update.",
			},
			"cpus":       size(1),
			"memory_mib": size(512),
			"labels":     schema.MapAttribute{ElementType: types.StringType, Optional: true, Validators: []validator.Map{vmValidator{}}},
			"stopped":    schema.BoolAttribute{Optional: true, Computed: true, Default: booldefault.StaticBool(false)},
			"down":       schema.BoolAttribute{Computed: true, Description: "Set if it has crashed or powered itself off, until an apply starts it or stops it for good."},
			"image": schema.StringAttribute{Optional: true, Description: replaces, PlanModifiers: []planmodifier.String{
				stringplanmodifier.RequiresReplaceIf(func(_ context.Context, in planmodifier.StringRequest, out *stringplanmodifier.RequiresReplaceIfFuncResponse) {
					out.RequiresReplace = in.PlanValue.IsUnknown() || fold.Text(in.PlanValue.ValueString()) != fold.Text(in.StateValue.ValueString())
				}, replaces, replaces),
			}},
			"ssh_keys": schema.ListAttribute{ElementType: types.StringType, Optional: true, Description: replaces, PlanModifiers: []planmodifier.List{
				listplanmodifier.RequiresReplaceIf(func(ctx context.Context, in planmodifier.ListRequest, out *listplanmodifier.RequiresReplaceIfFuncResponse) {
					if !isKnown(in.PlanValue) || !slices.Equal(keySet(in.PlanValue), keySet(in.StateValue)) {
						out.RequiresReplace, out.Diagnostics = wasKnown(ctx, in.StateValue, in.Private)
					}
				}, replaces, replaces),
			}},
			"user_data": schema.StringAttribute{Optional: true, Sensitive: true, Description: replaces, PlanModifiers: []planmodifier.String{
				stringplanmodifier.RequiresReplaceIf(func(ctx context.Context, in planmodifier.StringRequest, out *stringplanmodifier.RequiresReplaceIfFuncResponse) {
					if in.PlanValue.IsUnknown() || unmarked(in.PlanValue.ValueString()) != unmarked(in.StateValue.ValueString()) {
						out.RequiresReplace, out.Diagnostics = wasKnown(ctx, in.StateValue, in.Private)
					}
				}, replaces, replaces),
			}},
		},
	}
}

// wasKnown is false for what the API never shows, on a VM that was imported. Writing that down must not cost the VM its disk.
func wasKnown(ctx context.Context, was attr.Value, private privateState) (bool, diag.Diagnostics) {
	imported, diagnostics := private.GetKey(ctx, importedKey)
	return imported == nil || !was.IsNull(), diagnostics
}

func (v *vm) id() client.VMID { return client.VMID(v.ID.ValueString()) }

func (v *vm) plan(c *connection, name types.String) (map[string]attr.Value, error) {
	planned := map[string]attr.Value{"unsettled_group_ids": types.SetNull(types.StringType), "down": types.BoolNull()}
	if !v.Unsettled.IsNull() || slices.ContainsFunc(v.Groups, func(ref client.GroupID) bool { return c.groupNames.has(string(ref)) }) {
		planned["group_ids"] = types.SetUnknown(types.StringType)
	}
	return planned, c.vmNames.give(v.Name, name)
}

func (v *vm) creation() []client.Edit {
	slices.Sort(v.Groups) // the request must be the same when it is recalled
	edits := []client.Edit{{CreateVM: &client.VMSpec{
		Name: v.Name.ValueString(), Groups: v.Groups, CPUs: int(v.CPUs.ValueInt64()), MemoryMiB: int(v.MemoryMiB.ValueInt64()), Labels: v.Labels,
		Image: client.ImageID(v.Image.ValueString()), SSHKeys: texts(v.SSHKeys.Elements()), UserData: v.UserData.ValueString(),
	}}}
	if v.Stopped.ValueBool() {
		edits = append(edits, client.Edit{StopVM: client.VMID(v.Name.ValueString())})
	}
	return edits
}

func (v *vm) create(ctx context.Context, c *connection) error {
	groups, err := resolve(ctx, c, v.Groups)
	if err != nil {
		return err
	}
	v.GroupIDs, v.Address = setOf(groups), types.StringNull()
	change, standIn, err := c.commitCreation(ctx, v.creation())
	if standIn != "" {
		v.ID = types.StringValue(standIn)
	}
	if err != nil {
		return err
	}
	v.ID, v.Address = types.StringValue(string(change.Results[0].VM)), types.StringValue(change.Results[0].Address)
	_, err = c.cluster.Wait(ctx, change)
	return err
}

// resolve returns the distinct groups that the references mean now.
func resolve(ctx context.Context, c *connection, refs []client.GroupID) (ids []string, _ error) {
	for _, ref := range refs {
		g, err := c.Group(ctx, ref)
		if err != nil {
			return nil, err
		}
		ids = append(ids, string(g.ID))
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

func (v *vm) read(ctx context.Context, c *connection) error {
	var held *client.VM
	err := await(ctx, "the VM has been told to stop, and may still run", func() (_ bool, err error) {
		held, err = c.VM(ctx, v.id())
		return err == nil && held.State != client.VMStopping, err
	})
	if err != nil {
		return err
	}
	v.ID, v.Address, v.Name = types.StringValue(string(held.ID)), types.StringValue(held.Address), text(v.Name, held.Name)
	v.CPUs, v.MemoryMiB = types.Int64Value(int64(held.CPUs)), types.Int64Value(int64(held.MemoryMiB))
	v.Stopped, v.Down, v.GroupIDs = types.BoolValue(held.Stopped), types.BoolNull(), setOf(held.Groups)
	if isDown(held) {
		v.Stopped, v.Down = types.BoolValue(true), types.BoolValue(true) // a move would start it, so either value needs an update
	}
	if fold.Text(v.Image.ValueString()) != fold.Text(held.Image) {
		v.Image = text(v.Image, string(held.Image))
	}
	if !maps.EqualFunc(v.Labels, held.Labels, func(written, held string) bool { return strings.TrimSpace(written) == held }) {
		v.Labels = held.Labels
	}
	v.Unsettled = types.SetNull(types.StringType)
	written := v.Groups
	v.Groups = []client.GroupID{}
	for i, g := range held.Groups {
		same := slices.DeleteFunc(slices.Clone(written), func(ref client.GroupID) bool { return !names(string(ref), g, held.GroupNames[i]) })
		if len(same) == 0 {
			same = append(same, client.GroupID(groupReference(g, held.GroupNames[i])))
		}
		v.Groups = append(v.Groups, same...)
	}
	return nil
}

// isDown reports whether a VM has ended with nobody asking it to.
func isDown(v *client.VM) bool {
	return !v.Stopped && (v.State == client.VMStopped || v.State == client.VMCrashed)
}

func (v *vm) update(ctx context.Context, c *connection, was *vm) error {
	memberships, err := v.regroup(ctx, c, was)
	if err != nil {
		return err
	}
	var edits []client.Edit
	patch := v.patch(was)
	resized := patch.CPUs != 0 || patch.MemoryMiB != 0
	stops, runs := v.Stopped.ValueBool() && !was.Stopped.ValueBool(), !v.Stopped.ValueBool()
	if v.Stopped.ValueBool() && was.Down.ValueBool() { // the plan showed no stop, so one that runs again is stopped only if the configuration says so
		held, err := c.VM(ctx, v.id())
		if err != nil {
			return err
		}
		stops = isDown(held) || v.configuredStopped.ValueBool()
		runs = resized && !stops && !held.Stopped
	}
	if resized || stops {
		edits = append(edits, client.Edit{StopVM: v.id()})
	}
	edits = append(edits, client.Edit{UpdateVM: &client.UpdateVM{VM: v.id(), VMPatch: patch}})
	if runs && (resized || was.Stopped.ValueBool()) {
		edits = append(edits, client.Edit{StartVM: v.id()})
	}
	var touched []client.GroupID
	for _, e := range memberships {
		touched = append(touched, cmp.Or(e.AddMember, e.RemoveMember).Group)
	}
	if touched != nil {
		was.Unsettled = setOf(touched) // for the state, should the change fail
	}
	return c.change(ctx, append(edits, memberships...)...)
}

func (v *vm) patch(was *vm) client.VMPatch {
	patch := client.VMPatch{SetLabels: map[string]string{}}
	if !v.Name.Equal(was.Name) {
		patch.Name = v.Name.ValueStringPointer()
	}
	if !v.CPUs.Equal(was.CPUs) {
		patch.CPUs = int(v.CPUs.ValueInt64())
	}
	if !v.MemoryMiB.Equal(was.MemoryMiB) {
		patch.MemoryMiB = int(v.MemoryMiB.ValueInt64())
	}
	for key, value := range v.Labels {
		if old, had := was.Labels[key]; !had || old != value {
			patch.SetLabels[key] = value
		}
	}
	for key := range was.Labels {
		if _, stays := v.Labels[key]; !stays {
			patch.RemoveLabels = append(patch.RemoveLabels, key)
		}
	}
	return patch
}

// regroup returns the memberships that the plan ends and begins. Any that has been revoked since stays so.
func (v *vm) regroup(ctx context.Context, c *connection, was *vm) (edits []client.Edit, _ error) {
	after, err := resolve(ctx, c, v.Groups)
	before := texts(was.GroupIDs.Elements())
	if err == nil && was.GroupIDs.IsNull() { // a state of release 0.3.0, not refreshed
		before, err = resolve(ctx, c, was.Groups)
	}
	if err != nil {
		return nil, err
	}
	v.GroupIDs = setOf(after)
	unsettled := texts(was.Unsettled.Elements())
	for _, g := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(before, unsettled)))) {
		if slices.Contains(after, g) {
			continue
		}
		if _, err := c.Group(ctx, client.GroupID(g)); err == nil {
			edits = append(edits, client.Edit{RemoveMember: &client.Member{Group: client.GroupID(g), VM: v.id()}})
		} else if !isMissing(err) {
			return nil, err
		}
	}
	for _, g := range after {
		if !slices.Contains(before, g) || slices.Contains(unsettled, g) {
			edits = append(edits, client.Edit{AddMember: &client.Member{Group: client.GroupID(g), VM: v.id()}})
		}
	}
	return edits, nil
}

func (v *vm) delete(ctx context.Context, c *connection) error {
	target := v.id()
	if v.isUnanswered() {
		result, made, err := c.recall(ctx, v.ID.ValueString(), v.creation())
		if !made {
			return err
		}
		target = result.VM
	}
	return c.change(ctx, client.Edit{DeleteVM: target})
}
