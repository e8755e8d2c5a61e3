package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

type snapshot struct {
	common
	Name   types.String `tfsdk:"name"`
	VM     types.String `tfsdk:"vm"`
	VMID   types.String `tfsdk:"vm_id"`
	VMName types.String `tfsdk:"vm_name"`
}

func (*snapshot) schema() schema.Schema {
	return schema.Schema{
		Description: "A VM's disk at one instant. An apply returns when it is stored.",
		Attributes: map[string]schema.Attribute{
			"id":      constant("For a VM's from_snapshot."),
			"name":    schema.StringAttribute{Required: true, Description: "It cannot be changed."},
			"vm":      schema.StringAttribute{Optional: true, Description: "The id or the name of the VM to take it of. Remove this afterwards to let the snapshot outlive the VM."},
			"vm_id":   constant("The VM that it was taken of."),
			"vm_name": constant("That VM's name at the time."),
		},
	}
}

func (s *snapshot) id() client.SnapshotID { return client.SnapshotID(s.ID.ValueString()) }

// plan never replaces a snapshot. That would delete it, and every VM that is made of it, with no surety that another can be taken.
func (s *snapshot) plan(_ context.Context, p *planning, was *snapshot) error {
	same := func(a, b types.String) bool { return fold.Text(a.ValueString()) == fold.Text(b.ValueString()) }
	switch {
	case was == nil && s.VM.IsNull():
		return errors.New("a new snapshot needs its vm")
	case was == nil && !s.Name.IsUnknown() && fold.Text(s.Name.ValueString()) == "":
		return errors.New("a snapshot's name cannot be empty")
	case was == nil:
	case !same(s.Name, was.Name):
		return fmt.Errorf("snapshot %s cannot be renamed: to take another, add a resource, and remove this one once that is stored", was.Name.ValueString())
	case !s.VM.IsNull() && !same(s.VM, was.VMID) && !same(s.VM, was.VMName):
		return fmt.Errorf("snapshot %s is of VM %s, and vm now means another: remove vm to keep the snapshot, and add a resource to take another", s.Name.ValueString(), was.VMID.ValueString())
	}
	return nil
}

func (s *snapshot) create(ctx context.Context, c *call) error {
	taken, err := c.CreateSnapshot(ctx, client.SnapshotSpec{VM: client.VMID(s.VM.ValueString()), Name: s.Name.ValueString()})
	if taken != nil {
		s.observe(taken)
	} else if inDoubt(err) {
		return fmt.Errorf("%s: if `palisade snapshot list` shows %s, import it or delete it", err.Error(), s.Name.ValueString())
	}
	return err
}

func (s *snapshot) observe(held *client.Snapshot) {
	s.ID, s.Name = types.StringValue(string(held.ID)), foldedText(s.Name, held.Name)
	s.VMID, s.VMName = types.StringValue(string(held.VM)), types.StringValue(held.VMName)
}

func (s *snapshot) read(ctx context.Context, c *call) error {
	held, err := c.Snapshot(ctx, s.id())
	switch {
	case err != nil:
		return err
	case held.State == client.SnapshotDeleting:
		return errMissing
	case held.Problem != "":
		c.warn("A snapshot cannot be used", "Snapshot %s is %s: %s", held.Name, held.State, held.Problem)
	}
	s.observe(held)
	return nil
}

func (*snapshot) update(context.Context, *call, *snapshot) error { return nil }

func (s *snapshot) delete(ctx context.Context, c *call) error { return c.DeleteSnapshot(ctx, s.id()) }
