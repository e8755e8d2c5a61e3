package disks

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// volume is what lies in a store's place. Its id is zero if it is no store.
type volume struct {
	id         id.Store
	generation vm.Generation
	folders    map[id.Disk]*folder
}

// folder is a disk's files, with what only the simulation knows of them.
type folder struct {
	vm.Folder
	owner id.Tenant
	made  id.Epoch
	// last is the newest write that it holds. It is nil until a guest has booted from it.
	last *write
	// source is the disk that it was copied from, until its first boot.
	source id.Disk
	writes int
}

// write is one of a guest's, in one history of the log.
type write struct {
	before *write
	epoch  id.Epoch
	// content is what it left on the disk. restored says that a snapshot gave that, and no guest.
	content  content
	restored bool
}

func (f *folder) content() content { return cmp.Or(f.last, new(write)).content }

func (f *folder) holds(wanted *write) bool {
	w := f.last
	for w != nil && w != wanted {
		w = w.before
	}
	return w == wanted
}

func newVolume(store id.Store) *volume { return &volume{id: store, folders: map[id.Disk]*folder{}} }

func (v *volume) sorted() (folders []*folder) {
	for _, disk := range slices.Sorted(maps.Keys(v.folders)) {
		folders = append(folders, v.folders[disk])
	}
	return folders
}

func (v *volume) survey(fresh bool) *vm.Inventory {
	found := &vm.Inventory{ID: v.id, Generation: v.generation, Fresh: fresh, HoldsMiB: storeMiB}
	for _, f := range v.sorted() {
		found.Folders = append(found.Folders, f.Folder)
	}
	return found
}

func (v *volume) occupant(of id.VM) *folder {
	for _, f := range v.sorted() {
		if f.Attached && f.VM == of {
			return f
		}
	}
	return nil
}

func (v *volume) copied() *volume {
	twin := &volume{v.id, v.generation, map[id.Disk]*folder{}}
	for disk, f := range v.folders {
		twin.folders[disk] = new(*f)
	}
	return twin
}

func (v *volume) reserve(disk *vm.DiskSpec) {
	if v.folders[disk.ID] == nil {
		v.folders[disk.ID] = &folder{Folder: vm.Folder{Disk: disk.ID, Tenant: disk.Tenant, VM: disk.VM, Blank: true}}
	}
	if f := v.folders[disk.ID]; disk.Unmeasured {
		f.SizeMiB, f.BaseMiB = imageMiB, imageFileMiB
	}
}

func (f *folder) makeBlank(disk *vm.DiskSpec, epoch id.Epoch) {
	f.Blank, f.Generation, f.SizeMiB, f.BaseMiB = false, 1, max(disk.SizeMiB, imageMiB), imageFileMiB
	f.owner, f.made, f.last = disk.Tenant, epoch, nil
}
