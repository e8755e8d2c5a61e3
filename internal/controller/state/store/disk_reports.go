package store

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// DiskReportChanges reports whether applying the report would change anything.
func (s *View) DiskReportChanges(r model.DiskReport) bool {
	if s.hosts.Get(r.Host) == nil || s.IsOvertaken(r.Host, model.Sent{Session: r.Session}, model.Sent{}) {
		return false
	}
	d, status := s.Disk(r.Status.ID), r.Status
	switch {
	case status.Note != vm.Note{}:
		return s.AnswersNote(r.Host, status) != nil || status.Condition == vm.DiskNoted && s.Recalled(status.Note) != nil
	case d == nil:
		return status.Stray && status.ID != 0
	case d.Host != r.Host:
		return false
	case d.State == vm.DiskNew && status.Condition == vm.DiskReserved:
		return d.Refusal == "" && (status.SizeMiB != 0 || s.ImageOf(d).DiskMiB != 0)
	}
	now := s.DiskAfter(d, status)
	return now == nil || *now != *d || s.MeasuresRescue(d, status.Rescue)
}

// DiskAfter returns the record as a report leaves it, which is nil if it ends.
func (s *View) DiskAfter(d *model.Disk, status vm.DiskStatus) *model.Disk {
	now := *d
	switch {
	case status.Condition == vm.DiskAbsent && (d.State == vm.DiskDeleting || d.State == vm.DiskKept):
		return nil
	case d.State == vm.DiskDeleting:
	case status.Condition == vm.DiskVacant:
		now.MayBeOccupied, now.Signs = false, d.Signs&^vm.Occupied
	case status.Condition == vm.DiskAbsent:
		now.Fault, now.Signs, now.Accepted = vm.Missing.String(), vm.Missing, false
	case status.Condition == vm.DiskReserved && d.State == vm.DiskStaged:
		now.Fault, now.Signs, now.Prepared = model.Shorten(status.Reason, model.MaxReasonLength), status.Signs, status.Reason == ""
	case status.Condition == vm.DiskPresent || status.Condition == vm.DiskUnusable:
		now.Fault, now.Signs, now.Inherited, now.Refusal = model.Shorten(status.Reason, model.MaxReasonLength), status.Signs, false, ""
		now.Accepted = d.Accepted && status.Signs.Has(vm.OldCopy)
		now.GrowthFault = model.Shorten(status.GrowthFault, model.MaxReasonLength)
		now.MayBeOccupied = d.MayBeOccupied && !status.Kept
		now.Filled = d.State == vm.DiskStaged && status.Condition == vm.DiskPresent
		if d.Handover != 0 && status.Verdict.On == d.Handover {
			now.Verdict = status.Verdict
		}
		if d.InUse() {
			now.State = vm.DiskReady
		}
		if status.Condition == vm.DiskPresent || !d.InUse() {
			now.Generation, now.SizeMiB, now.BaseMiB = max(d.Generation, status.Generation), max(d.SizeMiB, int(status.SizeMiB)), int(status.BaseMiB)
			now.SeenMiB, now.Shared = int(status.SizeMiB), status.Shared
		}
	}
	return &now
}

// CheckAcceptable overrules no handover that the log still follows, and no later disk that is kept, or that a census may yet find.
func (s *View) CheckAcceptable(d *model.Disk) *model.Error {
	h := s.hosts.Get(d.Host)
	switch later, _ := s.laterThan(d); {
	case !d.InUse():
		return model.Refuse(model.CodeConflict, "disk", "no VM boots from disk %s; a kept disk can be exported or imported as it is", d.ID)
	case !h.ReachesStore() || h.Store.Adopt != 0:
		return model.Refuse(model.CodeConflict, "disk", "host %s is down, lacks its store, or has yet to report the one that was accepted; try again once it has", h.Name)
	case d.AwaitsCensus:
		return model.Refuse(model.CodeConflict, "disk", "the cluster has been restored, and a host may have a later disk than %s; try again once every host has reported its disks, or is declared off", d.ID)
	case later != nil:
		return model.Refuse(model.CodeConflict, "disk", "the VM has since gone on with disk %s, which is kept; import that, or delete it first", later[0].Disk)
	case s.FindVM(d.VM).MayHaveLeft():
		return model.Refuse(model.CodeConflict, "disk", "the guest of disk %s may have been handed to another host; wait for its move to end", d.ID)
	case !d.Signs.Has(vm.OldCopy) && !d.Doubted && !d.Signs.Has(vm.LeftBehind):
		return model.Refuse(model.CodeConflict, "disk", "host %s has not found disk %s to be an old copy, so there is nothing to accept", h.Name, d.ID)
	}
	return nil
}
