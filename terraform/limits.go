package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"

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

func (l *vmLimits) limits() []*types.Int64 {
	return []*types.Int64{&l.Bandwidth, &l.DiskIOPS, &l.DiskMiB}
}

// plan replaces the resource if it is for another VM, so that no write spans two.
func (l *vmLimits) plan(ctx context.Context, p *planning, was *vmLimits) error {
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
	return nil
}

func (l *vmLimits) create(ctx context.Context, c *call) error {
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
	return c.limitsGiven.forget(held.ID)
}

func (l *vmLimits) update(ctx context.Context, c *call, was *vmLimits) error {
	c.limitsGiven.Lock()
	defer c.limitsGiven.Unlock()
	held, err := c.VM(ctx, client.VMID(cmp.Or(l.ID.ValueString(), l.VM.ValueString())))
	if err != nil {
		return err
	}
	if !names(l.VM.ValueString(), held.ID, held.Name) {
		return fmt.Errorf("the VM that was called %s is now called %s, which the plan did not show: plan again, with a refresh", l.VM.ValueString(), held.Name)
	}
	l.ID = types.StringValue(string(held.ID))
	if err := l.change(ctx, c, l.patch(was)); err != nil {
		return err
	}
	return c.limitsGiven.note(held.ID, l)
}

func (l *vmLimits) change(ctx context.Context, c *call, patch client.LimitsPatch) error {
	if patch == (client.LimitsPatch{}) {
		return nil
	}
	return c.change(ctx, client.Edit{LimitVM: &client.LimitVM{VM: client.VMID(l.ID.ValueString()), LimitsPatch: patch}})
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

// delete gives the VM the defaults again. It spares the limits that its successor has given the VM already, as under create_before_destroy.
func (l *vmLimits) delete(ctx context.Context, c *call) error {
	c.limitsGiven.Lock()
	defer c.limitsGiven.Unlock()
	ending := *l
	for i, limit := range ending.limits() {
		if c.limitsGiven.has(client.VMID(l.ID.ValueString()), i) {
			*limit = types.Int64Null()
		}
	}
	return l.change(ctx, c, new(vmLimits).patch(&ending))
}

// limitsGiven has an empty file for each limit that this run has given a VM, by its index in vmLimits.limits.
// The lock keeps one resource from giving a limit while another resets it.
type limitsGiven struct {
	runFolder
	sync.Mutex
}

func (g *limitsGiven) fileOf(target client.VMID, limit int) string {
	return g.file(string(target)) + strconv.Itoa(limit)
}

func (g *limitsGiven) note(target client.VMID, l *vmLimits) (err error) {
	for i, limit := range l.limits() {
		if !limit.IsNull() {
			err = errors.Join(err, g.write(g.fileOf(target, i), nil))
		}
	}
	return err
}

func (g *limitsGiven) has(target client.VMID, limit int) bool {
	_, err := os.Stat(g.fileOf(target, limit))
	return err == nil
}

// forget takes back what an earlier apply of the same run has noted, as under `tofu test`.
func (g *limitsGiven) forget(target client.VMID) error {
	files, err := g.filesWithPrefix(g.file(string(target)))
	for _, file := range files {
		err = errors.Join(err, os.RemoveAll(file))
	}
	return err
}
