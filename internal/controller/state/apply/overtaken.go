package apply

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// promptWithin is how young a date must be for later edits not to count against it, or else a stream of them could hold a deletion off for good.
// It covers a wait in an overloaded controller, the console's pause before a retry, and the second to which dates are known.
const promptWithin = 5 * time.Second

// overtaken refuses an attempt that would destroy something which has changed since its date. A paused controller can submit
// one long after its client has given up and gone on. The refusal is no answer to the key, so a client that still waits sends a newer date.
func (w *write) overtaken(c *Command) *model.Error {
	if c.SentAfter == nil {
		return nil
	}
	switch date := *c.SentAfter; {
	case c.Change != nil:
		for i := range c.Change.Edits {
			if ref := endangeredBy(&c.Change.Edits[i]); ref != nil {
				if v := w.VM(c.Change.Tenant, *ref); v != nil && w.isNewer(v.Created, v.Version, date) {
					return w.changedSince("vm")
				}
			}
		}
	case c.DeleteSnapshot != nil:
		if s := w.DiskSnapshot(c.DeleteSnapshot.Tenant, c.DeleteSnapshot.Snapshot); s != nil && s.Version > date {
			return w.changedSince("snapshot")
		}
	case c.DeleteTenant != nil:
		if t := w.TenantOrNone(c.DeleteTenant.Tenant); w.isNewer(t.Created, t.GroupsVersion, date) { // Its creation sets that version too.
			return w.changedSince("tenant")
		}
	case c.SetRepository != nil && w.Repository().Version > date:
		return w.changedSince("address")
	}
	return nil
}

// isNewer reports whether a target has been edited since a date. If the attempt is prompt, only the target's creation counts.
func (w *write) isNewer(created model.Time, edited, date id.Version) bool {
	if edited <= date {
		return false
	}
	earliest, known := w.Receipts().Recent.Earliest(date)
	return !known || w.at.Sub(earliest) > promptWithin || created > earliest
}

// endangeredBy returns the VM whose data an edit can destroy, now or by a setting.
// An upload may take hours, and cannot be sent again, so it has a finer condition of its own.
func endangeredBy(e *change.Edit) *model.VMRef {
	switch {
	case e.DeleteVM != nil:
		return e.DeleteVM
	case e.ResetDisk != nil:
		return e.ResetDisk
	case e.RecoverVM != nil:
		return e.RecoverVM
	case e.ImportDisk != nil && e.ImportDisk.Upload == 0:
		return &e.ImportDisk.VM
	case e.UpdateVM != nil && e.UpdateVM.Safeguards != nil:
		return &e.UpdateVM.VM
	}
	return nil
}

// changedSince names a field, by which a client knows that no attempt with this date has been applied.
func (w *write) changedSince(field string) *model.Error {
	w.Receipts().Recent.Date(w.version, w.at) // so that the next attempt is known to be prompt
	return model.Refuse(model.CodeOutdated, field, "nothing was changed: the attempt is dated before the last change to what it would replace or delete; send it again with a newer date")
}
