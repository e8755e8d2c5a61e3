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

func (l *vmLimits) plan(_ context.Context, p *planning, was *vmLimits) error {
	given := slices.DeleteFunc(l.limits(), (*types.Int64).IsNull)
	switch {
	case len(given) == 0 || slices.ContainsFunc(given, func(n *types.Int64) bool { return !n.IsUnknown() && n.ValueInt64() < 1 }):
		return errors.New("give one or more of bandwidth_mbit, disk_iops and disk_mib_per_second, each at least 1")
	case p.changes && p.token.Role != client.RoleOperator:
		return errors.New("only an operator can change a VM's limits")
	}
	if was != nil && (!l.VM.Equal(was.VM) || p.vmNames.has(was.VM.ValueString())) {
		l.ID = types.StringUnknown()
	}
	return nil
}

func (l *vmLimits) create(ctx context.Context, c *call) error {
	return l.update(ctx, c, new(vmLimits))
}

// read watches only the limits that are given or, after an import, all of them.
func (l *vmLimits) read(ctx context.Context, c *call) error {
	held, err := c.VM(ctx, client.VMID(l.ID.ValueString()))
	if err != nil {
		return err
	}
	imported := l.VM.IsNull()
	if !names(l.VM.ValueString(), held.ID, held.Name) { // If the name has passed on, the plan then shows that the limits follow it.
		l.VM = l.ID
	}
	l.ID = types.StringValue(string(held.ID))
	for limit, n := range map[*types.Int64]int{&l.Bandwidth: held.Limits.BandwidthMbit, &l.DiskIOPS: held.Limits.DiskIOPS, &l.DiskMiB: held.Limits.DiskMiBPerSecond} {
		if sent := -limit.ValueInt64(); sent > 0 && sent != int64(n) {
			*limit = types.Int64Null()
		} else if imported || !limit.IsNull() {
			*limit = types.Int64Value(int64(n))
		}
	}
	return c.limitsGiven.forget(held.ID)
}

// update gives the limits to the VM that vm now means, and takes them from any other that had them.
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
	var edits []client.Edit
	if l.ID = types.StringValue(string(held.ID)); !was.ID.IsNull() && !l.ID.Equal(was.ID) {
		if edits, err = was.reset(ctx, c); err != nil && !isMissing(err) {
			return err
		}
		was = new(vmLimits)
	}
	if patch := l.patch(was); patch != (client.LimitsPatch{}) {
		edits = append(edits, client.Edit{LimitVM: &client.LimitVM{VM: held.ID, LimitsPatch: patch}})
	}
	if edits != nil {
		change, err := c.submit(ctx, edits...)
		if _, mayBeMade := errors.AsType[unansweredError](err); err == nil || mayBeMade {
			was.watch(l)
		}
		if err == nil {
			_, err = c.cluster.Wait(ctx, change)
		}
		if err != nil {
			return err
		}
	}
	return c.limitsGiven.note(held.ID, l)
}

// watch has the next read look at the limits that an update adds, in case that fails. That read keeps those which the VM has as they were sent.
// Until then they are negative. No configuration has such a number, so a plan with no refresh shows them too.
func (l *vmLimits) watch(next *vmLimits) {
	for i, limit := range l.limits() {
		if limit.IsNull() && !next.limits()[i].IsNull() {
			*limit = types.Int64Value(-next.limits()[i].ValueInt64())
		}
	}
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

// reset returns any edit that gives the VM the defaults again. It spares the limits that another resource has given it in this run.
func (l *vmLimits) reset(ctx context.Context, c *call) ([]client.Edit, error) {
	held, err := c.VM(ctx, client.VMID(l.ID.ValueString()))
	if err != nil {
		return nil, err
	}
	ending := *l
	for i, limit := range ending.limits() {
		if c.limitsGiven.has(held.ID, i) {
			*limit = types.Int64Null()
		}
	}
	if patch := new(vmLimits).patch(&ending); patch != (client.LimitsPatch{}) {
		return []client.Edit{{LimitVM: &client.LimitVM{VM: held.ID, LimitsPatch: patch}}}, nil
	}
	return nil, nil
}

func (l *vmLimits) delete(ctx context.Context, c *call) error {
	c.limitsGiven.Lock()
	defer c.limitsGiven.Unlock()
	edits, err := l.reset(ctx, c)
	if edits == nil {
		return err
	}
	return c.change(ctx, edits...)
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
