package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Only a write shows whether a store takes writes. A file system that has given up after an error, or whose device hangs, looks sound to statfs.

const trialFile = "trial"

// trial is what became of the last such write.
type trial struct {
	// began is zero unless another is under way.
	began time.Time
	err   error
}

// TryWriting blocks for as long as the store does. The next surveys report the outcome. It writes to no folder that is not the log's store.
func (s *Store) TryWriting() {
	s.mu.Lock()
	s.trial.began = time.Now()
	admitted := os.SameFile(s.admitted, s.folder())
	s.mu.Unlock()
	var err error
	if admitted {
		err = writeTrial(filepath.Join(s.dir, trialFile))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.trial = trial{err: err}
}

func writeTrial(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|unix.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.WriteString("\n")
	return err
}

// problem leaves a full store to the measurement of its room, which sees at once when that ends.
func (t trial) problem(now time.Time) string {
	failure, failed := errors.AsType[*fs.PathError](t.err)
	switch {
	case !t.began.IsZero() && now.Sub(t.began) > vm.StorePatience:
		return vm.StoreHangs
	case !failed || errors.Is(failure, unix.ENOSPC):
		return ""
	}
	return "its store takes no writes: " + failure.Err.Error()
}
