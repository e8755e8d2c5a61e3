package repository

import (
	"errors"
	"io"
	"net"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/disktest"
)

func TestCallsThatHangOnOneMountHoldNoOtherUp(t *testing.T) {
	dir := t.TempDir()
	dead := mountAt(dir)
	for range cap(dead.calls) {
		dead.calls <- struct{}{}
	}
	must(t, open(t, vm.Location{Address: t.TempDir()}).Mark(t.Context(), 1))
	disktest.MountShared(t, dir, "mount -t tmpfs fresh $1")
	must(t, open(t, vm.Location{Address: dir}).Mark(t.Context(), 1))
}

func TestAProgramHasNoFileOfItsFolderOpen(t *testing.T) {
	dir := t.TempDir()
	r := open(t, vm.Location{Address: dir})
	must(t, r.Mark(t.Context(), 1))
	descriptors, err := filepath.Glob("/proc/self/fd/*")
	must(t, err)
	for _, descriptor := range descriptors {
		if file, _ := os.Readlink(descriptor); strings.HasPrefix(file, dir) {
			t.Errorf("%s is open", file)
		}
	}
}

// withNoChild has the test's own process be the worker, so that beforeSync and package synctest reach it.
func withNoChild(t *testing.T) {
	plain := startWorker
	t.Cleanup(func() { startWorker = plain })
	startWorker = func() (io.ReadWriteCloser, error) {
		near, far := net.Pipe()
		go serveFiles(far)
		return near, nil
	}
}

func beforeSync(t *testing.T, do func(root *os.Root, dir string)) {
	plain := syncFolder
	t.Cleanup(func() { syncFolder = plain })
	syncFolder = func(root *os.Root, dir string) error {
		do(root, dir)
		return plain(root, dir)
	}
}

func TestAPowerCutUndoesNoSweep(t *testing.T) {
	withNoChild(t)
	r := open(t, vm.Location{Address: t.TempDir()})
	r.Workers = 1
	durable := map[string][]string{}
	beforeSync(t, func(root *os.Root, dir string) {
		if _, err := root.Stat(dir); err == nil {
			durable[dir], _ = r.List(t.Context(), dir)
		}
	})
	var survivors func(dir string) int
	survivors = func(dir string) (n int) {
		for _, name := range durable[dir] {
			if _, isObject := parseName(name); isObject {
				n++
			}
			n += survivors(path.Join(dir, name))
		}
		return n
	}
	first, _ := take(t, r, 1, vm.Object{}, memory("first"))
	second, _ := take(t, r, 2, first, memory("second"))
	for i, gone := range []vm.Object{first, second} {
		must(t, sweep(t, r, gone))
		if got, want := survivors("."), 3-3*i; got != want {
			t.Errorf("%d objects would outlast a power cut, want %d", got, want)
		}
	}
}

func TestASweepDoesNotEndWhileAWriteHangs(t *testing.T) {
	withNoChild(t)
	r := open(t, vm.Location{Address: t.TempDir()})
	hung, answered := make(chan struct{}), make(chan struct{})
	beforeSync(t, func(*os.Root, string) {
		select {
		case <-hung:
		default:
			close(hung)
			<-answered
		}
	})
	var writer sync.WaitGroup
	var written error
	writer.Go(func() { _, written = r.Take(t.Context(), vm.SnapshotOrder{Series: series, Writer: 1}, memory("late")) })
	<-hung
	err := sweep(t, r, vm.Object{Writer: 1})
	close(answered)
	writer.Wait()
	fails(t, err, "may still store")
	must(t, errors.Join(written, sweep(t, r, vm.Object{Writer: 1})))
}
