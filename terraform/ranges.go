package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// ownRange is one of the tenant's ranges. Its id is its network.
type ownRange struct {
	common
	CIDR types.String `tfsdk:"cidr"`
}

func (*ownRange) schema() schema.Schema {
	return schema.Schema{
		Description: "A private network for the tenant's own VMs. A VM gets its address from a range only if that is made first, so have the VM depend on it.",
		Attributes: map[string]schema.Attribute{
			"id":   schema.StringAttribute{Computed: true, Description: "Its network, as the cluster spells it."},
			"cidr": schema.StringAttribute{Required: true, Description: "Such as 10.0.0.0/16. A new one takes the old one's place in one change, and must hold its VMs."},
		},
	}
}

// networkOf is zero for a text that is no network.
func networkOf(cidr types.String) policy.Prefix {
	if network, bad := ruletext.ParseCIDR(cidr.ValueString()); bad == nil {
		return network
	}
	return policy.Prefix{}
}

func spelled(cidr types.String) string { return networkOf(cidr).String() }

// edits take the tenant from the range that it was, if any, to this one.
func (r *ownRange) edits(was *ownRange) []client.Edit {
	add := client.Edit{AddRange: r.CIDR.ValueString()}
	if was == nil {
		return []client.Edit{add}
	}
	return []client.Edit{{RemoveRange: was.ID.ValueString()}, add}
}

func (r *ownRange) plan(ctx context.Context, p *planning, was *ownRange) error {
	if !p.changes || r.CIDR.IsUnknown() {
		return nil
	}
	if _, bad := ruletext.ParseCIDR(r.CIDR.ValueString()); bad != nil {
		return errors.New(bad.Message)
	}
	return sureRefusal(p.Check(ctx, r.edits(was)), client.CodeForbidden)
}

func (r *ownRange) create(ctx context.Context, c *call) error { return r.update(ctx, c, nil) }

// update refuses a range that the tenant has already. That may be another resource's, whose destroy would take it from this one too.
func (r *ownRange) update(ctx context.Context, c *call, was *ownRange) error {
	tenant, err := c.Get(ctx)
	if err != nil {
		return err
	}
	if cidr := spelled(r.CIDR); slices.Contains(tenant.Ranges, cidr) && (was == nil || was.ID.ValueString() != cidr) {
		return fmt.Errorf("the tenant has the range %s already\n\nIf that is this resource's range, import it by its network, or rename its resource with a moved block", cidr)
	}
	err = c.change(ctx, r.edits(was)...)
	if mayBeMade(err) {
		r.ID = types.StringValue(spelled(r.CIDR))
		if err != nil && was != nil {
			c.diagnostics.Append(c.private.SetKey(ctx, nextNetworkKey, []byte(strconv.Quote(spelled(r.CIDR))))...)
		}
	}
	return err
}

// nextNetworkKey holds, in the private state, the network that a failed update may have given the range.
const nextNetworkKey = "next_network"

func (r *ownRange) settleID(ctx context.Context, c *call) error {
	next := privateText(ctx, c.private, nextNetworkKey, c.diagnostics)
	if next == "" {
		return nil
	}
	tenant, err := c.Get(ctx)
	if err != nil {
		return err
	}
	if !slices.Contains(tenant.Ranges, r.ID.ValueString()) {
		r.ID, r.CIDR = types.StringValue(next), types.StringValue(next)
	}
	c.diagnostics.Append(c.private.SetKey(ctx, nextNetworkKey, nil)...)
	return nil
}

func (r *ownRange) read(ctx context.Context, c *call) error {
	tenant, err := c.Get(ctx)
	if err != nil {
		return err
	}
	if !slices.Contains(tenant.Ranges, spelled(r.ID)) {
		return errMissing
	}
	if r.ID = types.StringValue(spelled(r.ID)); spelled(r.CIDR) != r.ID.ValueString() {
		r.CIDR = r.ID
	}
	return nil
}

func (r *ownRange) delete(ctx context.Context, c *call) error {
	err := c.change(ctx, client.Edit{RemoveRange: r.ID.ValueString()})
	if client.CodeOf(err) == client.CodeInUse {
		return fmt.Errorf("%w\n\nIf this plan destroys that VM too, have the VM depend on the range, and apply again", err)
	}
	return err
}

// planAddress replaces the VM only if it lacks the address that it now asks for.
func (v *vm) planAddress(p *planning, was *vm) {
	p.replaceIf(!v.FixedAddress.IsNull() && (v.FixedAddress.IsUnknown() || spelled(v.FixedAddress) != spelled(was.Address)), "fixed_address")
}
