package change

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// checkAsStored comes before an edit judges a VM by its host, its disk or its host's last report.
// An earlier edit of its power, place or disk leaves those unset until the change is stored and hosts have answered.
func (ed *Editor) checkAsStored(v *model.VM, verb string) *model.Error {
	if was := ed.storedVM(v); was != nil && was.Boot == v.Boot && was.Disk == v.Disk && was.NextDisk == v.NextDisk && was.Transfer == v.Transfer {
		return nil
	}
	return model.Refuse(model.CodeConflict, "vm", "an earlier edit has changed the power, the host or the disk of VM %s, so the same change cannot %s it; send that as a change of its own", v.Name, verb)
}

// storedVM returns what a VM of the draft was before it, or nil for a new one.
func (d *Draft) storedVM(v *model.VM) *model.VM {
	i, _ := d.VMs.find(v.ID)
	return d.VMs.Diffs[i].Before
}

// makeBlankOf records the snapshot of which a VM's blank disk is to be made. Zero stands for its image.
func (d *Draft) makeBlankOf(v *model.VM, origin id.Snapshot) {
	if origin == 0 {
		delete(d.origins, v.ID)
		return
	}
	if d.origins == nil {
		d.origins = map[id.VM]id.Snapshot{}
	}
	d.origins[v.ID] = origin
}

// BlankOrigin returns the snapshot of which the blank disk of a VM of the draft is to be made, if any is.
// Only a create, a reset or a recovery names one, and each checks the token's scope.
func (d *Draft) BlankOrigin(v *model.VM) id.Snapshot {
	switch {
	case v.Recovering != 0:
		return v.Recovering
	case v.DiskLost || !d.base.HasOrigin(v):
		return 0
	}
	return d.origins[v.ID]
}
