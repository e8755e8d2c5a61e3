package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/client"
)

// Under create_before_destroy, Terraform deposes the old VM, makes the new one, and then destroys the old one. It does not say which VM
// is the successor, so any newer one may be. The destroy therefore only retires the old VM, and the same apply deletes it once all of those have run.

// deposedVMs are those of one run.
type deposedVMs struct {
	// planned has their ids. Of all destroys, Terraform plans only theirs again during the apply, which has a connection of its own.
	planned sync.Map
	// refreshed has the ids of the VMs that this connection has read. An apply's reads none.
	refreshed sync.Map

	// current are the VMs that the run's plan refreshed, and did not plan to destroy outright. One of those can be deposed only for a VM in made.
	current, made vmMarks
	// retired are still to be deleted, by any alias of the provider that sees the same VMs.
	retired vmMarks
}

func deposedOf(tenant string, token *client.Token) deposedVMs {
	return deposedVMs{
		current: vmMarks{runFolderOf(tenant, "current")}, made: vmMarks{runFolderOf(tenant, "made")},
		retired: vmMarks{runFolderOf(tenant, fmt.Sprint("deposed", token.Groups))},
	}
}

func (d *deposedVMs) noteRefresh(v client.VMID) error {
	d.refreshed.Store(v, true)
	return d.current.add(v)
}

// maySucceed reports whether a VM may be the one that was made in place of old.
func (d *deposedVMs) maySucceed(other, old client.VM) bool {
	return !other.Created.Before(old.Created) && (!d.current.has(old.ID) || d.made.has(other.ID))
}

// unknownSuccessor is the value of a deposed VM's successorLabel.
const unknownSuccessor = "(unknown)"

func (v *vm) planDelete(c *call) error {
	c.deposed.planned.Store(v.id(), true)
	if _, planning := c.deposed.refreshed.Load(v.id()); planning {
		return os.RemoveAll(c.deposed.current.file(v.ID.ValueString()))
	}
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
	if err := d.retired.add(old.ID); err != nil {
		return err
	}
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
		unproved, due, err := d.takeDue(ctx, c)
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
	waiting, err := d.retired.filesWithPrefix("") // before the VMs are listed, so that the list has each one's successor
	if len(waiting) == 0 {
		return nil, nil, err
	}
	var retired, doubtful []client.VM
	for v, err := range c.VMs(ctx, client.VMFilter{}) {
		switch {
		case err != nil:
			return nil, nil, err
		case slices.Contains(waiting, d.retired.file(string(v.ID))) && v.Stopped: // A VM that someone has started again is in use.
			retired = append(retired, v)
		case v.NotYetRun, v.State == client.VMStarting, v.State == client.VMFailed: // A VM counts as having run just before its guest is started.
			doubtful = append(doubtful, v)
		}
	}
	unproved = map[client.VMID][]string{}
	for _, old := range retired {
		for _, other := range doubtful {
			if d.maySucceed(other, old) {
				unproved[old.ID] = append(unproved[old.ID], other.Name)
			}
		}
		if unproved[old.ID] == nil && d.retired.take(old.ID) {
			due = append(due, old.ID)
		}
	}
	return unproved, due, nil
}
