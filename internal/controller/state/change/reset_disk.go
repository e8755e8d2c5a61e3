package change

import (
	"cmp"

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
	case v.Disk == 0 && v.Recovering == 0: // this change has given it a blank one already
		v.DiskLost = false
		return nil
	case !v.IsOff(): // a guest that is to be off may have ignored its button
		return store.NotOff(v, "reset")
	case !ed.base.HostEntry(v.Host).ReachesStore(): // the disk may seem to be missing only for that reason
		return model.Refuse(model.CodeConflict, "vm", "the host of VM %s is away or lacks its store, so the disk cannot be reset now", v.Name)
	}
	if v.Recovering = 0; !ed.base.HasOrigin(v) {
		return model.Refuse(model.CodeConflict, "vm", "the disk of VM %s cannot be reset: %s", v.Name, OriginGone)
	}
	if err := ed.checkOriginInScope(v); err != nil {
		return err
	}
	v.BlankDisk()
	v.DiskLost = false
	v.Restart()
	return cmp.Or(ed.base.CheckNotCapturing(v), ed.sizeDisk(v, 0))
}
