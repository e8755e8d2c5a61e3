package history

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// smallDisk mounts a file system that only this goroutine sees. Its thread ends with the test.
func smallDisk(t *testing.T, bytes int) (dir string) {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skip("this test needs a mount namespace: ", err)
	}
	dir = t.TempDir()
	must(0, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	must(0, unix.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprint("size=", bytes)))
	t.Cleanup(func() { must(0, unix.Unmount(dir, unix.MNT_DETACH)) })
	return dir
}

func TestAFloodOnAFullDiskErasesNoQuietTenant(t *testing.T) {
	const size = 4 << 20
	quietKeeps := func(full bool) int {
		dir := smallDisk(t, size)
		s := open(t, filepath.Join(dir, "history"), 1<<18)
		apply(s, 0, 10)
		for v := id.Version(11); v <= 1000; v++ {
			if s.Add(v, []state.Record{{Version: v, At: recordAt(v).At, Tenant: 9, What: strings.Repeat("x", 500)}}); v%40 == 0 {
				s.Flush()
			}
		}
		if full {
			fillDisk(t, dir)
		}
		s.Prune(began, 0)
		found, _, err := scan(s, Query{Keys: []Key{Tenant(1)}, Through: id.Forever})
		return must(len(found), err)
	}
	if full, roomy := quietKeeps(true), quietKeeps(false); full != roomy || full == 0 {
		t.Errorf("the quiet tenant keeps %d entries on a full disk, and %d on another", full, roomy)
	}
}

func fillDisk(t *testing.T, dir string) *os.File {
	filler := must(os.Create(filepath.Join(dir, "other")))
	t.Cleanup(func() { _ = filler.Close() })
	if _, err := filler.Write(make([]byte, 5<<20)); !diskFull(err) {
		t.Fatalf("filling the disk gave %v", err)
	}
	return filler
}

func TestThinningLosesNothingToAProgramThatKeepsTheDiskFull(t *testing.T) {
	dir := smallDisk(t, 4<<20)
	s := open(t, filepath.Join(dir, "history"), 1<<20)
	for v := id.Version(1); v <= 2000; v++ {
		if s.Add(v, []state.Record{{Version: v, At: recordAt(v).At, Tenant: id.Tenant(min(1+v%4, 2)), What: strings.Repeat("x", 500)}}); v%40 == 0 {
			s.Flush()
		}
	}
	filler := fillDisk(t, dir)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for page := make([]byte, 4096); ctx.Err() == nil; {
			_, _ = filler.Write(page)
		}
	}()
	for range len(s.sealed) / 2 {
		s.makeRoom()
	}
	if found, _, err := scan(s, Query{Keys: []Key{Tenant(1)}, Through: id.Forever}); len(found) != 500 || len(s.sealed[0].lacks) != 1 {
		t.Errorf("the quiet tenant keeps %d entries (%v), and the first file lacks %v", len(found), err, s.sealed[0].lacks)
	}
}

func TestAStoreThatCannotWriteDoesNotSayThatItLacksNothing(t *testing.T) {
	dir := smallDisk(t, 4<<20)
	whole, s := open(t, t.TempDir(), 1<<20), open(t, filepath.Join(dir, "history"), 1<<20)
	apply(whole, 0, 1000)
	fillDisk(t, dir)
	s.Add(1000, []state.Record{recordAt(1000)})
	s.Flush()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if lacks, err := s.Lacks(ctx, fetchFrom(whole), began); !lacks && err == nil {
		t.Error("it lacks nothing")
	}
}
