package main

import (
	"cmp"
	"context"

	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
)

// This file has the create and the destroy, which must recall an unanswered create.

// creation returns the edits that make the VM once any old one has made way, and the index of the edit that makes it.
func (v *vm) creation(old outgoing) (edits []client.Edit, index int) {
	if old.ID != "" {
		edits = append(edits, old.makeWay())
	}
	index = len(edits)
	edits = append(edits, client.Edit{CreateVM: v.spec()})
	if v.Stopped.ValueBool() {
		edits = append(edits, client.Edit{StopVM: client.VMID(v.Name.ValueString())})
	}
	return edits, index
}

func (v *vm) create(ctx context.Context, c *call) error {
	pins := v.GroupIDs
	v.GroupIDs, v.Address, v.State = types.SetNull(types.StringType), types.StringNull(), types.StringNull()
	if v.DiskMiB.IsUnknown() {
		v.DiskMiB = types.Int64Null()
	}
	retired, err := retiredVMs(ctx, c.connection)
	if err != nil {
		return err
	}
	old := c.retirements.predecessor(retired, v.Name.ValueString())
	if old.ID != "" && !c.retirements.has(old.ID) {
		return v.keepPredecessor(old.ID, errRetiredEarlier)
	}
	err = freeName(ctx, c, retired, v.Name.ValueString(), old.ID)
	if err == nil {
		err = v.createInPlaceOf(ctx, c, outgoingOf(old), pins)
	}
	switch {
	case old.ID != "" && v.ID.IsUnknown():
		return v.keepPredecessor(old.ID, err)
	case outgoingOf(old).HasDisk:
		return v.succeed(ctx, c, old, err)
	}
	return err
}

func (v *vm) createInPlaceOf(ctx context.Context, c *call, old outgoing, pins types.Set) error {
	if err := cmp.Or(checkSeed(v.seed()), checkMayJoin(ctx, c.connection, v.groups()...)); err != nil {
		return err
	}
	groups, err := resolve(ctx, c.connection, v.groups())
	if err != nil {
		return err
	}
	if err := checkPins(pins, groups); err != nil {
		return err
	}
	edits, index := v.creation(old)
	change, standIn, err := c.commitCreation(ctx, edits)
	if standIn != "" {
		v.ID = types.StringValue(standIn + old.mark())
	}
	if err != nil {
		return err
	}
	made := change.Results[index]
	v.ID, v.Address, v.GroupIDs = types.StringValue(string(made.VM)), types.StringValue(made.Address), setOf(groups)
	if _, err = c.cluster.Wait(ctx, change); err != nil {
		return err
	}
	if held := v.observe(ctx, c); held != nil && v.DiskMiB.IsNull() {
		v.DiskMiB = diskSize(held)
	}
	return nil
}

// observe notes the VM's state after a change that has succeeded. A failure must not taint the VM, so it gives nil, and the next refresh mends that.
func (v *vm) observe(ctx context.Context, c *call) *client.VM {
	v.State = types.StringNull()
	held, err := c.VM(ctx, v.id())
	if err != nil {
		return nil
	}
	v.State = types.StringValue(string(held.State))
	return held
}

func diskSize(v *client.VM) types.Int64 {
	if v.DiskMiB == 0 {
		return types.Int64Null()
	}
	return types.Int64Value(int64(v.DiskMiB))
}

// delete needs no care for a VM that create_before_destroy has deposed. Terraform destroys that only after a create has succeeded, and so has made a disk.
func (v *vm) delete(ctx context.Context, c *call) error {
	target, err := v.settledID(ctx, c)
	switch {
	case err != nil || target == "":
		return err
	case c.successor != nil:
		return retire(ctx, c, target)
	}
	return c.change(ctx, client.Edit{DeleteVM: target})
}

// settledID returns the VM that the resource stands for, if any, once no create of it can still take effect.
func (v *vm) settledID(ctx context.Context, c *call) (client.VMID, error) {
	if !v.isUnanswered() {
		return v.id(), nil
	}
	standIn, old := cutMark(v.ID.ValueString())
	if old.ID != "" { // A replacement that never arrived must not be made now: the old VM may be in use again.
		if arrived, err := c.spend(ctx, standIn, defaultGroup); err != nil || !arrived {
			return old.ID, err
		}
	}
	edits, index := v.creation(old)
	results, made, err := c.recall(ctx, standIn, edits)
	if !made {
		return old.ID, err
	}
	return results[index].VM, nil
}
