package main

import (
	"context"
	"fmt"

	"github.com/palisade-cloud/palisade/client"
)

// Under create_before_destroy, Terraform deposes the old VM, makes the new one, and then destroys the old one. It does not say which VM
// is the successor. But of all destroys it plans only that one again during the apply, which has a connection of its own.

func (v *vm) planDelete(c *call) error {
	c.deposed.Store(v.id(), true)
	return nil
}

// checkDeposed keeps the disk of a deposed VM for as long as any VM that may be its successor is off, and has never run.
func (v *vm) checkDeposed(ctx context.Context, c *call, target client.VMID) error {
	if _, deposed := c.deposed.Load(v.id()); !deposed || c.replacements.successorRuns(target) {
		return nil
	}
	old, err := c.VM(ctx, target)
	if err != nil || !outgoingOf(old).HasDisk {
		return err
	}
	var unproved []string
	for other, err := range c.VMs(ctx, client.VMFilter{}) {
		if err != nil {
			return err
		}
		if other.ID != old.ID && !other.Created.Before(old.Created) && other.NotYetRun && (other.Stopped || other.State == client.VMFailed) {
			unproved = append(unproved, other.Name)
		}
	}
	if unproved == nil {
		return nil
	}
	return fmt.Errorf("the disk of VM %s is deleted only once its replacement has run, and that may be %s, which never has: let that run once, or delete it, and apply again. "+
		"To give the old disk up instead, run: palisade vm delete %s", old.Name, some(unproved), old.ID)
}
