package qemu

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// scratchFile is in a guest's folder while its QEMU holds an instant.
	scratchFile = "scratch"
	// emptiedMode marks a scratch file that has lost its data. A mode takes no room in a full store.
	emptiedMode = 0o200
)

// scratch is that file as the agent has it. Only the agent that made it ever reads its instant. That agent locks as many
// bytes of the file as it may take in the store, so the trimmer knows the bound while the agent is frozen, and finds none once it has ended.
type scratch struct {
	*os.File
	// lock is opened apart, since QEMU gets the other descriptor, and would keep a lock on that.
	lock *os.File
}

// createScratch never reuses a file, to which QEMU might still write for an earlier instant. The caller closes it even after an error.
func createScratch(path string, size, spare int64) (s scratch, err error) {
	if err := discardScratch(path); err != nil {
		return s, err
	}
	s.File, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return s, err
	}
	s.lock, err = os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return s, err
	}
	if err := s.allow(spare); err != nil {
		return s, err
	}
	return s, s.Truncate(size) // The trimmer passes over the file until it has a size.
}

// allow lets the file grow by half of the store's spare room, since a host takes two snapshots at a time.
func (s scratch) allow(spare int64) error {
	end := roomOf(s.stat()) + max(spare, 0)/2 + 1
	return errors.Join(
		unix.FcntlFlock(s.lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Len: end}),
		unix.FcntlFlock(s.lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK, Start: end}))
}

// stat takes a file that it cannot examine for emptied.
func (s scratch) stat() (st unix.Stat_t) {
	if unix.Fstat(int(s.Fd()), &st) != nil {
		st.Mode = emptiedMode
	}
	return st
}

func roomOf(st unix.Stat_t) int64 { return st.Blocks * 512 }

// emptied reports whether what was read before the call may have zeros in place of data.
func (s scratch) emptied() bool { return s.stat().Mode&0o777 == emptiedMode }

func (s scratch) close() {
	s.Close()
	s.lock.Close()
}

// discardScratch frees a scratch file's room even if QEMU still has it open, as a paused one does.
func discardScratch(path string) error {
	if err := os.Chmod(path, emptiedMode); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := os.Truncate(path, 0); err != nil {
		return err
	}
	return os.Remove(path)
}

// trimScratch empties a scratch file that takes more room than an agent allows. QEMU goes on filling that until an agent stops it.
func trimScratch(path string) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer file.Close()
	s := scratch{File: file}
	st := s.stat()
	allowed := unix.Flock_t{Type: unix.F_WRLCK, Start: roomOf(st), Len: 1}
	if st.Size > 0 && unix.FcntlFlock(s.Fd(), unix.F_OFD_GETLK, &allowed) == nil && allowed.Type == unix.F_UNLCK {
		_ = s.Chmod(emptiedMode)
	}
	if s.emptied() { // The mark comes first, so that no agent stores the zeros.
		_ = s.Truncate(0) // An agent deletes it in any case.
	}
}
