package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// A seal keeps every other program from changing a store, so that no copy can take the place of a disk.
//
// It is made of mounts, and so outlasts the agent and ends with the host's boot. The pin is a read-only mount of the store in
// its RunDir, which no later mount hides. A cover is a read-only mount of the store over itself, wherever else a path leads to it.
// The agent writes through a clone of a mount, which has no path.
type seal struct{ place, pin string }

func sealOf(place string) (seal, error) {
	run, err := RunDir(place)
	return seal{place, filepath.Join(run, "store")}, err
}

// Seal seals the store that is in a place. It leaves a folder alone that has none, since that may only lack its mount.
func Seal(place string) error {
	s, err := sealOf(place)
	if err != nil || !holdsDisks(place) {
		return err
	}
	return s.apply()
}

// Unseal lets other programs change or unmount the store in a place. It refuses while a guest runs there. No agent may have the store open.
func Unseal(place string) error {
	s, err := sealOf(place)
	if err != nil {
		return err
	}
	if err := s.makePin(); errors.Is(err, fs.ErrNotExist) { // Only a pin leads to the covers.
		return nil
	} else if err != nil {
		return err
	}
	if busy := cmp.Or(lockedDisk(s.pin), livingGuest(s.pin)); busy != "" {
		return fmt.Errorf("the store stays sealed, since %s runs in it", busy)
	}
	return s.lift()
}

func holdsDisks(dir string) bool {
	return !missing(filepath.Join(dir, identityFile)) || !missing(GuestsDir(dir)) || !missing(filepath.Join(dir, keptDir))
}

func (s seal) apply() error {
	if err := s.makePin(); err != nil {
		return err
	}
	return s.cover()
}

// makePin keeps a pin that is there, since guests may run in that store whatever the place shows now.
func (s seal) makePin() error {
	return s.inTurn(func(mounts mountTable) error {
		if mounts.at(s.pin) != nil {
			return nil
		}
		if err := os.MkdirAll(s.pin, 0o700); err != nil {
			return err
		}
		return bindReadOnly(s.place, s.pin)
	})
}

// inTurn keeps two programs from making the same mount.
func (s seal) inTurn(do func(mountTable) error) error {
	run := filepath.Dir(s.pin)
	if err := os.MkdirAll(run, 0o700); err != nil {
		return err
	}
	return whileLocked(run, func() error {
		mounts, err := readMounts()
		if err != nil {
			return err
		}
		return do(mounts)
	})
}

func (s seal) isPinned() (bool, error) {
	mounts, err := readMounts()
	return mounts.at(s.pin) != nil, err
}

// cover covers each writable path to the pinned store, or to a part of it.
func (s seal) cover() error {
	return s.inTurn(func(mounts mountTable) (err error) {
		for v := range s.views(mounts) {
			if !isReadOnly(v.through) {
				err = errors.Join(err, bindReadOnly(v.path, v.path))
			}
		}
		return err
	})
}

// lift leaves a cover in place that a later mount hides.
func (s seal) lift() error {
	return s.inTurn(func(mounts mountTable) (err error) {
		for v := range s.views(mounts) {
			if v.path != s.pin && isReadOnly(v.through) && mounts.isBoundOverItself(v.through) {
				err = errors.Join(err, unmount(v.path))
			}
		}
		if err != nil || mounts.at(s.pin) == nil {
			return err
		}
		return unmount(s.pin)
	})
}

// openWritable returns the pinned store in a writable mount that has no path. It clones the widest mount that leads there, which is at
// least the pin. The kernel names an open file from the root of its mount, so tools such as lsof then show as much of its true path as they can.
func (s seal) openWritable() (int, error) {
	mounts, err := readMounts()
	pin := mounts.at(s.pin)
	if pin == nil {
		return 0, cmp.Or(err, errors.New("its pin has gone"))
	}
	slices.SortStableFunc(mounts, func(a, b *mountinfo.Info) int { return cmp.Compare(len(a.Root), len(b.Root)) })
	for _, m := range mounts {
		below, ok := within(m.Root, pin.Root)
		if !ok || below == "." || !sameDevice(m, pin) || !leadsThrough(m.Mountpoint, m) {
			continue
		}
		if fd, err := openInClone(m.Mountpoint, below); err == nil {
			if sameFile(descriptorPath(fd), s.pin) { // It may have been renamed since.
				return fd, nil
			}
			unix.Close(fd)
		}
	}
	return cloneMount(s.pin, writable)
}

// view is a path to the store or to a part of it, and the mount through which that leads.
type view struct {
	path    string
	through *mountinfo.Info
}

// views passes over a path that another mount hides. It asks that just before each step, since a mount may propagate from one view to the next.
func (s seal) views(mounts mountTable) iter.Seq[view] {
	pin := mounts.at(s.pin)
	return func(yield func(view) bool) {
		for _, m := range mounts {
			if pin == nil || !sameDevice(m, pin) {
				continue
			}
			v := view{m.Mountpoint, m}
			if below, ok := within(m.Root, pin.Root); ok {
				v.path = filepath.Join(m.Mountpoint, below)
			} else if _, ok := within(pin.Root, m.Root); !ok {
				continue
			}
			if leadsThrough(v.path, m) && !yield(v) {
				return
			}
		}
	}
}
