package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// An unreadFolder cannot be read far enough to say which disk it is. Its name still gives its VM, so only that VM's disks are in doubt.
// None of those that are not found elsewhere counts as absent, and nothing is done to the folder on a guess.
type unreadFolder struct {
	parent, name string
	vm           id.VM
	err          error
}

func (u unreadFolder) mayBe(disk vm.DiskSpec) bool {
	return disk.VM == u.vm || strings.HasSuffix(u.name, disk.ID.String())
}

// damage leaves the path out, since the VM's tenant may come to see it.
func (u unreadFolder) damage() string {
	return "its folder cannot be read: " + withoutPath(u.err).Error()
}

func (u unreadFolder) problem() string {
	return fmt.Sprintf("its store's folder %s/%s cannot be read (repair the file system, or move that folder out of the store): %v", u.parent, u.name, u.err)
}

// doubt is nil unless the disk may be one of the folders.
func doubt(unread []unreadFolder, disk vm.DiskSpec) error {
	if i := slices.IndexFunc(unread, func(u unreadFolder) bool { return u.mayBe(disk) }); i >= 0 {
		return errors.New(unread[i].damage())
	}
	return nil
}

// addDoubted lists as damaged each disk that may hold data, and that can only be in an unread folder if it is here at all.
func addDoubted(found *vm.Inventory, want *vm.Assignment, unread []unreadFolder) {
	for _, u := range unread {
		found.Incomplete, found.Problem = true, cmp.Or(found.Problem, u.problem())
		vacant, spec := u.parent == guestsDir, want.Spec(u.vm)
		for _, disk := range want.Disks {
			if !u.mayBe(disk) || disk.State == vm.DiskNew || disk.State == vm.DiskStaged || slices.ContainsFunc(found.Folders, func(f vm.Folder) bool { return f.Disk == disk.ID }) {
				continue
			}
			attached := vacant && (spec == nil || spec.Disk == disk.ID)
			vacant = vacant && !attached
			found.Folders = append(found.Folders, vm.Folder{Disk: disk.ID, Tenant: disk.Tenant, VM: disk.VM, Attached: attached, Damage: u.damage()})
		}
	}
}

// listAll is list for work that must not pass a folder over.
func (s *Store) listAll() ([]*Disk, error) {
	disks, unread, err := s.list()
	if len(unread) > 0 {
		return nil, unread[0].err
	}
	return disks, err
}
