package apply

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// CreateSnapshot has a VM's host take one. It also deletes those of the VM that have failed.
type CreateSnapshot struct {
	Tenant id.Tenant   `cbor:"1,keyasint"`
	VM     model.VMRef `cbor:"2,keyasint"`
	// Name defaults to the VM's, with the time.
	Name string `cbor:"3,keyasint,omitempty"`
}

func (c *CreateSnapshot) check() *model.Error {
	if strings.TrimSpace(c.Name) == "" {
		return c.VM.Check()
	}
	return cmp.Or(c.VM.Check(), model.Refusal(change.CleanName(c.Name, id.ParseSnapshot)))
}

func (w *write) createSnapshot(c *CreateSnapshot) *model.Error {
	t, v := w.TenantEntry(c.Tenant), w.VM(c.Tenant, c.VM)
	switch {
	case t == nil || !w.actor.Reaches(c.Tenant):
		return change.NoTenant(c.Tenant)
	case t.IsBeingDeleted():
		return change.BeingDeleted(t.Name)
	case v == nil:
		return model.Missing("vm", "VM", c.VM.ID, c.VM.Name)
	case !w.actor.Handles(v):
		return model.Refuse(model.CodeForbidden, "vm", "this token is limited to some groups, and VM %s is not in those alone", v.Name)
	}
	if err := c.check(); err != nil {
		return err
	}
	return w.takeSnapshot(t, v, strings.TrimSpace(c.Name), false)
}

func (w *write) takeSnapshot(t *store.TenantEntry, v *model.VM, name string, scheduled bool) *model.Error {
	if err := w.CheckCapturable(v); err != nil {
		return err
	}
	s := w.newSnapshot(v, name)
	s.Scheduled = scheduled
	failed := slices.DeleteFunc(w.SnapshotsOfVM(v.ID), func(s *model.DiskSnapshot) bool { return s.State != model.SnapshotFailed })
	if other := w.DiskSnapshot(t.ID, model.SnapshotRef{Name: s.Name}); other != nil && other.State != model.SnapshotDeleting && !slices.Contains(failed, other) {
		return model.Refuse(model.CodeNameTaken, "name", "there is a snapshot called %s already", other.Name)
	}
	if err := w.CheckSnapshotQuotas(t, v, len(failed)); err != nil {
		return err
	}
	if inHand := w.Capturing(v.ID); inHand != nil {
		w.callOffScheduled(inHand)
	}
	w.tell(t.ID, fmt.Sprintf("take %s of VM %s (%s)", s, v.Name, v.ID), v.ID)
	for _, earlier := range failed {
		w.retireSnapshot(earlier)
		w.tell(t.ID, fmt.Sprintf("delete the failed %s", earlier), v.ID)
	}
	w.putSnapshot(s)
	w.result.Snapshot = s.ID
	return nil
}

func (w *write) newSnapshot(v *model.VM, name string) *model.DiskSnapshot {
	s := &model.DiskSnapshot{
		Tenant: v.Tenant, Name: name, State: model.SnapshotCreating, Created: w.at, Epoch: w.Ledger().Epoch(), Version: w.version,
		VM: v.ID, VMName: v.Name, Groups: v.Groups, Disk: v.Disk, SizeMiB: v.DiskMiB, Host: v.Host, Writing: true,
	}
	for random := w.random(); s.ID == 0 || w.FindSnapshot(s.ID) != nil; random = model.Mix(random) {
		s.ID = id.Snapshot(random | 1)
	}
	if name == "" {
		stamp := w.Calendar().Until(w.at).Time().Format("-20060102-150405")
		s.Name = model.Shorten(v.Name, model.MaxNameLength-len(stamp)) + stamp
	}
	if name == "" && w.DiskSnapshot(v.Tenant, model.SnapshotRef{Name: s.Name}) != nil {
		s.Name = s.ID.String()
	}
	s.Series = s.ID
	if parent := w.ParentFor(v); parent != nil {
		s.Series, s.Parent = parent.Series, parent.ID
	}
	return s
}

// DeleteSnapshot has a snapshot's data deleted, but for what others need. It calls off one that is being taken.
type DeleteSnapshot struct {
	Tenant   id.Tenant         `cbor:"1,keyasint"`
	Snapshot model.SnapshotRef `cbor:"2,keyasint"`
}

func (w *write) deleteSnapshot(c *DeleteSnapshot) *model.Error {
	if w.TenantEntry(c.Tenant) == nil || !w.actor.Reaches(c.Tenant) {
		return change.NoTenant(c.Tenant)
	}
	s, err := w.SnapshotFor(w.actor.Scope, c.Tenant, c.Snapshot)
	if err != nil {
		return err
	}
	if n := w.SnapshotReaders(s.ID); n > 0 {
		return model.Refuse(model.CodeInUse, "snapshot", "%d VMs have yet to get their disks from snapshot %s; start any that are stopped, and wait for that, or delete them", n, s.Name)
	}
	w.result.Snapshot = s.ID
	if s.State != model.SnapshotDeleting {
		w.retireSnapshot(s)
		w.followSeries(s)
		w.tell(s.Tenant, fmt.Sprintf("delete %s", s), s.VM)
	}
	return nil
}

// deleteSnapshotsOf is for a tenant that is deleted.
func (w *write) deleteSnapshotsOf(t id.Tenant) {
	var deleted []id.Snapshot
	for _, s := range w.DiskSnapshots(t, "", math.MaxInt, nil).Items {
		if s.State == model.SnapshotDeleting {
			w.putSnapshot(s) // Its sweep may have waited for one of the others.
			continue
		}
		w.retireSnapshot(s)
		deleted = append(deleted, s.ID)
	}
	if deleted != nil {
		w.tell(t, "delete its snapshots: "+model.Joined(deleted))
	}
}

// tell adds to the command's entry in a trail, which it makes if there is none.
func (w *write) tell(t id.Tenant, what string, concerns ...id.VM) {
	var entry *model.Record
	if i := slices.IndexFunc(w.result.Records, func(r model.Record) bool { return r.Tenant == t && r.IsEntry() }); i < 0 {
		entry = w.record(t, what)
	} else {
		entry = &w.result.Records[i]
		entry.What = strings.TrimPrefix(entry.What+"; "+what, "; ")
	}
	entry.Concerns = append(entry.Concerns, concerns...)
}
