package repository

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// openStopped opens a folder, and stops the process that is its worker.
func openStopped(t *testing.T, dir string) (*folder, *os.Process) {
	f := open(t, vm.Location{Address: dir}).Backend.(*settling).Backend.(*folder)
	all, err := procfs.AllProcs()
	must(t, err)
	i := slices.IndexFunc(all, func(p procfs.Proc) bool {
		files, _ := p.FileDescriptorTargets() // Others may have ended.
		return slices.Contains(files, dir)
	})
	if i < 0 || all[i].PID == os.Getpid() {
		t.Fatal("no other process has the folder open")
	}
	worker, err := os.FindProcess(all[i].PID)
	must(t, err)
	must(t, worker.Signal(syscall.SIGSTOP))
	t.Cleanup(func() { _ = worker.Kill() }) // It may have ended.
	must(t, unix.Waitid(unix.P_PID, worker.Pid, new(unix.Siginfo), unix.WSTOPPED, nil))
	return f, worker
}

// startPut returns once the write is under way.
func startPut(ctx context.Context, f *folder) <-chan error {
	written := make(chan error, 1)
	go func() { written <- f.Put(ctx, "series/object", []byte("late")) }()
	for f.calling.TryLock() {
		f.calling.Unlock()
		time.Sleep(time.Millisecond)
	}
	return written
}

func TestAWriteThatAWorkerStoresAfterItWasGivenUpIsAccountedFor(t *testing.T) {
	dir := t.TempDir()
	f, worker := openStopped(t, dir)
	ctx, giveUp := context.WithCancel(t.Context())
	written := startPut(ctx, f)
	giveUp()
	fails(t, <-written, context.Canceled.Error())
	must(t, f.Close())

	sweeper := open(t, vm.Location{Address: dir})
	_, err := sweeper.Remains(t.Context(), "series")
	fails(t, err, "may still store")
	must(t, worker.Signal(syscall.SIGCONT))
	for f.isWriting("series") {
		time.Sleep(time.Millisecond)
	}
	if left, err := sweeper.Remains(t.Context(), "series"); len(left) != 1 {
		t.Errorf("what remains is %q: %v", left, err)
	}
}

func TestAWorkerThatDiesConfirmsNoWriteAndDeniesNoObject(t *testing.T) {
	f, worker := openStopped(t, t.TempDir())
	written := startPut(t.Context(), f)
	must(t, worker.Kill())
	if <-written == nil {
		t.Error("the write is confirmed")
	}
	if _, err := f.Get(t.Context(), "series/object", make([]byte, 9)); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a read gives %v", err)
	}
}
