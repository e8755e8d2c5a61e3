package store

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Only a write shows whether a store takes writes. A file system that has given up after an error, or whose device hangs, looks sound to statfs.

const trialFile, trialProgram = "trial", "palisade-trial"

// A child makes the write. No signal ends a process whose write hangs, and an agent that cannot end keeps the next from starting.
// Any program that has this package can be that child. It prints the number of its error, if it has one.
func init() {
	if os.Args[0] != trialProgram {
		return
	}
	if errno, failed := errors.AsType[unix.Errno](writeTrial(os.Args[1])); failed {
		_, _ = os.Stdout.WriteString(strconv.Itoa(int(errno))) // The agent may have gone.
	}
	syscall.Exit(0)
}

// trial is what became of the last such write.
type trial struct {
	// began is zero unless another is under way.
	began time.Time
	errno unix.Errno
}

// TryWriting blocks for as long as the store does, or until ctx ends. The next surveys report the outcome.
// It writes to no folder that is not the log's store.
func (s *Store) TryWriting(ctx context.Context) {
	s.mu.Lock()
	s.trial.began = time.Now()
	admitted := os.SameFile(s.admitted, s.folder())
	s.mu.Unlock()
	var errno unix.Errno
	if admitted {
		outcome := make(chan unix.Errno, 1)
		go func() { outcome <- runTrial(filepath.Join(s.dir, trialFile)) }()
		select {
		case errno = <-outcome:
		case <-ctx.Done():
			return
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.trial = trial{errno: errno}
}

func runTrial(path string) unix.Errno {
	child := exec.Cmd{Path: "/proc/self/exe", Args: []string{trialProgram, path}, Env: []string{"GOMAXPROCS=1"}}
	printed, _ := child.Output() // A child that cannot run says nothing of the store.
	errno, _ := strconv.Atoi(string(printed))
	return unix.Errno(errno)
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
	switch {
	case !t.began.IsZero() && now.Sub(t.began) > vm.StorePatience:
		return vm.StoreHangs
	case t.errno == 0 || t.errno == unix.ENOSPC:
		return ""
	}
	return "its store takes no writes: " + t.errno.Error()
}
