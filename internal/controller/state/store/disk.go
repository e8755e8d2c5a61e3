package store

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// RoomFor is how much more of the store a disk of that size on that image would reserve.
func (h *HostEntry) RoomFor(sizeMiB int, base model.BaseFile) int {
	if base.Image != 0 && h.bases.Get(base) > 0 {
		return vm.LayerRoomMiB(sizeMiB)
	}
	return vm.LayerRoomMiB(sizeMiB) + base.SizeMiB
}

// reserve adds a disk's room to its host's, or with by = -1 takes it off. One that is being deleted has none, so its VM's successor need not wait.
func (s *Txn) reserve(h *HostEntry, d *model.Disk, by int) {
	if d == nil || d.State == vm.DiskDeleting {
		return
	}
	base := d.BaseFile()
	if by > 0 {
		h.ReservedMiB += h.RoomFor(d.SizeMiB, base)
	}
	cow.Count(&h.bases, s.gen, base, by)
	if by < 0 {
		h.ReservedMiB -= h.RoomFor(d.SizeMiB, base)
	}
}

// Disk returns a disk of any tenant, or nil.
func (s *View) Disk(target id.Disk) *model.Disk { return s.disks.Get(target) }

// Disks lists the disks of one host, or with zero of all. It looks at no more than limit, so keep may leave a page short.
func (s *View) Disks(on id.Host, cursor string, limit int, keep func(*model.Disk) bool) model.Page[*model.Disk] {
	index := &s.disks
	if h := s.hosts.Get(on); h != nil {
		index = &h.disks
	}
	after, _ := id.ParseDisk(cursor)
	all := page(index, after, limit, id.Disk.String, func(_ id.Disk, d *model.Disk) (*model.Disk, bool) { return d, true })
	all.Items = slices.DeleteFunc(all.Items, func(d *model.Disk) bool { return !keep(d) })
	return all
}

// StoreDisk is the only writer of the disks and their indexes.
func (s *Txn) StoreDisk(diff model.Diff[model.Disk]) {
	d := diff.Either()
	h := s.EditHost(d.Host)
	if diff.After == nil {
		s.disks.Delete(s.gen, d.ID)
		h.disks.Delete(s.gen, d.ID)
	} else {
		s.disks.Set(s.gen, d.ID, d)
		h.disks.Set(s.gen, d.ID, d)
	}
	s.indexStaged(diff)
	s.indexLeft(diff)
	s.indexNoting(diff)
	s.countReaders(diff)
	kept := func(d *model.Disk) int { return model.CountTrue(d != nil && d.State == vm.DiskKept) }
	s.UpdateHost(h, func() {
		s.reserve(h, diff.Before, -1)
		s.reserve(h, diff.After, +1)
		h.KeptDisks += kept(diff.After) - kept(diff.Before)
	})
}

// CheckKeepsNothing refuses to forget a kept disk, unless it has been discarded and its host is still away.
func (h *HostEntry) CheckKeepsNothing() *model.Error {
	for _, d := range h.disks.All() {
		if d.State == vm.DiskKept && (!d.Discarded || h.ReachesStore()) {
			return model.Refuse(model.CodeInUse, "host", "host %s still keeps %d disks that no VM has, such as %s; export or delete them first", h.Name, h.KeptDisks, d.ID)
		}
	}
	return nil
}

func NoSuchDisk(target id.Disk) *model.Error {
	return model.Refuse(model.CodeNotFound, "disk", "there is no disk %s", target)
}

// ImageOf is for a disk that is InUse.
func (s *View) ImageOf(d *model.Disk) *model.Image { return s.OriginOf(s.FindVM(d.VM)) }

// OriginOf returns the image of a VM that has a disk. A snapshot counts as an image that has been measured, and that takes no room.
func (s *View) OriginOf(v *model.VM) *model.Image {
	if v.Snapshot != 0 || v.Recovering != 0 {
		return &model.Image{DiskMiB: v.DiskMiB}
	}
	return s.Image(v.Image)
}

// AllDisks lists the disks by id.
func (s *View) AllDisks() []*model.Disk { return s.disks.Values() }

// DiskCount is how many disks there are.
func (s *View) DiskCount() int { return s.disks.Len() }
