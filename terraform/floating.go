package main

import (
	"context"

	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/planmodifier"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/stringplanmodifier"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

type floatingAddress struct {
	ID      types.String `tfsdk:"id"`
	Address types.String `tfsdk:"address"`
	Pool    types.String `tfsdk:"pool"`
	VM      types.String `tfsdk:"vm"`
}

func (*floatingAddress) schema() schema.Schema {
	const replaces = "Another pool means another address."
	return schema.Schema{
		Description: "A floating address. A change of VM moves it in one step.",
		Attributes: map[string]schema.Attribute{
			"id":      constant("The address."),
			"address": constant("The address."),
			"pool": schema.StringAttribute{
				Optional: true, Computed: true, Description: "A floating pool's CIDR. Needed if there are public and private ones.",
				PlanModifiers: []planmodifier.String{stringplanmodifier.UseStateForUnknown(), stringplanmodifier.RequiresReplaceIf(
					func(_ context.Context, in planmodifier.StringRequest, out *stringplanmodifier.RequiresReplaceIfFuncResponse) {
						out.RequiresReplace = !samePool(in.PlanValue.ValueString(), in.StateValue.ValueString())
					}, replaces, replaces)},
			},
			"vm": schema.StringAttribute{Optional: true, Description: "An id or a name. Default: it is detached."},
		},
	}
}

// samePool ignores spelling, which must not cost a tenant its address.
func samePool(a, b string) bool {
	first, errA := ruletext.ParseCIDR(a)
	second, errB := ruletext.ParseCIDR(b)
	return errA == nil && errB == nil && first == second
}

func (f *floatingAddress) create(ctx context.Context, t *client.TenantClient) (bool, error) {
	change, err := t.TakeAddress(ctx, client.FloatingSpec{Pool: f.Pool.ValueString(), VM: client.VMID(f.VM.ValueString())})
	made, ok := firstResult(change)
	f.ID, f.Address = types.StringValue(made.Address), types.StringValue(made.Address)
	if f.Pool.IsUnknown() {
		if f.Pool = types.StringNull(); err == nil {
			err = f.read(ctx, t)
		}
	}
	return ok, err
}

func (f *floatingAddress) read(ctx context.Context, t *client.TenantClient) error {
	held, err := t.FloatingAddress(ctx, f.ID.ValueString())
	if err != nil {
		return err
	}
	f.ID, f.Address = types.StringValue(held.Address), types.StringValue(held.Address)
	if !samePool(f.Pool.ValueString(), held.Pool) {
		f.Pool = types.StringValue(held.Pool)
	}
	if !names(f.VM.ValueString(), held.VM, held.VMName) {
		f.VM = text(f.VM, string(held.VM))
	}
	return nil
}

func (f *floatingAddress) update(ctx context.Context, t *client.TenantClient, _ *floatingAddress) (err error) {
	if vm := client.VMID(f.VM.ValueString()); vm != "" {
		_, err = t.AttachAddress(ctx, f.ID.ValueString(), vm)
	} else {
		_, err = t.DetachAddress(ctx, f.ID.ValueString())
	}
	return err
}

func (f *floatingAddress) delete(ctx context.Context, t *client.TenantClient) error {
	_, err := t.Change(ctx, []client.Edit{{DetachAddress: f.ID.ValueString()}, {ReleaseAddress: f.ID.ValueString()}})
	return err
}
