package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// room is what the latest survey knew of the store's space.
type room struct {
	promises []promise
	// holdsMiB follows what the store holds only in steps, since each change of it is a command in the log.
	holdsMiB uint64
	// peak is the most that the store's own files have lately taken, and peakAt is when.
	peak   int64
	peakAt time.Time
}

// freeingTime is how long a file system may take to count the blocks of a deleted file as free.
const freeingTime = 30 * time.Second

// promise is the room that a disk may yet grow to. dir is empty until it has a folder.
type promise struct {
	dir   string
	bytes int64
}

func (r *room) promise(want *vm.Assignment, disks []*Disk) {
	dirs := map[id.Disk]string{}
	for _, d := range disks {
		dirs[d.Disk] = d.Dir
	}
	r.promises = nil
	for _, d := range disks {
		if d.Rescue.SizeMiB != 0 && !want.Store.Overcommit {
			r.promises = append(r.promises, promise{d.Path(rescueDir), int64(vm.LayerRoomMiB(int(d.Rescue.SizeMiB))) << 20})
		}
	}
	for _, spec := range want.Disks {
		if !want.Store.Overcommit && spec.State != vm.DiskKept && spec.State != vm.DiskDeleting {
			r.promises = append(r.promises, promise{dirs[spec.ID], int64(vm.LayerRoomMiB(int(spec.SizeMiB))) << 20})
		}
	}
}

func (r *room) measure(dir string, now time.Time) (holdsMiB uint64, problem string) {
	space, err := spaceOf(dir)
	if err != nil {
		return r.holdsMiB, "its store cannot be measured: " + err.Error()
	}
	r.follow(space.free, stored(dir), now)
	switch {
	case space.readOnly:
		problem = "its store is read-only"
	case space.full():
		problem = "its store is full"
	}
	return r.holdsMiB, problem
}

// follow takes a measurement. Room that the store has just given up is neither stored nor free yet, and is not counted as lost.
func (r *room) follow(free, stored int64, now time.Time) {
	if stored >= r.peak || now.Sub(r.peakAt) > freeingTime {
		r.peak, r.peakAt = stored, now
	}
	const steps = 32
	least, most, step := uint64(free+stored)>>20, uint64(free+r.peak)>>20, r.holdsMiB/steps
	if least > r.holdsMiB+step || most+step < r.holdsMiB {
		r.holdsMiB = least
	}
}

// space is a file system's.
type space struct {
	free, total int64
	readOnly    bool
}

func spaceOf(dir string) (space, error) {
	var st unix.Statfs_t
	if err := unix.Statfs(dir, &st); err != nil {
		return space{}, fmt.Errorf("%s: %w", dir, err)
	}
	s := space{free: int64(st.Bavail) * st.Bsize, total: int64(st.Blocks) * st.Bsize, readOnly: st.Flags&unix.ST_RDONLY != 0}
	if st.Files > 0 && st.Ffree == 0 {
		s.free = 0
	}
	return s, nil
}

// margin is the room that manifests, records and logs can always count on.
func (s space) margin() int64 { return min(max(s.total/100, 1<<20), 256<<20) }

func (s space) full() bool { return s.free < s.margin() }

// Full reports whether a guest that writes would fail for want of room.
func (s *Store) Full() bool {
	space, err := spaceOf(s.dir)
	return err != nil || space.full()
}

// Spare returns how many free bytes no disk's layer has been promised. It is negative if some cannot have theirs.
func (s *Store) Spare() int64 {
	s.mu.Lock()
	promises := slices.Clone(s.room.promises)
	s.mu.Unlock()
	space, _ := spaceOf(s.dir) // a store that cannot be measured has no room
	spare := space.free - space.margin()
	for _, p := range promises {
		if p.dir != "" {
			p.bytes -= allocated(filepath.Join(p.dir, LayerFile)) + allocated(filepath.Join(p.dir, IncomingFile))
		}
		spare -= max(p.bytes, 0)
	}
	return spare
}

func statOf(path string) (st unix.Stat_t, err error) {
	err = unix.Stat(path, &st)
	return st, err
}

const statBlock = 512

// allocated is zero for a file that is missing.
func allocated(path string) int64 {
	st, _ := statOf(path)
	return st.Blocks * statBlock
}

// stored adds up the files that are the store's own, and counts one that has several names once.
func stored(dir string) (bytes int64) {
	counted := map[uint64]bool{}
	for _, own := range []string{guestsDir, detachedDir, keptDir, imagesDir, uploadsDir} {
		_ = filepath.WalkDir(filepath.Join(dir, own), func(path string, _ fs.DirEntry, walkErr error) error {
			if st, err := statOf(path); errors.Join(walkErr, err) == nil && !counted[st.Ino] {
				counted[st.Ino], bytes = true, bytes+st.Blocks*statBlock
			}
			return nil // a file that has just gone takes no room
		})
	}
	return bytes
}
