package main

import (
	"context"
	"errors"
	"slices"

	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
)

// vmLimits is apart from vm, since the limits are the operator's and the VM may be in a tenant's own configuration.
type vmLimits struct {
	common
	VM        types.String `tfsdk:"vm"`
	Bandwidth types.Int64  `tfsdk:"bandwidth_mbit"`
	DiskIOPS  types.Int64  `tfsdk:"disk_iops"`
	DiskMiB   types.Int64  `tfsdk:"disk_mib_per_second"`
}

func (*vmLimits) schema() schema.Schema {
	limit := schema.Int64Attribute{Optional: true, Description: "Once it is removed, the VM has the cluster's default."}
	return schema.Schema{
		Description: "A VM's own limits. It needs an operator's token.",
		Attributes: map[string]schema.Attribute{
			"id": constant("The VM's."),
			"vm": schema.StringAttribute{Required: true, Description: "An id or a name."},

			"bandwidth_mbit": limit, "disk_iops": limit, "disk_mib_per_second": limit,
		},
	}
}

func (l *vmLimits) plan(_ context.Context, p *planning, was *vmLimits) error {
	given := slices.DeleteFunc([]types.Int64{l.Bandwidth, l.DiskIOPS, l.DiskMiB}, types.Int64.IsNull)
	switch {
	case len(given) == 0 || slices.ContainsFunc(given, func(n types.Int64) bool { return !n.IsUnknown() && n.ValueInt64() < 1 }):
		return errors.New("give one or more of bandwidth_mbit, disk_iops and disk_mib_per_second, each at least 1")
	case p.changes && p.token.Role != client.RoleOperator:
		return errors.New("only an operator can change a VM's limits")
	}
	p.replaceIf(was != nil && !l.VM.Equal(was.VM), "vm")
	return nil
}

func (l *vmLimits) create(ctx context.Context, c *call) error {
	held, err := c.VM(ctx, client.VMID(l.VM.ValueString()))
	if err != nil {
		return err
	}
	l.ID = types.StringValue(string(held.ID))
	return l.update(ctx, c, new(vmLimits))
}

// read watches only the limits that are given or, after an import, all of them.
func (l *vmLimits) read(ctx context.Context, c *call) error {
	held, err := c.VM(ctx, client.VMID(l.ID.ValueString()))
	if err != nil {
		return err
	}
	imported := l.VM.IsNull()
	if imported {
		l.VM = l.ID
	}
	l.ID = types.StringValue(string(held.ID))
	for limit, n := range map[*types.Int64]int{&l.Bandwidth: held.Limits.BandwidthMbit, &l.DiskIOPS: held.Limits.DiskIOPS, &l.DiskMiB: held.Limits.DiskMiBPerSecond} {
		if imported || !limit.IsNull() {
			*limit = types.Int64Value(int64(n))
		}
	}
	return nil
}

func (l *vmLimits) update(ctx context.Context, c *call, was *vmLimits) error {
	changed := func(now, was types.Int64) *int {
		if now.Equal(was) {
			return nil
		}
		return new(int(now.ValueInt64()))
	}
	patch := client.LimitsPatch{BandwidthMbit: changed(l.Bandwidth, was.Bandwidth), DiskIOPS: changed(l.DiskIOPS, was.DiskIOPS), DiskMiBPerSecond: changed(l.DiskMiB, was.DiskMiB)}
	if patch == (client.LimitsPatch{}) {
		return nil
	}
	return c.change(ctx, client.Edit{LimitVM: &client.LimitVM{VM: client.VMID(l.ID.ValueString()), LimitsPatch: patch}})
}

func (l *vmLimits) delete(ctx context.Context, c *call) error {
	return (&vmLimits{common: l.common}).update(ctx, c, l)
}
