package main

import (
	"context"
	"errors"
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
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

type vm struct {
	ID        types.String      `tfsdk:"id"`
	Address   types.String      `tfsdk:"address"`
	Name      types.String      `tfsdk:"name"`
	Groups    []client.GroupID  `tfsdk:"groups"`
	CPUs      types.Int64       `tfsdk:"cpus"`
	MemoryMiB types.Int64       `tfsdk:"memory_mib"`
	Labels    map[string]string `tfsdk:"labels"`
	Stopped   types.Bool        `tfsdk:"stopped"`
	Image     types.String      `tfsdk:"image"`
	SSHKeys   []string          `tfsdk:"ssh_keys"`
	UserData  types.String      `tfsdk:"user_data"`
}

func (*vm) schema() schema.Schema {
	const replaces = "A change replaces the VM, and its disk."
	size := func(value int64) schema.Int64Attribute {
		return schema.Int64Attribute{Optional: true, Computed: true, Default: int64default.StaticInt64(value), Description: "A change restarts the VM."}
	}
	return schema.Schema{
		Description: "A virtual machine. An apply returns when it runs, and its first connection works.",
		Attributes: map[string]schema.Attribute{
			"id":      constant("It outlasts a change of name."),
			"address": constant("Its private address."),
			"name":    schema.StringAttribute{Required: true},
			"groups": schema.SetAttribute{
				ElementType: types.StringType, Optional: true, Computed: true, Description: "Ids or names. Default: the default group.",
				Default: setdefault.StaticValue(types.SetValueMust(types.StringType, []attr.Value{types.StringValue(defaultGroup)})),
			},
			"cpus":       size(1),
			"memory_mib": size(512),
			"labels":     schema.MapAttribute{ElementType: types.StringType, Optional: true},
			"stopped":    schema.BoolAttribute{Optional: true, Computed: true, Default: booldefault.StaticBool(false)},
			"image": schema.StringAttribute{Optional: true, Description: replaces, PlanModifiers: []planmodifier.String{
				stringplanmodifier.RequiresReplaceIf(func(_ context.Context, in planmodifier.StringRequest, out *stringplanmodifier.RequiresReplaceIfFuncResponse) {
					out.RequiresReplace = in.PlanValue.IsUnknown() || fold.Text(in.PlanValue.ValueString()) != fold.Text(in.StateValue.ValueString())
				}, replaces, replaces),
			}},
			"ssh_keys": schema.ListAttribute{ElementType: types.StringType, Optional: true, Description: replaces, PlanModifiers: []planmodifier.List{
				listplanmodifier.RequiresReplaceIf(func(ctx context.Context, in planmodifier.ListRequest, out *listplanmodifier.RequiresReplaceIfFuncResponse) {
					out.RequiresReplace, out.Diagnostics = wasKnown(ctx, in.StateValue, in.Private)
				}, replaces, replaces),
			}},
			"user_data": schema.StringAttribute{Optional: true, Sensitive: true, Description: replaces, PlanModifiers: []planmodifier.String{
				stringplanmodifier.RequiresReplaceIf(func(ctx context.Context, in planmodifier.StringRequest, out *stringplanmodifier.RequiresReplaceIfFuncResponse) {
					out.RequiresReplace, out.Diagnostics = wasKnown(ctx, in.StateValue, in.Private)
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

// size refuses a zero, which a request would leave out.
func (v *vm) size() (cpus, memoryMiB int, _ error) {
	if cpus, memoryMiB = int(v.CPUs.ValueInt64()), int(v.MemoryMiB.ValueInt64()); min(cpus, memoryMiB) < 1 {
		return 0, 0, errors.New("cpus and memory_mib must be at least 1")
	}
	return cpus, memoryMiB, nil
}

func (v *vm) create(ctx context.Context, t *client.TenantClient) (bool, error) {
	cpus, memoryMiB, err := v.size()
	if err != nil {
		return false, err
	}
	edits := []client.Edit{{CreateVM: &client.VMSpec{
		Name: v.Name.ValueString(), Groups: v.Groups, CPUs: cpus, MemoryMiB: memoryMiB, Labels: v.Labels,
		Image: client.ImageID(v.Image.ValueString()), SSHKeys: v.SSHKeys, UserData: v.UserData.ValueString(),
	}}}
	if v.Stopped.ValueBool() {
		edits = append(edits, client.Edit{StopVM: client.VMID(v.Name.ValueString())})
	}
	change, err := t.Change(ctx, edits)
	made, ok := firstResult(change)
	v.ID, v.Address = types.StringValue(string(made.VM)), types.StringValue(made.Address)
	return ok, err
}

func (v *vm) read(ctx context.Context, t *client.TenantClient) error {
	held, err := t.VM(ctx, v.id())
	if err != nil {
		return err
	}
	v.ID, v.Address, v.Name = types.StringValue(string(held.ID)), types.StringValue(held.Address), text(v.Name, held.Name)
	v.CPUs, v.MemoryMiB = types.Int64Value(int64(held.CPUs)), types.Int64Value(int64(held.MemoryMiB))
	if held.State != client.VMUnreachable || v.Stopped.IsNull() { // which says nothing of what its owner wants
		v.Stopped = types.BoolValue(held.State == client.VMStopped || held.State == client.VMStopping)
	}
	if fold.Text(v.Image.ValueString()) != fold.Text(held.Image) {
		v.Image = text(v.Image, string(held.Image))
	}
	if !maps.EqualFunc(v.Labels, held.Labels, func(written, held string) bool { return strings.TrimSpace(written) == held }) {
		v.Labels = held.Labels
	}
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

func (v *vm) update(ctx context.Context, t *client.TenantClient, was *vm) error {
	cpus, memoryMiB, err := v.size()
	if err != nil {
		return err
	}
	labels := map[string]string{}
	maps.Copy(labels, v.Labels)
	var edits []client.Edit
	resized := !v.CPUs.Equal(was.CPUs) || !v.MemoryMiB.Equal(was.MemoryMiB)
	if resized || v.Stopped.ValueBool() && !was.Stopped.ValueBool() {
		edits = append(edits, client.Edit{StopVM: v.id()})
	}
	edits = append(edits, client.Edit{UpdateVM: &client.UpdateVM{VM: v.id(), VMPatch: client.VMPatch{
		Name: v.Name.ValueStringPointer(), Labels: &labels, Groups: &v.Groups, CPUs: cpus, MemoryMiB: memoryMiB,
	}}})
	if !v.Stopped.ValueBool() && (resized || was.Stopped.ValueBool()) {
		edits = append(edits, client.Edit{StartVM: v.id()})
	}
	_, err = t.Change(ctx, edits)
	return err
}

func (v *vm) delete(ctx context.Context, t *client.TenantClient) error {
	_, err := t.DeleteVM(ctx, v.id())
	return err
}
