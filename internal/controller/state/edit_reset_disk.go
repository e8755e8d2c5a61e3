package state

import "cmp"

// resetDiskEdit deletes a VM's disk, and gives it a blank one on the same host.
type resetDiskEdit VMRef

func (e *resetDiskEdit) check() *Error { return (*VMRef)(e).check() }

func (*resetDiskEdit) weigh(*scale) {}

func (e *resetDiskEdit) apply(ed *editor) *Error {
	v, err := ed.handleVM(VMRef(*e))
	switch {
	case err != nil:
		return err
	case !v.hasDisk():
		return noDisk(v)
	case v.NextDisk != 0:
		return inTransfer(v)
	case v.Rescue != nil:
		return inRescue(v.Name)
	case v.Disk == 0: // this change has given it a blank one already
		v.DiskLost = false
		return nil
	case !v.isOff(): // a guest that is to be off may have ignored its button
		return notOff(v, "reset")
	case !ed.base.hosts.Get(v.Host).reachesStore(): // the disk may seem to be missing only for that reason
		return refuse(CodeConflict, "vm", "the host of VM %s is away or lacks its store, so the disk cannot be reset now", v.Name)
	case !ed.base.hasOrigin(v):
		return refuse(CodeConflict, "vm", "the disk of VM %s cannot be reset: %s", v.Name, originGone)
	}
	if err := ed.checkOriginInScope(v); err != nil {
		return err
	}
	v.blankDisk()
	v.DiskLost = false
	v.restart()
	return cmp.Or(ed.base.checkNotCapturing(v), ed.sizeDisk(v, 0))
}
