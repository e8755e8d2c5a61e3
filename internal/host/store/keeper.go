package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// keeper is an agent's hold on its store. It keeps the log's store sealed, and stays with that whatever is mounted in its place.
// It turns to another folder only while no guest runs and no disk is being made, and then only at its start, at an adoption, or if the log refuses the one that it has.
// A folder that the log refuses is not sealed, so that the operator can take it away.
type keeper struct {
	seal
	// fd is the descriptor behind the Store's Dir. What it stands for changes, and its number does not. It is never closed, so that no path comes to lead to another file.
	fd     int
	sealed bool
	// writer is a file of the sealed store that is open for writing, so the kernel refuses to make its file system read-only.
	// A remount with any option asks for that, since mount(8) takes the other options from the seal's cover.
	writer *os.File
}

// OpenSealed is Open for the agent, which needs root for it. It seals the store at once, since guests may run in it before the log is heard.
func OpenSealed(place string) (*Store, error) {
	seal, err := sealOf(place)
	if err != nil {
		return nil, err
	}
	s := Open(place)
	s.keeper, s.unconfirmed = &keeper{seal: seal}, unconfirmed(filepath.Join(filepath.Dir(seal.pin), "unconfirmed"))
	if s.keeper.fd, err = seal.openVoid(); err != nil {
		return nil, err
	}
	s.dir = descriptorPath(s.keeper.fd)
	if err := s.takeOver(); err != nil {
		return nil, fmt.Errorf("cannot seal the store: %w", err)
	}
	return s, nil
}

func (s *Store) takeOver() error {
	pinned, err := s.keeper.isPinned()
	if pinned {
		err = s.holdSealed()
	}
	if err == nil {
		err = s.followPlace(true)
	}
	if err != nil || s.keeper.sealed || !holdsDisks(s.place) {
		return err
	}
	return s.holdSealed()
}

// openVoid returns a folder that has been removed, in which nothing can be found or made.
func (s seal) openVoid() (int, error) {
	run := filepath.Dir(s.pin)
	if err := os.MkdirAll(run, 0o700); err != nil {
		return 0, err
	}
	dir, err := os.MkdirTemp(run, "void")
	if err != nil {
		return 0, err
	}
	fd, err := unix.Open(dir, unix.O_PATH|unix.O_CLOEXEC, 0)
	return fd, errors.Join(err, os.Remove(dir))
}

// point makes the Store's Dir lead where a descriptor does, and closes that.
func (k *keeper) point(fd int, err error) error {
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return unix.Dup3(fd, k.fd, unix.O_CLOEXEC)
}

func (s *Store) hold(fd int, err error) error {
	s.admitted = false
	if errors.Is(err, fs.ErrNotExist) {
		fd, err = s.keeper.openVoid()
	}
	return s.keeper.point(fd, err)
}

func (s *Store) holdSealed() error {
	if err := s.keeper.makePin(); err != nil {
		return err
	}
	if err := s.hold(s.keeper.openWritable()); err != nil {
		return err
	}
	s.keeper.sealed = true
	_ = s.keeper.cover() // Each survey tries again, and reports a failure.
	return nil
}

func (s *Store) isHidden() bool { return !sameFile(s.place, s.dir) }

func (s *Store) isIdle() bool {
	return len(s.running) == 0 && s.staying == 0 && lockedDisk(s.dir) == ""
}

// Stay keeps the agent with its store until done is called. It is for work that writes a file and then takes that by its path,
// where a copy of the store would have only the file's start.
func (s *Store) Stay() (done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.staying++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.staying--
	}
}

// followPlace turns to what is in the store's place now. It lets go of a sealed store for that only if it may.
func (s *Store) followPlace(mayLeave bool) error {
	k := s.keeper
	if k == nil || !s.isHidden() || k.sealed && (!mayLeave || !s.isIdle()) {
		return nil
	}
	if k.sealed {
		if err := s.letGo(); err != nil {
			return err
		}
	}
	return s.hold(cloneMount(s.place, writable))
}

func (s *Store) letGo() error {
	s.keeper.writer.Close()
	s.keeper.sealed, s.keeper.writer = false, nil
	return s.keeper.lift()
}

// surveySealed is survey for a Store that has a keeper. No folder counts as the store until it is sealed.
func (s *Store) surveySealed(want *vm.Assignment) (*vm.Inventory, error) {
	if err := s.followPlace(!s.admitted || want.Store.Adopt != 0); err != nil {
		return nil, err
	}
	found := s.survey(want)
	if s.admitted && !s.keeper.sealed {
		if err := s.holdSealed(); err != nil {
			return nil, err
		}
		found = s.survey(want)
	}
	refused := s.isRefused() && found.Unreadable == "" && want.Store.Adopt == 0
	switch {
	case !s.keeper.sealed:
	case refused && s.isIdle():
		_ = s.letGo() // A seal that stays harms no disk.
	default:
		found.Problem = cmp.Or(found.Problem, s.mendSeal())
	}
	return found, nil
}

// mendSeal puts back whatever of the seal has been unmounted, and covers new mounts of the store. It returns the problem that is left.
func (s *Store) mendSeal() (problem string) {
	if s.keeper.writer == nil {
		s.keeper.writer, _ = os.OpenFile(filepath.Join(s.dir, trialFile), os.O_WRONLY, 0) // The first trial makes it, and reports a store that takes no writes.
	}
	mend := s.keeper.apply
	if s.isHidden() {
		mend = s.keeper.cover
		problem = "qemu/ shows another folder than its store, which the next boot would not find (put the store back there, or drain the host and accept that folder)"
	}
	if err := mend(); err != nil {
		return "its store cannot be sealed: " + err.Error()
	}
	return problem
}
