package main

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/client"
)

// Under create_before_destroy, Terraform deposes the old VM, makes the new one, and then destroys the old one. It does not say which VM
// is the successor, so any newer one may be. The destroy therefore only retires the old VM, and the same apply deletes it once all of those have run.

// deposedVMs are those of one apply, which has a connection of its own.
type deposedVMs struct {
	// planned has their ids. Of all destroys, Terraform plans only theirs again during the apply.
	planned sync.Map

	mu sync.Mutex
	// retired are those that are still to be deleted.
	retired []client.VMID
}

// unknownSuccessor is the value of a deposed VM's successorLabel.
const unknownSuccessor = "(unknown)"

func (v *vm) planDelete(c *call) error {
	c.deposed.planned.Store(v.id(), true)
	return nil
}

// mayLackSuccessor reports whether the VM is deposed, and nothing proves that its successor has run.
func (v *vm) mayLackSuccessor(c *call, target client.VMID) bool {
	_, deposed := c.deposed.planned.Load(v.id())
	return deposed && !c.replacements.successorRuns(target)
}

func (d *deposedVMs) destroy(ctx context.Context, c *call, target client.VMID) error {
	old, err := c.VM(ctx, target)
	if err != nil {
		return err
	}
	if !outgoingOf(old).HasDisk {
		defer d.sweep(ctx, c)
		return c.change(ctx, client.Edit{DeleteVM: old.ID})
	}
	if _, err := c.submit(ctx, append(retirement(c, old.ID, unknownSuccessor), outgoingOf(old).makeWay())...); err != nil {
		return err
	}
	d.mu.Lock()
	d.retired = append(d.retired, old.ID)
	d.mu.Unlock()
	if unproved := d.sweep(ctx, c)[old.ID]; unproved != nil {
		c.warn("A VM is kept until its replacement has run", "Terraform does not say which VM replaces %s, and it may be %s. Unless this apply sees that run or deletes it, "+
			"the old VM stays as %s, stopped and with its disk. Once you have no use for that, delete it with: palisade vm delete %s", old.Name, some(unproved), *retiredName(old.ID), old.ID)
	}
	return c.awaitEnforced(ctx)
}

// sweep deletes the retired VMs whose successor has certainly run. For the others, it returns the names of the VMs that leave a doubt.
// It follows each step that may end a doubt, and must not fail that step.
func (d *deposedVMs) sweep(ctx context.Context, c *call) map[client.VMID][]string {
	// It looks again after each deletion, since another sweep may have taken that VM for a doubt meanwhile.
	for {
		d.mu.Lock()
		unproved, due, err := d.takeDue(ctx, c)
		d.mu.Unlock()
		if err != nil {
			c.warn("A replaced VM may be left", "%v\n\nThe next run names any that is.", err)
		}
		if len(due) == 0 {
			return unproved
		}
		for _, old := range due {
			deleteReplaced(ctx, c, old)
		}
	}
}

func (d *deposedVMs) takeDue(ctx context.Context, c *call) (unproved map[client.VMID][]string, due []client.VMID, _ error) {
	if len(d.retired) == 0 {
		return nil, nil, nil
	}
	var retired, doubtful []client.VM
	for v, err := range c.VMs(ctx, client.VMFilter{}) {
		switch {
		case err != nil:
			return nil, nil, err
		case slices.Contains(d.retired, v.ID) && v.Stopped: // A VM that someone has started again is in use.
			retired = append(retired, v)
		case v.NotYetRun, v.State == client.VMStarting, v.State == client.VMFailed: // A VM counts as having run just before its guest is started.
			doubtful = append(doubtful, v)
		}
	}
	unproved = map[client.VMID][]string{}
	for _, old := range retired {
		for _, other := range doubtful {
			if !other.Created.Before(old.Created) {
				unproved[old.ID] = append(unproved[old.ID], other.Name)
			}
		}
		if unproved[old.ID] == nil {
			due = append(due, old.ID)
		}
	}
	d.retired = slices.Collect(maps.Keys(unproved))
	return unproved, due, nil
}
