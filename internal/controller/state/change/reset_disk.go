package change

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// resetDiskEdit deletes a VM's disk, and gives it a blank one on the same host.
type resetDiskEdit model.VMRef

func (e *resetDiskEdit) check() *model.Error { return (*model.VMRef)(e).Check() }

func (*resetDiskEdit) weigh(*scale) {}

func (e *resetDiskEdit) apply(ed *Editor) *model.Error {
	v, err := ed.handleVM(model.VMRef(*e))
	switch {
	case err != nil:
		return err
	case !v.HasDisk():
		return store.NoDisk(v)
	case checkMayReplaceDisk(v, "reset") != nil:
		return checkMayReplaceDisk(v, "reset")
	case v.NextDisk != 0:
		return store.InTransfer(v)
	case v.Rescue != nil:
		return inRescue(v.Name)
	case v.Disk == 0 && v.Recovering == 0: // This change has created it, reset it or discarded its disk, so no guest can be using one.
	case ed.checkAsStored(v, "reset the disk of") != nil:
		return ed.checkAsStored(v, "reset the disk of")
	case !v.IsOff(): // a guest that is to be off may have ignored its button
		return store.NotOff(v, "reset")
	case !ed.base.HostEntry(v.Host).ReachesStore(): // the disk may seem to be missing only for that reason
		return model.Refuse(model.CodeConflict, "vm", "the host of VM %s is away or lacks its store, so the disk cannot be reset now", v.Name)
	case ed.base.CheckNotCapturing(v) != nil:
		return ed.base.CheckNotCapturing(v)
	}
	if v.Recovering = 0; !ed.base.HasOrigin(v) {
		return model.Refuse(model.CodeConflict, "vm", "the disk of VM %s cannot be reset: %s", v.Name, OriginGone)
	}
	if err := ed.checkOriginInScope(v); err != nil {
		return err
	}
	if v.Disk != 0 {
		v.BlankDisk()
		v.Restart()
	}
	v.DiskLost = false
	ed.makeBlankOf(v, v.Snapshot)
	return ed.sizeDisk(v, 0)
}
