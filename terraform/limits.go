package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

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
	// KeeperID is null in the state of an earlier release.
	KeeperID  types.String `tfsdk:"keeper_id"`
	TakenOver types.Bool   `tfsdk:"taken_over"`
}

func (*vmLimits) schema() schema.Schema {
	limit := schema.Int64Attribute{Optional: true, Description: "Once it is removed, the VM has the cluster's default."}
	return schema.Schema{
		Description: "A VM's own limits. It needs an operator's token.",
		Attributes: map[string]schema.Attribute{
			"id": constant("The VM's."),
			"vm": schema.StringAttribute{Required: true, Description: "An id or a name."},

			"bandwidth_mbit": limit, "disk_iops": limit, "disk_mib_per_second": limit,

			"keeper_id":  schema.StringAttribute{Computed: true, Description: "A word that it leaves with the VM's limits, and that tells them from another resource's."},
			"taken_over": schema.BoolAttribute{Computed: true, Description: "Set while another resource has last written the VM's limits. An update takes them back."},
		},
	}
}

func (l *vmLimits) limits() []*types.Int64 {
	return []*types.Int64{&l.Bandwidth, &l.DiskIOPS, &l.DiskMiB}
}

// plan replaces the resource if it is for another VM, so that no write spans two.
func (l *vmLimits) plan(ctx context.Context, p *planning, was *vmLimits) error {
	l.TakenOver = types.BoolNull()
	given := slices.DeleteFunc(l.limits(), (*types.Int64).IsNull)
	switch {
	case len(given) == 0 || slices.ContainsFunc(given, func(n *types.Int64) bool { return !n.IsUnknown() && n.ValueInt64() < 1 }):
		return errors.New("give one or more of bandwidth_mbit, disk_iops and disk_mib_per_second, each at least 1")
	case p.changes && p.token.Role != client.RoleOperator:
		return errors.New("only an operator can change a VM's limits")
	case was == nil:
		return nil
	}
	moves := l.VM.IsUnknown() || p.vmNames.has(l.VM.ValueString())
	if !moves && !l.VM.Equal(was.VM) {
		held, err := p.VM(ctx, client.VMID(l.VM.ValueString()))
		if err != nil {
			return err
		}
		moves = string(held.ID) != was.ID.ValueString()
	}
	if p.replaceIf(moves, "id"); moves {
		l.ID = types.StringUnknown()
	}
	l.KeeperID = was.KeeperID
	return nil
}

func (l *vmLimits) create(ctx context.Context, c *call) error {
	l.KeeperID = types.StringValue(drawnWord())
	err := l.update(ctx, c, new(vmLimits))
	if !mayBeMade(err) {
		l.ID = types.StringUnknown()
	}
	return err
}

// read shows each limit that is given, or that is not the default. So it finds whatever an update has done. Only an operator is told the defaults.
func (l *vmLimits) read(ctx context.Context, c *call) error {
	held, err := c.VM(ctx, client.VMID(l.ID.ValueString()))
	if err != nil {
		return err
	}
	defaults := &held.Limits
	if c.token.Role == client.RoleOperator {
		if defaults, err = c.cluster.DefaultLimits(ctx); err != nil {
			return err
		}
	}
	if imported := l.VM.IsNull(); imported {
		keeper, _ := cutLimitsMark(held)
		l.KeeperID = types.StringValue(cmp.Or(keeper, drawnWord()))
	}
	l.TakenOver = trueOrNull(l.isTakenOver(held))
	if !names(l.VM.ValueString(), held.ID, held.Name) { // If the name has passed on, the plan then shows that the limits follow it.
		l.VM = l.ID
	}
	l.ID = types.StringValue(string(held.ID))
	numbers := func(of *client.Limits) []int { return []int{of.BandwidthMbit, of.DiskIOPS, of.DiskMiBPerSecond} }
	for i, limit := range l.limits() {
		if n := numbers(&held.Limits)[i]; n != numbers(defaults)[i] || !limit.IsNull() {
			*limit = types.Int64Value(int64(n))
		}
	}
	return nil
}

func (l *vmLimits) update(ctx context.Context, c *call, was *vmLimits) error {
	held, err := c.VM(ctx, client.VMID(cmp.Or(l.ID.ValueString(), l.VM.ValueString())))
	if err != nil {
		return err
	}
	if !names(l.VM.ValueString(), held.ID, held.Name) {
		return fmt.Errorf("the VM that was called %s is now called %s, which the plan did not show: plan again, with a refresh", l.VM.ValueString(), held.Name)
	}
	l.ID = types.StringValue(string(held.ID))
	patch := l.patch(was)
	if was.TakenOver.ValueBool() { // Its limits may be as wanted, and it must still leave its mark.
		patch = l.patch(&vmLimits{Bandwidth: unlike(was.Bandwidth), DiskIOPS: unlike(was.DiskIOPS), DiskMiB: unlike(was.DiskMiB)})
	}
	if patch == (client.LimitsPatch{}) {
		return nil
	}
	return c.change(ctx, client.Edit{LimitVM: &client.LimitVM{VM: held.ID, LimitsPatch: patch, Mark: new(l.mark())}})
}

// unlike stands in for a limit, so that a patch has it even if it stays the same.
func unlike(limit types.Int64) types.Int64 {
	if limit.IsNull() {
		return limit
	}
	return types.Int64Unknown()
}

func (l *vmLimits) patch(was *vmLimits) client.LimitsPatch {
	changed := func(now, was types.Int64) *int {
		if now.Equal(was) {
			return nil
		}
		return new(int(now.ValueInt64()))
	}
	return client.LimitsPatch{BandwidthMbit: changed(l.Bandwidth, was.Bandwidth), DiskIOPS: changed(l.DiskIOPS, was.DiskIOPS), DiskMiBPerSecond: changed(l.DiskMiB, was.DiskMiB)}
}

// delete gives the VM the defaults again. It spares the limits that another resource has given the VM since, as a successor does under create_before_destroy.
func (l *vmLimits) delete(ctx context.Context, c *call) error {
	for {
		held, err := c.VM(ctx, client.VMID(l.ID.ValueString()))
		if err != nil {
			return err
		}
		ending, edit := *l, client.LimitVM{VM: held.ID, IfMatch: held.ETag, Mark: new("")}
		if _, given := cutLimitsMark(held); l.isTakenOver(held) {
			edit.Mark = nil
			for i, limit := range ending.limits() {
				if slices.Contains(given, limitNames[i]) {
					*limit = types.Int64Null()
				}
			}
		}
		if edit.LimitsPatch = new(vmLimits).patch(&ending); edit.LimitsPatch == (client.LimitsPatch{}) {
			return nil
		}
		if err := c.change(ctx, client.Edit{LimitVM: &edit}); client.CodeOf(err) != client.CodeStale {
			return err
		}
	}
}

// limitNames are in the order of vmLimits.limits.
var limitNames = []string{"bandwidth_mbit", "disk_iops", "disk_mib_per_second"}

// keeperPrefix and the resource's own word begin its mark.
const keeperPrefix = "terraform-"

// mark records in the cluster which resource has last written a VM's limits, and which of them it gives.
func (l *vmLimits) mark() string {
	words := []string{keeperPrefix + l.KeeperID.ValueString()}
	for i, limit := range l.limits() {
		if !limit.IsNull() {
			words = append(words, limitNames[i])
		}
	}
	return strings.Join(words, " ")
}

// cutLimitsMark finds no limits in a mark that no resource has left.
func cutLimitsMark(held *client.VM) (keeper string, given []string) {
	mark, isResources := strings.CutPrefix(held.LimitsMark, keeperPrefix)
	if !isResources {
		return "", nil
	}
	words := strings.Split(mark, " ")
	return words[0], words[1:]
}

func (l *vmLimits) isTakenOver(held *client.VM) bool {
	keeper, given := cutLimitsMark(held)
	return given != nil && keeper != l.KeeperID.ValueString()
}
