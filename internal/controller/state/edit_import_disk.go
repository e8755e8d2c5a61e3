package state

import (
	"cmp"
	"sort"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// ImportDisk gives a VM that is off another disk in place of its own: an Upload, a copy of a Kept disk, or one made of a Snapshot.
type ImportDisk struct {
	VM VMRef `cbor:"1,keyasint"`
	// Host has made a disk of SizeMiB of the Upload.
	Upload  vm.Upload `cbor:"2,keyasint,omitempty"`
	Host    id.Host   `cbor:"3,keyasint,omitempty"`
	SizeMiB int       `cbor:"4,keyasint,omitempty"`
	// Unproved says that the Upload may have been only the layer of a disk.
	Unproved bool `cbor:"7,keyasint,omitempty"`
	// Kept is for operators, since nothing proves whose a kept disk was, unless it is one that this VM had before an import.
	Kept id.Disk `cbor:"5,keyasint,omitempty"`

	Snapshot SnapshotRef `cbor:"6,keyasint,omitzero"`
}

func (e *ImportDisk) check() *Error {
	if set(e.Upload != 0, e.Kept != 0, e.restores()) != 1 || e.SizeMiB < 0 || e.SizeMiB > maxDiskMiB {
		return refuse(CodeInvalid, "disk", "an import needs either a file or a kept disk, of at most %d MiB", maxDiskMiB)
	}
	return cmp.Or(e.VM.check(), e.Snapshot.check())
}

func (e *ImportDisk) restores() bool { return e.Snapshot != SnapshotRef{} }

func (*ImportDisk) weigh(*scale) {}

func (e *ImportDisk) apply(ed *editor) *Error {
	v, err := ed.handleVM(e.VM)
	if kept := ed.base.Disk(e.Kept); e.Kept != 0 && !ed.operator && (v == nil || kept == nil || !kept.Replaced || kept.VM != v.ID) {
		return refuse(CodeForbidden, "disk", "only an operator can import a kept disk")
	}
	if err != nil {
		return err
	}
	snapshot := new(DiskSnapshot)
	if e.restores() {
		snapshot, err = ed.readySnapshot(e.Snapshot)
	}
	if err := cmp.Or(err, ed.base.checkNotCapturing(v)); err != nil {
		return err
	}
	h := ed.base.hosts.Get(v.Host)
	switch staged := ed.base.Disk(v.NextDisk); {
	case !v.hasDisk():
		return noDisk(v)
	case v.NextDisk != unnamedDisk && staged != nil && staged.Source.Disk == e.Kept && staged.Source.Upload == e.Upload && staged.Snapshot == snapshot.ID:
		ed.askTransfer(v)
		return nil
	case v.NextDisk != 0:
		return inTransfer(v)
	case !v.isOff():
		return notOff(v, "replaced")
	case v.Disk == 0 || e.Upload != 0 && e.Host != v.Host:
		return refuse(CodeConflict, "vm", "VM %s has been placed anew since the import began", v.Name)
	case !h.reachesStore():
		return refuse(CodeConflict, "vm", "the host of VM %s is down or lacks its store", v.Name)
	}
	from, sizeMiB, base := vm.Source{Upload: e.Upload}, cmp.Or(snapshot.SizeMiB, e.SizeMiB), baseFile{}
	if e.Kept != 0 {
		kept, err := ed.base.KeptDisk(e.Kept)
		if err != nil {
			return err
		}
		if other := ed.base.copyOf(kept); other != nil {
			return refuse(CodeInUse, "disk", "disk %s is being copied for VM %s", kept.ID, other.VMName)
		}
		from, sizeMiB, base = vm.Source{Disk: kept.ID, Host: kept.Host}, kept.SizeMiB, kept.baseFile()
	}
	sizeMiB = max(sizeMiB, v.DiskMiB)
	unproved := e.Unproved || ed.base.Disk(v.Disk).AwaitsCensus || ed.base.Disk(v.Disk).Superseded != ""
	if err := cmp.Or(ed.base.checkDiskQuota(v, sizeMiB), ed.base.checkMayKeep(v, unproved)); err != nil {
		return err
	}
	if !h.hasRoomFor(sizeMiB, base) {
		return refuse(CodeNoCapacity, "", "the host of VM %s has no room for a disk of %d MiB beside the one that the VM has", v.Name, sizeMiB)
	}
	ed.stageTransfer(v, Transfer{Step: TransferStopping}, v.Host, sizeMiB, base, from)
	staged := ed.staged[len(ed.staged)-1]
	staged.Snapshot, staged.Unproved = snapshot.ID, unproved
	return nil
}

func noDisk(v *VM) *Error {
	return refuse(CodeInvalid, "vm", "VM %s has no image, and so no disk", v.Name)
}

func inTransfer(v *VM) *Error {
	return refuse(CodeConflict, "vm", "the disk of VM %s is being moved, imported or restored; try again once that has ended", v.Name)
}

func (h *host) hasRoomFor(sizeMiB int, base baseFile) bool {
	return h.ReservedMiB+h.roomFor(sizeMiB, base) <= h.OfferedMiB()
}

// LargestImport is the size of the largest disk that a VM could be given now. byQuota says whether its tenant's quota sets that, or its host's room.
func (s *State) LargestImport(v *VM) (sizeMiB int, byQuota bool) {
	h, quota := s.hosts.Get(v.Host), s.diskQuotaFor(v)
	sizeMiB = sort.Search(quota, func(n int) bool { return !h.hasRoomFor(n+1, baseFile{}) })
	return sizeMiB, sizeMiB == quota
}

func (s *State) diskQuotaFor(v *VM) (sizeMiB int) {
	t := s.tenants.Get(v.Tenant)
	return min(maxDiskMiB, v.DiskMiB+max(0, t.Quotas.DiskLimit()-t.Usage.DiskMiB))
}

func (s *State) checkDiskQuota(v *VM, sizeMiB int) *Error {
	if limit := s.diskQuotaFor(v); sizeMiB > limit {
		return refuse(CodeQuota, "", "the disk has %d MiB, and the tenant's quota leaves %d MiB for VM %s", sizeMiB, limit, v.Name)
	}
	return nil
}

// KeptDisk returns a disk that no VM has, if its host can be asked for it.
func (s *State) KeptDisk(target id.Disk) (*Disk, *Error) {
	switch d := s.Disk(target); {
	case d == nil:
		return nil, noSuchDisk(target)
	case d.State != vm.DiskKept:
		return nil, refuse(CodeConflict, "disk", "disk %s is not a kept one: it belongs to VM %s, or is being deleted", d.ID, d.VMName)
	case !s.hosts.Get(d.Host).reachesStore():
		return nil, refuse(CodeConflict, "disk", "the host of disk %s is down or lacks its store", d.ID)
	default:
		return d, nil
	}
}

// Exportable returns a VM's disk, unless it is plain that an export would fail. Its host alone can tell that no guest is using it.
func (s *State) Exportable(v *VM) (*Disk, *Error) {
	switch d := s.Disk(v.Disk); {
	case d == nil:
		return nil, noDisk(v)
	case v.NextDisk != 0 && v.Transfer.To == 0:
		return nil, inTransfer(v)
	case !v.isOff():
		return nil, notOff(v, "exported")
	case !d.mayHoldData():
		return nil, refuse(CodeConflict, "vm", "VM %s has not been started since it was created or its disk was reset, so that disk holds nothing", v.Name)
	default:
		return d, s.checkNotLeft(v)
	}
}
