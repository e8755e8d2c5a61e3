package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A run is the time for which a QEMU has a disk. The disk's generation rises before and after it, which exposes every copy once the run has ended.
// A power cut leaves it unended, and a copy from within it then has the disk's own generation. So the run's link says which very file
// the guest writes to. A copy of the folder takes that link along, and it then names another file than the one beside it.

const (
	// runLink is a symbolic link, so that a full store has room for it.
	runLink = "run"
	// noFile is the link's text in a folder that has been found to be a copy.
	noFile = "none"
)

var errOldCopy = errors.New("its host has only an old copy of its disk")

// fileIdentity is the same after a power cut, and differs for a copy. It is empty for a file that cannot be examined.
// The kernel promises that of a file's handle. The birth time is only for a file system that has none, such as a container's overlay,
// since the btrfs of older kernels loses it in a power cut.
func fileIdentity(path string) string {
	if handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, 0); err == nil {
		return fmt.Sprintf("handle-%x", handle.Bytes())
	} else if !errors.Is(err, unix.EOPNOTSUPP) {
		return ""
	}
	var st unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &st) != nil {
		return ""
	}
	return fmt.Sprintf("inode-%d-born-%d.%09d", st.Ino, st.Btime.Sec, st.Btime.Nsec)
}

// Boot begins a run of a disk that no QEMU has, unless that is an old copy. EndRun must follow, even after an error.
// From here on the agent stays with this store, so what the reconciler has checked still holds when QEMU opens the file.
func (s *Store) Boot(disk id.Disk) (*Disk, error) {
	d, err := s.claim(disk)
	if err != nil {
		return nil, err
	}
	if err := d.Advance(); err != nil {
		return nil, err
	}
	return d, s.noteRun(d, fileIdentity(d.Path(LayerFile)))
}

func (s *Store) claim(disk id.Disk) (*Disk, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.catchUp(); err != nil {
		return nil, err
	}
	d, err := s.find(disk)
	if err != nil {
		return nil, err
	}
	if s.isOld(d) || s.isRefused() {
		return nil, errOldCopy
	}
	s.running[d.VM] = true
	return d, nil
}

// isRefused reports whether the log has a store, and the last survey did not find that.
func (s *Store) isRefused() bool { return s.wanted != 0 && !s.admitted }

func (s *Store) isOld(d *Disk) bool { return d.IsOld() || d.Generation < s.logged[d.Disk].Generation }

// JoinRun is Boot for a guest whose QEMU has its disk already. It writes nothing if that run has its link, and so does not wait for a store that hangs.
func (s *Store) JoinRun(of id.VM) error {
	s.mu.Lock()
	d, err := s.read(guestsDir, of.String())
	joins := d != nil && !d.Blank && !s.running[of] // A guest that is arriving has no layer yet.
	if joins {
		s.running[of] = true
	}
	s.mu.Unlock()
	if !joins || d.InRun {
		return err
	}
	return s.noteRun(d, fileIdentity(d.Path(LayerFile)))
}

// EndRun follows a guest's last write. It does nothing unless this Store has begun or joined the run, since an old copy must not catch up with the log.
func (s *Store) EndRun(of id.VM) error {
	s.mu.Lock()
	running := s.running[of]
	s.mu.Unlock()
	if !running {
		return nil
	}
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.running, of)
	}()
	d, err := s.Attached(of)
	if err != nil {
		return err
	}
	return s.endRun(d)
}

// endRun raises no disk of an earlier release that has yet to be adopted.
func (s *Store) endRun(d *Disk) error {
	if d.listed {
		if err := d.Advance(); err != nil {
			return err
		}
	}
	return errors.Join(os.RemoveAll(d.Path(runningFile)), os.RemoveAll(d.Path(runLink)), s.syncDir(d.Dir))
}

func (s *Store) noteRun(d *Disk, file string) error {
	if was, _ := readLink(d.Dir, runLink); was != file {
		next := d.Path(runLink + ".new")
		if err := cmp.Or(os.RemoveAll(next), os.Symlink(file, next), os.Rename(next, d.Path(runLink)), s.syncDir(d.Dir)); err != nil {
			return err
		}
	}
	return os.RemoveAll(d.Path(runningFile))
}

func (s *Store) runs(d *Disk) bool { return d.Attached && s.running[d.VM] }

// isCopiedInRun is vm.Folder's CopiedInRun. The caller holds the lock.
func (s *Store) isCopiedInRun(d *Disk) bool {
	if !d.InRun || d.Damage != "" || s.runs(d) {
		return false
	}
	file, _ := readLink(d.Dir, runLink)
	if file == "" {
		return s.behind || s.isBehindAnchor(d)
	}
	return s.behind || file != fileIdentity(d.Path(LayerFile))
}

// condemn records in their folders that some disks were copied in a run, before the evidence goes.
func (s *Store) condemn(disks []*Disk, copied func(*Disk) bool) (err error) {
	for _, d := range disks {
		if copied(d) {
			err = errors.Join(err, s.noteRun(d, noFile))
		}
	}
	return err
}

// settleRuns ends the runs that a power cut has left, and gives those of earlier releases their links. The caller holds the lock, and the store is the log's.
// Whatever fails here leaves a disk as it was, and the next raise tries again.
func (s *Store) settleRuns(disks []*Disk) error {
	err := s.condemn(disks, func(d *Disk) bool { return d.CopiedInRun })
	for _, d := range disks {
		switch {
		case !d.InRun || d.Damage != "" || s.isOld(d):
		case s.runs(d) && !missing(d.Path(runningFile)):
			err = errors.Join(err, s.noteRun(d, fileIdentity(d.Path(LayerFile))))
		case !s.runs(d) && !isLocked(d.Path(LayerFile)):
			err = errors.Join(err, s.endRun(d))
		}
	}
	return err
}

// Accept raises an old copy of a disk above every other that is known, which are then the old ones.
func (s *Store) Accept(spec vm.DiskSpec) error {
	d, err := s.findAccepted(spec)
	if err != nil {
		return err
	}
	return s.endRun(d)
}

func (s *Store) findAccepted(spec vm.DiskSpec) (*Disk, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d, err := s.find(spec.ID)
	if err != nil {
		return nil, err
	}
	if s.runs(d) {
		return nil, errors.New("a guest runs on it")
	}
	d.Generation = max(spec.Generation, s.readHighest().Disks[d.Disk.String()]) + lead
	return d, nil
}

// lockedDisk returns the VM of a disk in dir that a QEMU has open, if there is one.
func lockedDisk(dir string) string {
	layers, _ := fs.Glob(os.DirFS(GuestsDir(dir)), "*/*.qcow2") // The pattern is sound.
	for _, layer := range layers {
		if isLocked(filepath.Join(GuestsDir(dir), layer)) {
			return filepath.Dir(layer)
		}
	}
	return ""
}

// livingGuest returns a VM in dir whose QEMU lives, even one of an earlier release that has not locked its layer.
// No agent may have the store open, since the test takes the lock for a moment.
func livingGuest(dir string) string {
	locks, _ := fs.Glob(os.DirFS(GuestsDir(dir)), "*/"+AliveFile) // The pattern is sound.
	for _, lock := range locks {
		file, err := os.Open(filepath.Join(GuestsDir(dir), lock))
		if err != nil {
			continue
		}
		err = cmp.Or(unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.Flock(int(file.Fd()), unix.LOCK_UN))
		file.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return filepath.Dir(lock)
		}
	}
	return ""
}

// isLocked looks for the lock of OpenLayer, and for those that QEMU keeps on each image that it has open.
func isLocked(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}
