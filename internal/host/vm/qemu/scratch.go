package qemu

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// scratchFile is in a guest's folder while its QEMU holds an instant.
const scratchFile = "scratch"

// scratch is that file as the agent has it. Only the agent that made it ever reads its instant, and that holds a lock for as long as it may.
type scratch struct {
	*os.File
	// lock is opened apart, since QEMU gets the other descriptor, and would keep a lock on that.
	lock *os.File
}

// createScratch never reuses a file, to which QEMU might still write for an earlier instant. The caller closes it even after an error.
func createScratch(path string, size int64) (s scratch, err error) {
	if err := os.RemoveAll(path); err != nil {
		return s, err
	}
	s.File, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return s, err
	}
	s.lock, err = openLocked(path, unix.LOCK_EX)
	if err != nil {
		return s, err
	}
	return s, s.Truncate(size)
}

func (s scratch) close() {
	s.Close()
	s.lock.Close()
}

func openLocked(path string, how int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), how); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// emptyIfAbandoned frees the room of a scratch file whose agent has ended. QEMU goes on filling that until another agent comes.
func emptyIfAbandoned(path string) {
	if file, err := openLocked(path, unix.LOCK_EX|unix.LOCK_NB); err == nil {
		_, _ = file.Truncate(0), file.Close() // The next agent deletes it in any case.
	}
}
