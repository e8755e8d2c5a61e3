package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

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
func (s *snapshot) plan(ctx context.Context, p *planning, was *snapshot) error {
	same := func(a, b types.String) bool { return fold.Text(a.ValueString()) == fold.Text(b.ValueString()) }
	switch {
	case was == nil && s.VM.IsNull():
		return errors.New("a new snapshot needs its vm")
	case was == nil && !s.Name.IsUnknown() && fold.Text(s.Name.ValueString()) == "":
		return errors.New("a snapshot's name cannot be empty")
	case was == nil:
	case !same(s.Name, was.Name):
		return fmt.Errorf("snapshot %s cannot be renamed: to take another, add a resource, and remove this one once that is stored", was.Name.ValueString())
	case s.VM.IsUnknown():
		return s.ofAnotherVM()
	case !p.vmNames.has(s.VM.ValueString()): // Only the apply can tell whose a new name is.
		return s.update(ctx, p.call, was)
	}
	return nil
}

func (s *snapshot) ofAnotherVM() error {
	return fmt.Errorf("snapshot %s is of VM %s, and vm no longer means that: remove vm to keep the snapshot, and add a resource to take another", s.Name.ValueString(), s.VMID.ValueString())
}

// update changes nothing, and makes sure that vm still means the snapshot's.
func (s *snapshot) update(ctx context.Context, c *call, was *snapshot) error {
	if s.VM.IsNull() || s.VM.Equal(was.VM) || names(s.VM.ValueString(), was.VMID.ValueString(), was.VMName.ValueString()) {
		return nil
	}
	held, err := c.VM(ctx, client.VMID(s.VM.ValueString()))
	if isMissing(err) || err == nil && string(held.ID) != s.VMID.ValueString() {
		return s.ofAnotherVM()
	}
	return err
}

func (s *snapshot) take(ctx context.Context, c *call, opts ...client.WriteOption) (*client.Snapshot, error) {
	return c.CreateSnapshot(ctx, client.SnapshotSpec{VM: client.VMID(s.VM.ValueString()), Name: s.Name.ValueString()}, opts...)
}

func (s *snapshot) create(ctx context.Context, c *call) error {
	before, err := c.Enforcement(ctx)
	if err != nil {
		return err
	}
	key := c.newKey()
	taken, err := s.take(ctx, c, client.IdempotencyKey(key))
	if taken != nil {
		s.observe(taken)
	} else if inDoubt(err) {
		s.ID, s.VMID, s.VMName = types.StringValue(fmt.Sprintf("%s%s@%d", unanswered, key, before.Committed)), types.StringNull(), types.StringNull()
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

func (s *snapshot) delete(ctx context.Context, c *call) error {
	if s.isUnanswered() {
		if err := s.settle(ctx, c); err != nil {
			return err
		}
	}
	key := c.newKey()
	err := c.DeleteSnapshot(ctx, s.id(), client.IdempotencyKey(key))
	if inDoubt(err) {
		return unansweredError{err, unanswered + key}
	}
	return err
}

// settle learns what an unanswered create made. It repeats the create only if that has arrived, and so takes no snapshot.
func (s *snapshot) settle(ctx context.Context, c *call) error {
	arrived, err := c.spend(ctx, s.ID.ValueString(), defaultGroup)
	if err != nil || !arrived {
		return cmp.Or(err, error(errMissing))
	}
	key, _, _ := strings.Cut(strings.TrimPrefix(s.ID.ValueString(), unanswered), "@")
	taken, err := s.take(ctx, c, client.IdempotencyKey(key), client.NoWait())
	if code := client.CodeOf(err); code != "" && code.Settles() && code != client.CodeKeyReused && !inDoubt(err) {
		return errMissing // it was refused
	}
	if err == nil {
		s.observe(taken)
	}
	return err
}
