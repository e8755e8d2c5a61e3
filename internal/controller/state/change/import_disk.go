package change

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// ImportDisk gives a VM that is off another disk in place of its own: an Upload, a copy of a Kept disk, or one made of a Snapshot.
type ImportDisk struct {
	VM model.VMRef `cbor:"1,keyasint"`
	// Host has made a disk of SizeMiB of the Upload.
	Upload  vm.Upload `cbor:"2,keyasint,omitempty"`
	Host    id.Host   `cbor:"3,keyasint,omitempty"`
	SizeMiB int       `cbor:"4,keyasint,omitempty"`
	// Replaces, unless zero, is the disk that the VM had when the Upload began, and Boot was the VM's then.
	Replaces id.Disk `cbor:"8,keyasint,omitempty"`
	Boot     uint32  `cbor:"9,keyasint,omitempty"`
	// Unproved says that the Upload may have been only the layer of a disk.
	Unproved bool `cbor:"7,keyasint,omitempty"`
	// Kept is for operators, since nothing proves whose a kept disk was, unless it is one that this VM had before an import.
	Kept id.Disk `cbor:"5,keyasint,omitempty"`

	Snapshot model.SnapshotRef `cbor:"6,keyasint,omitzero"`
}

func (e *ImportDisk) check() *model.Error {
	if model.CountTrue(e.Upload != 0, e.Kept != 0, e.restores()) != 1 || e.SizeMiB < 0 || e.SizeMiB > store.MaxDiskMiB {
		return model.Refuse(model.CodeInvalid, "disk", "an import needs either a file or a kept disk, of at most %d MiB", store.MaxDiskMiB)
	}
	return cmp.Or(e.VM.Check(), e.Snapshot.Check())
}

func (e *ImportDisk) restores() bool { return e.Snapshot != model.SnapshotRef{} }

func (*ImportDisk) weigh(*scale) {}

func (e *ImportDisk) apply(ed *Editor) *model.Error {
	v, err := ed.handleVM(e.VM)
	if kept := ed.base.Disk(e.Kept); e.Kept != 0 && !ed.Operator && (v == nil || kept == nil || !kept.Replaced || kept.VM != v.ID) {
		return model.Refuse(model.CodeForbidden, "disk", "only an operator can import a kept disk")
	}
	if err != nil {
		return err
	}
	snapshot := new(model.DiskSnapshot)
	if e.restores() {
		snapshot, err = ed.readySnapshot(e.Snapshot)
	}
	if err := cmp.Or(err, checkMayReplaceDisk(v, "replaced"), ed.base.CheckNotCapturing(v)); err != nil {
		return err
	}
	h := ed.base.HostEntry(v.Host)
	switch staged := ed.base.Disk(v.NextDisk); {
	case !v.HasDisk():
		return store.NoDisk(v)
	case v.NextDisk != store.UnnamedDisk && staged != nil && staged.Source.Disk == e.Kept && staged.Source.Upload == e.Upload && staged.Snapshot == snapshot.ID:
		ed.askTransfer(v)
		return nil
	case v.NextDisk != 0:
		return store.InTransfer(v)
	case ed.checkAsStored(v, "give another disk to") != nil:
		return ed.checkAsStored(v, "give another disk to")
	case !v.IsOff():
		return store.NotOff(v, "replaced")
	case e.Upload != 0 && e.Host != v.Host:
		return model.Refuse(model.CodeConflict, "vm", "VM %s has been placed anew since the import began", v.Name)
	case e.Replaces != 0 && (e.Replaces != v.Disk || e.Boot != v.Boot):
		return model.Refuse(model.CodeConflict, "vm", "VM %s has been started, stopped or given another disk since the import began", v.Name)
	case !h.ReachesStore():
		return model.Refuse(model.CodeConflict, "vm", "the host of VM %s is down or lacks its store", v.Name)
	}
	from, sizeMiB, base := vm.Source{Upload: e.Upload}, cmp.Or(snapshot.SizeMiB, e.SizeMiB), model.BaseFile{}
	if e.Kept != 0 {
		kept, err := ed.base.KeptDisk(e.Kept)
		if err != nil {
			return err
		}
		if other := ed.base.CopyOf(kept); other != nil {
			return model.Refuse(model.CodeInUse, "disk", "disk %s is being copied for VM %s", kept.ID, other.VMName)
		}
		from, sizeMiB, base = vm.Source{Disk: kept.ID, Host: kept.Host}, kept.SizeMiB, kept.BaseFile()
	}
	sizeMiB = max(sizeMiB, v.DiskMiB)
	unproved := e.Unproved || ed.base.Disk(v.Disk).AwaitsCensus || ed.base.Disk(v.Disk).Superseded != ""
	if err := cmp.Or(ed.base.CheckDiskQuota(v, sizeMiB), ed.base.CheckMayKeep(v, unproved)); err != nil {
		return err
	}
	if !h.HasRoomFor(sizeMiB, base) {
		return model.Refuse(model.CodeNoCapacity, "", "the host of VM %s has no room for a disk of %d MiB beside the one that the VM has", v.Name, sizeMiB)
	}
	ed.stageTransfer(v, model.Transfer{Step: model.TransferStopping}, v.Host, sizeMiB, base, from)
	staged := ed.Staged[len(ed.Staged)-1]
	staged.Snapshot, staged.Unproved = snapshot.ID, unproved
	return nil
}
