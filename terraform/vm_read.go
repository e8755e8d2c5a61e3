package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
)

func (v *vm) read(ctx context.Context, c *call) error {
	var held *client.VM
	err := await(ctx, "the VM has been told to stop, and may still run", func() (_ bool, err error) {
		held, err = c.VM(ctx, v.id())
		return err == nil && held.State != client.VMStopping && held.LastReport != client.VMStopping, err
	})
	if err != nil {
		return err
	}
	v.ID, v.Address, v.Name = types.StringValue(string(held.ID)), types.StringValue(held.Address), text(v.Name, held.Name)
	v.CPUs, v.MemoryMiB, v.DiskMiB = types.Int64Value(int64(held.CPUs)), types.Int64Value(int64(held.MemoryMiB)), diskSize(held)
	held.Stopped = held.Stopped && !held.Suspended // It is still meant to run, and will when its tenant is resumed.
	v.Stopped, v.State = types.BoolValue(held.Stopped), types.StringValue(string(held.State))
	v.ResizePending, v.DiskLost = trueOrNull(held.ResizePending), trueOrNull(held.DiskLost)
	warnOfState(c, held)
	v.readSafeguards(c, held)
	v.Image, v.Zone = foldedText(v.Image, string(held.Image)), foldedText(v.Zone, held.Zone)
	v.Snapshot = foldedText(v.Snapshot, string(held.FromSnapshot))
	if !held.ZoneRequired {
		v.Zone = types.StringNull()
	}
	if v.spread() != (client.Spread{Group: held.SpreadGroup, Over: held.SpreadOver}) {
		v.SpreadGroup, v.SpreadOver = foldedText(v.SpreadGroup, held.SpreadGroup), types.StringNull()
		if held.SpreadOver == client.OverZones {
			v.SpreadOver = types.StringValue(string(held.SpreadOver))
		}
	}
	if !maps.Equal(v.labels(), held.Labels) {
		v.Labels = types.MapNull(types.StringType)
		if len(held.Labels) > 0 {
			v.Labels = mapOf(held.Labels)
		}
	}
	v.Unsettled = types.SetNull(types.StringType)
	return cmp.Or(v.readGroups(ctx, c, held), v.forgetWrongSeed(ctx, c))
}

// readGroups leaves out the memberships that are a policy's, unless the VM lists them too.
func (v *vm) readGroups(ctx context.Context, c *call, held *client.VM) error {
	var refs, ids []client.GroupID
	for i, g := range held.Groups {
		same := slices.DeleteFunc(v.groups(), func(ref client.GroupID) bool { return !names(string(ref), g, held.GroupNames[i]) })
		if len(same) == 0 {
			isPolicys, known := c.policyMembers.Load(g)
			if !known {
				group, err := c.Group(ctx, g)
				if err != nil && !isMissing(err) {
					return err
				}
				isPolicys = err == nil && policyHasMembers(group)
				c.policyMembers.Store(g, isPolicys)
			}
			if isPolicys == true {
				continue
			}
			same = append(same, client.GroupID(groupReference(g, held.GroupNames[i])))
		}
		refs, ids = append(refs, same...), append(ids, g)
	}
	v.Groups, v.GroupIDs = setOf(refs), setOf(ids)
	return nil
}

// ignoresStop reports whether the last refresh saw a guest run that had been told to stop.
func (v *vm) ignoresStop() bool {
	return v.Stopped.ValueBool() && v.State.ValueString() == string(client.VMRunning)
}

// warnOfState speaks up if what is seen is not what is wanted, since no plan would show that.
func warnOfState(c *call, v *client.VM) {
	wanted := client.VMRunning
	if v.Stopped {
		wanted = client.VMStopped
	}
	switch {
	case v.DiskLost:
		c.warn("A VM's data is gone", "VM %s: %s\n\nNo update mends that, and one that is to start it fails. Give it a disk again, or have Terraform make a new VM, with -replace. "+
			"Until then, stopped = true lets the rest of an apply go on.", v.Name, v.Reason)
	case v.State != wanted:
		c.warn("A VM is not "+string(wanted), "%s", strings.TrimSuffix(fmt.Sprintf("The state of VM %s is %s: %s", v.Name, v.State, v.Reason), ": "))
	case wanted == client.VMRunning && v.Reason != "":
		c.warn("A running VM has a problem", "VM %s: %s", v.Name, v.Reason)
	}
	if len(v.Quarantines) > 0 && !v.Suspended {
		c.warn("A VM is in quarantine", "VM %s is in quarantine, which overrides its rules. To see why, run: palisade vm show %s", v.Name, v.ID)
	}
}

// forgetWrongSeed takes from the state any keys or user data that the VM does not have, so that the plan shows the difference.
func (v *vm) forgetWrongSeed(ctx context.Context, c *call) error {
	if v.SSHKeys.IsNull() && v.UserData.IsNull() {
		return nil
	}
	sameKeys, sameData, err := compareSeed(ctx, c, v.id(), v.seed())
	if err != nil {
		return err
	}
	if !sameKeys {
		v.SSHKeys = types.ListNull(types.StringType)
	}
	if !sameData {
		v.UserData = types.StringNull()
	}
	return nil
}

func compareSeed(ctx context.Context, c *call, target client.VMID, seed client.Seed) (sameKeys, sameData bool, _ error) {
	held, err := c.SeedDigests(ctx, target)
	if err != nil {
		return false, false, err
	}
	given, err := c.Digest(ctx, seed)
	if err != nil {
		return false, false, err
	}
	return held.SSHKeys == given.SSHKeys, held.UserData == given.UserData, nil
}
