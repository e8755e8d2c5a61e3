package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// Terraform replaces a VM by a destroy and then a create, and the create may be refused, or its VM fail to start. So that destroy only retires
// the VM: it is stopped and cut off, and keeps its disk, its room and its quota. The create deletes it once its successor runs or, if that is to be stopped, has its disk.
// journal/decisions/terraform-replacements.md has the reasons.

// successorLabel marks a retired VM. Its value is the name of its successor, since Terraform passes nothing from a destroy to its create.
const successorLabel = "terraform-successor"

// outgoing is a VM that is being replaced. It is zero if there is none.
type outgoing struct {
	ID      client.VMID
	HasDisk bool
}

func outgoingOf(old *client.VM) outgoing {
	return outgoing{old.ID, old.Image != "" || old.FromSnapshot != ""}
}

// makeWay is the edit that comes before its successor's, in the same change. A VM with no disk has nothing to lose, and so gives up its quota too.
func (old outgoing) makeWay() client.Edit {
	if !old.HasDisk {
		return client.Edit{DeleteVM: old.ID}
	}
	return client.Edit{UpdateVM: &client.UpdateVM{VM: old.ID, VMPatch: client.VMPatch{Name: retiredName(old.ID), Spread: &client.Spread{}}}}
}

func retiredName(old client.VMID) *string { return new("retired-" + string(old)) }

// advice follows the refusal of its successor.
func (old outgoing) advice(refusal error) string {
	if e, ok := errors.AsType[*client.Error](refusal); ok && old.HasDisk && e.Code == client.CodeInUse && strings.HasSuffix(e.Field, ".address") {
		return "\n\nThe old VM keeps its disk, and so its address, until the new one runs. To give both up first, destroy the VM with -target."
	}
	if code := client.CodeOf(refusal); !old.HasDisk || code != client.CodeQuota && code != client.CodeNoCapacity {
		return ""
	}
	return "\n\nThe old VM keeps its disk, and so its quota and its room, until the new one runs. To give that disk up first, destroy the VM with -target."
}

// These join the stand-in of an unanswered create to the id of the VM that the same change would delete, or rename.
const replacingMark, succeedingMark = " replacing ", " succeeding "

func (old outgoing) mark() string {
	switch {
	case old.ID == "":
		return ""
	case old.HasDisk:
		return succeedingMark + string(old.ID)
	}
	return replacingMark + string(old.ID)
}

func cutMark(marked string) (standIn string, _ outgoing) {
	standIn, old, hasDisk := strings.Cut(marked, succeedingMark)
	if !hasDisk {
		standIn, old, _ = strings.Cut(marked, replacingMark)
	}
	return standIn, outgoing{client.VMID(old), hasDisk}
}

// retirements are the VMs that this run has retired. Only those may be deleted by its creates:
// the plan of a later run shows no destroy, and its user may have called the replacement off.
type retirements struct{ vmMarks }

var errRetiredEarlier = errors.New("an earlier apply ended halfway through this VM's replacement, and this plan did not show that the old VM would be deleted")

// noteForPredecessor says what the plan knows of a new VM. Its keys and user data have been checked already, and may be secret.
func (v *vm) noteForPredecessor(ctx context.Context, p *planning) ([]byte, error) {
	spec := v.planned(ctx, p)
	spec.SSHKeys, spec.UserData = nil, ""
	return json.Marshal(spec)
}

// retire is the destroy that begins a replacement. It leaves the VM as it is if what is known of its successor would be refused now.
func retire(ctx context.Context, c *call, old client.VMID) error {
	var successor plannedVM
	if err := json.Unmarshal(c.successor, &successor); err != nil {
		return err
	}
	held, err := c.VM(ctx, old)
	if err != nil {
		return err
	}
	if err := checkNotProtected(held); err != nil {
		return err
	}
	if successor.Name == "" {
		return errors.New("the name of this VM's replacement is not known yet, so its disk could not be kept until that is made: " +
			"give the resource create_before_destroy = true in its lifecycle, or first apply what the name depends on, with -target")
	}
	err = successor.try(ctx, c.connection, outgoingOf(held).makeWay())
	if e, ok := errors.AsType[*client.Error](err); ok && e.Code.Settles() {
		// The error is not wrapped, since a missing group would then be taken for a missing VM.
		return fmt.Errorf("%s%s\n\nThe VM is left as it is, since its replacement would be refused", e.Message, outgoingOf(held).advice(err))
	}
	if err != nil {
		return err
	}
	if err := c.retirements.add(old); err != nil {
		return err
	}
	if _, err := c.submit(ctx, retirement(c, old, successor.Name)...); err != nil {
		return err
	}
	// If the apply ends here and the resource is then taken out, Terraform may never start the provider again.
	c.warn("A VM is kept until its replacement is made", "If this apply does not make %s, the old VM %s stays, stopped and with its disk. "+
		"Then apply again, or delete it with: palisade vm delete %[2]s", successor.Name, old)
	return c.awaitEnforced(ctx) // a dead host would never report the stop
}

func retirement(c *call, old client.VMID, successor string) []client.Edit {
	patch := client.VMPatch{Labels: &map[string]string{successorLabel: successor}}
	if len(c.token.Groups) == 0 { // a token that is limited to groups can handle no VM outside them
		patch.Groups = &[]client.GroupID{}
	}
	return []client.Edit{{UpdateVM: &client.UpdateVM{VM: old, VMPatch: patch}}, {StopVM: old, Force: true}}
}

func retiredVMs(ctx context.Context, c *connection) ([]client.VM, error) {
	return client.All(c.VMs(ctx, client.VMFilter{Label: successorLabel}))
}

// predecessor returns the retired VM that waits for one of this name, and rather one of this run's. If several do, nothing tells which
// is meant, so all stay, and it returns the zero value.
func (r retirements) predecessor(retired []client.VM, name string) *client.VM {
	waiting := slices.DeleteFunc(slices.Clone(retired), func(old client.VM) bool {
		return !old.Stopped || fold.Text(old.Labels[successorLabel]) != fold.Text(name) // A VM that someone has started again is in use.
	})
	if len(waiting) > 1 {
		waiting = slices.DeleteFunc(waiting, func(old client.VM) bool { return !r.has(old.ID) })
	}
	if len(waiting) != 1 {
		return new(client.VM)
	}
	return &waiting[0]
}

const oldVMStays = "The old VM, %s, is stopped and has its disk. Once you have no use for that, delete it with: palisade vm delete %[1]s"

// deleteReplaced only warns of a failure, since an error would taint the new VM.
func deleteReplaced(ctx context.Context, c *call, old client.VMID) {
	if err := c.change(ctx, client.Edit{DeleteVM: old}); err != nil && !isMissing(err) {
		c.warn("A replaced VM may be left", "%v\n\n%s", err, fmt.Sprintf(oldVMStays, old))
	}
}

// succeed ends the replacement of a VM with a disk, by the outcome of its successor's create. If that is not known, both stay.
func (v *vm) succeed(ctx context.Context, c *call, old *client.VM, outcome error) error {
	if outcome == nil {
		deleteReplaced(ctx, c, old.ID)
		return nil
	}
	if client.CodeOf(outcome) == client.CodeVMFailed {
		rename := client.Edit{UpdateVM: &client.UpdateVM{VM: old.ID, VMPatch: client.VMPatch{Name: &old.Name}}}
		lift := client.Edit{UpdateVM: &client.UpdateVM{VM: v.id(), VMPatch: client.VMPatch{Safeguards: client.Safeguards{Protect: new(false)}}}} // It has never run.
		if _, err := c.submit(ctx, lift, client.Edit{DeleteVM: v.id()}, rename); err == nil {
			v.Address = types.StringValue(old.Address)
			return v.keepPredecessor(old.ID, outcome)
		}
	}
	return fmt.Errorf("%w\n\n%s", outcome, fmt.Sprintf(oldVMStays, old.ID))
}

// freeName renames a retired VM whose name another is to have, since Terraform takes that VM for gone.
func freeName(ctx context.Context, c *call, retired []client.VM, name string, except client.VMID) error {
	for _, old := range retired {
		if old.ID != except && fold.Text(old.Name) == fold.Text(name) {
			_, err := c.submit(ctx, client.Edit{UpdateVM: &client.UpdateVM{VM: old.ID, VMPatch: client.VMPatch{Name: retiredName(old.ID)}}})
			return err
		}
	}
	return nil
}

// deferRefusal drops a plan's refusal of a successor whose predecessor is retired already. Terraform has forgotten that VM,
// and only a create that fails can put it back into the state.
func (v *vm) deferRefusal(ctx context.Context, p *planning, refusal error) error {
	if refusal == nil {
		return nil
	}
	retired, err := retiredVMs(ctx, p.connection)
	if err != nil || p.retirements.predecessor(retired, v.Name.ValueString()).ID == "" {
		return refusal
	}
	return nil
}

// keepPredecessor makes the state name the old VM after its successor was refused, or has failed. Terraform taints it.
func (v *vm) keepPredecessor(old client.VMID, refusal error) error {
	v.ID, v.SSHKeys, v.UserData = types.StringValue(string(old)), types.ListNull(types.StringType), types.StringNull()
	return fmt.Errorf("%w\n\nThe old VM, %s, is stopped and has its disk. Mend this and apply again to replace it. "+
		"To run it again instead, put its configuration back, untaint it, and apply", refusal, old)
}

// warnOfRetired names the VMs that an apply left between their destroy and their create, since no state may have them.
func warnOfRetired(ctx context.Context, c *call) error {
	retired, err := retiredVMs(ctx, c.connection)
	var lines []string
	for _, old := range retired {
		lines = append(lines, fmt.Sprintf("VM %s (%s) waits for one called %s.", old.Name, old.ID, old.Labels[successorLabel]))
	}
	if lines != nil {
		c.warn("A replacement is not finished", "%s\n\nSuch a VM keeps its disk until it is replaced. An apply that is to make a VM of that name puts it back into the state. If none will, import it or delete it.", strings.Join(lines, "\n"))
	}
	return err
}
