package store

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Only a write shows whether a store takes writes. A file system that has given up after an error, or whose device hangs, looks sound to statfs.

const trialFile, trialProgram = "trial", "palisade-trial"

// A child makes the write. No signal ends a process whose write hangs, and an agent that cannot end keeps the next from starting.
// Any program that has this package can be that child. Its descriptor 3 is the store, and its argument, if any, is the note of the beat.
// It prints the number of its error, if it has one.
func init() {
	if os.Args[0] != trialProgram {
		return
	}
	const dir = "/proc/self/fd/3"
	if errno, failed := errors.AsType[unix.Errno](writeInPlace(filepath.Join(dir, trialFile), []byte("\n"))); failed {
		_, _ = os.Stdout.WriteString(strconv.Itoa(int(errno))) // The agent may have gone.
	} else if len(os.Args) > 1 {
		_ = beat(dir, os.Args[1]) // The one before still holds.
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
	outcome := s.startTrial()
	s.mu.Unlock()
	select {
	case errno := <-outcome:
		s.mu.Lock()
		defer s.mu.Unlock()
		s.trial = trial{errno: errno}
	case <-ctx.Done():
	}
}

// startTrial gives zero if there is no child, since that says nothing of the store. The caller holds the lock.
func (s *Store) startTrial() <-chan unix.Errno {
	outcome := make(chan unix.Errno, 1)
	dir, err := os.OpenFile(s.dir, unix.O_PATH, 0)
	if err != nil {
		close(outcome)
		return outcome
	}
	defer dir.Close()
	var printed strings.Builder
	child := exec.Cmd{Path: "/proc/self/exe", Args: []string{trialProgram}, Env: []string{"GOMAXPROCS=1"}, Stdout: &printed, ExtraFiles: []*os.File{dir}}
	if len(s.running) > 0 && !s.behind {
		child.Args = append(child.Args, s.beatNote)
	}
	if !s.admitted || child.Start() != nil {
		close(outcome)
		return outcome
	}
	go func() {
		_ = child.Wait() // What it has printed tells all.
		errno, _ := strconv.Atoi(printed.String())
		outcome <- unix.Errno(errno)
	}()
	return outcome
}

// writeInPlace returns once the start of a file would survive a power cut.
func writeInPlace(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|unix.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.Write(data)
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
