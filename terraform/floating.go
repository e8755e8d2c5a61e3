package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/hashicorp/terraform-plugin-framework/path"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/planmodifier"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/stringplanmodifier"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

type floatingAddress struct {
	common
	Address types.String `tfsdk:"address"`
	Pool    types.String `tfsdk:"pool"`
	VM      types.String `tfsdk:"vm"`
	VMID    types.String `tfsdk:"vm_id"`
	Taken   types.String `tfsdk:"taken"`
	Mark    types.String `tfsdk:"mark"`
}

func (*floatingAddress) schema() schema.Schema {
	return schema.Schema{
		Description: "A floating address. A change of VM moves it in one step.",
		Attributes: map[string]schema.Attribute{
			"id":      constant("The address."),
			"address": constant("The address."),
			"pool": schema.StringAttribute{
				Optional: true, Computed: true, Description: "A floating pool's CIDR. Needed if there are public and private ones. Another pool means another address.",
				PlanModifiers: []planmodifier.String{stringplanmodifier.UseStateForUnknown()},
			},
			"vm":    schema.StringAttribute{Optional: true, Description: "An id or a name. Default: it is detached."},
			"vm_id": schema.StringAttribute{Computed: true, Description: "The VM that has it, or that gets it back after a restore."},
			"taken": constant("When the tenant took it."),
			"mark":  constant("What tells this holding of the address from a later one."),
		},
	}
}

// samePool ignores spelling, which must not cost a tenant its address.
func samePool(a, b string) bool {
	first, errA := ruletext.ParseCIDR(a)
	second, errB := ruletext.ParseCIDR(b)
	return errA == nil && errB == nil && first == second
}

// awaitsReturn reports whether the last refresh found it detached only for its rest after a restore.
func (f *floatingAddress) awaitsReturn() bool {
	return f.VM.ValueString() == "" && f.VMID.ValueString() != ""
}

func (f *floatingAddress) plan(ctx context.Context, p *planning, was *floatingAddress) error {
	if was != nil {
		if p.vmNames.has(was.VM.ValueString()) || was.awaitsReturn() {
			f.VMID = types.StringUnknown()
		}
		p.replaceIf(!f.Pool.Equal(was.Pool) && !samePool(f.Pool.ValueString(), was.Pool.ValueString()), "pool")
		if p.replacing == nil {
			return nil
		}
	}
	if err := f.checkNextVM(ctx, p); err != nil {
		return err
	}
	var pool types.String
	p.diagnostics.Append(p.config.GetAttribute(ctx, path.Root("pool"), &pool)...)
	if pool.IsUnknown() {
		return nil
	}
	err := p.Check(ctx, []client.Edit{{TakeAddress: &client.FloatingSpec{Pool: pool.ValueString()}}})
	switch code := client.CodeOf(err); {
	case code == client.CodeQuota && *p.quota.Floating > 0: // the apply may release one first
		return checkPoolExists(ctx, p, pool.ValueString())
	case code == client.CodeNoAddress && was != nil: // the address that it has would be given up for none
		return err
	}
	return sureRefusal(err, client.CodeNotFound, client.CodeQuota)
}

// checkNextVM keeps a replacement from releasing an address, and then failing for a VM that is neither there nor referred to as a resource.
func (f *floatingAddress) checkNextVM(ctx context.Context, p *planning) error {
	ref := f.VM.ValueString()
	if p.replaces == "" || ref == "" || p.vmNames.has(ref) {
		return nil
	}
	_, err := p.VM(ctx, client.VMID(ref))
	return err
}

func checkPoolExists(ctx context.Context, p *planning, cidr string) error {
	pools, err := client.All(p.cluster.Pools(ctx))
	if err == nil && cidr != "" && !slices.ContainsFunc(pools, func(pool client.Pool) bool { return pool.Floating && samePool(pool.CIDR, cidr) }) {
		return fmt.Errorf("there is no floating pool %s", cidr)
	}
	return err
}

func (f *floatingAddress) creation() []client.Edit {
	return []client.Edit{{TakeAddress: &client.FloatingSpec{Pool: f.Pool.ValueString(), VM: client.VMID(f.VM.ValueString())}}}
}

func (f *floatingAddress) create(ctx context.Context, c *call) error {
	change, standIn, err := c.commitCreation(ctx, f.creation())
	f.Address, f.VMID, f.Taken, f.Mark = types.StringNull(), types.StringNull(), types.StringNull(), types.StringNull()
	if f.Pool.IsUnknown() {
		f.Pool = types.StringNull()
	}
	if standIn != "" {
		f.ID = types.StringValue(standIn)
	}
	if err != nil {
		return err
	}
	f.made(change.Results[0])
	vm := f.VM
	err = f.read(ctx, c)
	f.VM = vm
	if err == nil {
		_, err = c.cluster.Wait(ctx, change)
	}
	return err
}

func (f *floatingAddress) made(result client.EditResult) {
	f.ID = types.StringValue(result.Address)
	if result.Mark != "" { // an answer that release 0.3.0 stored lacks it
		f.Taken, f.Mark = moment(result.Taken), types.StringValue(string(result.Mark))
	}
}

// find takes an address that was released, and then taken again, for missing.
func (f *floatingAddress) find(ctx context.Context, c *call) (*client.FloatingAddress, error) {
	held, err := c.FloatingAddress(ctx, f.ID.ValueString())
	if err == nil && !f.Mark.IsNull() && f.Mark.ValueString() != string(held.Mark) {
		return nil, errMissing
	}
	return held, err
}

func moment(t time.Time) types.String { return types.StringValue(t.UTC().Format(time.RFC3339Nano)) }

func (f *floatingAddress) read(ctx context.Context, c *call) error {
	held, err := f.find(ctx, c)
	if err != nil {
		return err
	}
	f.Taken, f.Mark = moment(held.Taken), types.StringValue(string(held.Mark))
	f.VMID = text(types.StringNull(), string(cmp.Or(held.VM, held.ReturnsTo)))
	f.ID, f.Address = types.StringValue(held.Address), types.StringValue(held.Address)
	if !samePool(f.Pool.ValueString(), held.Pool) {
		f.Pool = types.StringValue(held.Pool)
	}
	if !names(f.VM.ValueString(), held.VM, held.VMName) {
		f.VM = text(f.VM, string(held.VM))
	}
	return nil
}

func (f *floatingAddress) update(ctx context.Context, c *call, was *floatingAddress) error {
	held, err := was.find(ctx, c)
	if err != nil {
		return err
	}
	edit := client.Edit{DetachAddress: held.Address, IfMark: held.Mark}
	f.VMID = types.StringNull()
	if f.VM.ValueString() != "" {
		vm, err := c.VM(ctx, client.VMID(f.VM.ValueString()))
		if err != nil {
			return err
		}
		f.VMID = types.StringValue(string(vm.ID))
		edit = client.Edit{AttachAddress: &client.AttachAddress{Address: held.Address, VM: vm.ID}, IfMark: held.Mark}
	}
	if f.VMID.Equal(was.VMID) && !was.awaitsReturn() {
		return nil
	}
	if !slices.Contains([]string{"", was.VMID.ValueString(), f.VMID.ValueString()}, string(held.VM)) {
		return fmt.Errorf("%s has passed to VM %s, which the plan did not show: plan again, with a refresh", held.Address, held.VMName)
	}
	return c.change(ctx, edit)
}

func (f *floatingAddress) delete(ctx context.Context, c *call) error {
	if f.isUnanswered() {
		results, made, err := c.recall(ctx, f.ID.ValueString(), f.creation())
		if !made {
			return err
		}
		f.made(results[0])
	}
	held, err := f.find(ctx, c)
	if err != nil {
		return err
	}
	return c.change(ctx, client.Edit{DetachAddress: held.Address, IfMark: held.Mark}, client.Edit{ReleaseAddress: held.Address})
}
