package apply

import (
	"fmt"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// putDisk tells the host of any change. The host then reports on all its disks again, which also mends a report that was applied late.
func (w *write) putDisk(d *model.Disk) {
	if was := w.Disk(d.ID); was == nil || *was != *d {
		w.StoreDisk(model.Diff[model.Disk]{Before: was, After: d})
		w.followTransfersOfDisk(was, d)
		w.followNotesOfDisk(was, d)
		w.reassignVM(w.EditHost(d.Host), d.VM)
	}
}

// dropDisk deletes no data. A host that still has the disk reports it as a stray.
func (w *write) dropDisk(d *model.Disk) {
	w.locateLater(d)
	w.StoreDisk(model.Diff[model.Disk]{Before: d})
	w.followTransfersOfDisk(d, nil)
	w.followNotesOfDisk(d, nil)
	w.reassignVM(w.EditHost(d.Host), d.VM)
}

// retireDisk has a disk deleted that its VM no longer names. One that is discarded is kept instead if its host cannot delete it now.
func (w *write) retireDisk(d *model.Disk, discarded bool) {
	h, retired := w.HostEntry(d.Host), d.Retired(discarded)
	if discarded && !h.ReachesStore() {
		retired.State = vm.DiskKept
	}
	if !d.MayHoldData() || h.Kind != 0 && h.Kind != vm.Guests {
		w.dropDisk(d)
	} else {
		w.putDisk(retired)
	}
}

// keepDiscarded calls off the deletion of the discarded disks of a host that has gone away. It may well have been dead when they were given up.
func (w *write) keepDiscarded(h *store.HostEntry) {
	var spared []string
	for _, d := range h.Disks() {
		if d.State == vm.DiskDeleting && d.Discarded {
			kept := *d
			kept.State = vm.DiskKept
			w.putDisk(&kept)
			spared = append(spared, fmt.Sprintf("%s of %s", d.ID, d.VM))
		}
	}
	if spared != nil {
		w.failMaintenances(w.EditHost(h.ID))
		w.record(id.Fleet, fmt.Sprintf("keep the disks that host %s was to erase, since it has gone away: %s", h.Name, strings.Join(spared, ", ")))
	}
}

// DeleteDisk has a kept disk deleted. The order waits for a host that is away.
type DeleteDisk struct {
	Disk id.Disk `cbor:"1,keyasint"`
	// Tenant, unless zero, is the one for which the disk must be kept. Only an operator may leave it out.
	Tenant id.Tenant `cbor:"2,keyasint,omitempty"`
}

func (w *write) deleteDisk(c *DeleteDisk) *model.Error {
	if c.Tenant != 0 {
		return w.deleteReplaced(c.Tenant, c.Disk)
	}
	d := w.Disk(c.Disk)
	switch {
	case d == nil:
		return store.NoSuchDisk(c.Disk)
	case d.Replaced:
		return w.deleteReplaced(d.Tenant, d.ID)
	case d.State == vm.DiskDeleting:
		return nil
	case d.State != vm.DiskKept:
		return belongsToVM(d)
	}
	w.retireDisk(d, false)
	w.record(id.Fleet, fmt.Sprintf("delete disk %s, which host %s had kept of %s", d.ID, w.HostEntry(d.Host).Name, d.VM))
	return nil
}

// cutPowerOnDisk leaves an order that stands, since no guest ever starts on a kept disk.
func (w *write) cutPowerOnDisk(target id.Disk) *model.Error {
	d, err := w.KeptDisk(target)
	if err != nil || d.Force {
		return err
	}
	forced := *d
	forced.Force = true
	w.putDisk(&forced)
	w.record(id.Fleet, fmt.Sprintf("cut the power of any guest on disk %s, which host %s keeps of %s", d.ID, w.HostEntry(d.Host).Name, d.VM))
	return nil
}
