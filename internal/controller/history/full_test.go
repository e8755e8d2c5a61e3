package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/disktest"
)

func smallDisk(t *testing.T, bytes int) (dir string) {
	return disktest.Mount(t, fmt.Sprintf("mount -t tmpfs -o size=%d tmpfs $1", bytes))
}

// smallBtrfs is smallDisk for a file system that never writes over data.
func smallBtrfs(t *testing.T) (dir string) {
	return disktest.Mount(t, "truncate -s 128M $0/image && mkfs.btrfs -q $0/image && mount -o loop $0/image $1")
}

func TestAFloodOnAFullDiskErasesNoQuietTenant(t *testing.T) {
	const size = 4 << 20
	quietKeeps := func(full bool) int {
		dir := smallDisk(t, size)
		s := open(t, filepath.Join(dir, "history"), 1<<18)
		apply(s, 0, 10)
		for v := id.Version(11); v <= 1000; v++ {
			s.Add(v, []model.Record{{Version: v, At: recordAt(v).At, Tenant: 9, What: strings.Repeat("x", 500)}})
			if v%40 == 0 {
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

func TestEntriesWhoseSyncHasFailedSurviveAReboot(t *testing.T) {
	for name, sync := range map[string]func(*Store) error{"a sync": (*Store).Sync, "sealing": (*Store).sealOpen, "closing": (*Store).Close} {
		t.Run(name, func(t *testing.T) {
			disk, s := afterFailedSync(t)
			must(0, sync(s))
			wantWhole(t, afterReboot(t, disk, s), 0, 2000)
		})
	}
}

func TestEntriesSurviveARewriteThatIsRefused(t *testing.T) {
	for name, last := range map[string]id.Version{"nothing follows": 2000, "more follow": 2010} {
		t.Run(name, func(t *testing.T) {
			disk, s := afterFailedSync(t)
			s.mu.Lock()
			writable := s.open.file
			s.open.file = must(os.Open(writable.Name()))
			refusal := s.open.sync()
			_, s.open.file = s.open.file.Close(), writable
			s.unlock()
			if !errors.Is(refusal, syscall.EBADF) {
				t.Fatalf("the rewrite gave %v", refusal)
			}
			apply(s, 2000, last)
			must(0, s.Sync())
			wantWhole(t, afterReboot(t, disk, s), 0, last)
		})
	}
}

// afterFailedSync has 2,000 versions, most of which are only in the page cache.
func afterFailedSync(t *testing.T) (disktest.Disk, *Store) {
	disk := disktest.Thin(t)
	s := open(t, filepath.Join(disk.Dir, "history"), 1<<24)
	apply(s, 0, 10)
	disk.WhilePoolIsFull(func() {
		apply(s, 10, 2000)
		if s.open.file.Sync() == nil {
			t.Fatal("the sync did not fail")
		}
	})
	return disk, s
}

func afterReboot(t *testing.T, disk disktest.Disk, s *Store) *Store {
	if s.mu.Lock(); s.open != nil { // The process ends here.
		s.open, _ = nil, s.open.file.Close()
	}
	s.unlock()
	disk.Reboot()
	return open(t, s.dir, 1<<24)
}

func fillDisk(t *testing.T, dir string) *os.File {
	filler := must(os.Create(filepath.Join(dir, "other")))
	t.Cleanup(func() { _ = filler.Close() })
	for size := 1 << 20; size >= 4096; {
		if _, err := filler.Write(make([]byte, size)); diskFull(err) {
			size /= 16
		} else {
			must(0, err)
		}
	}
	return filler
}

// flooded has 500 entries of tenant 1 among 1,500 of tenant 2.
func flooded(t *testing.T, dir string) *Store {
	s := open(t, filepath.Join(dir, "history"), 1<<20)
	for v := id.Version(1); v <= 2000; v++ {
		s.Add(v, []model.Record{{Version: v, At: recordAt(v).At, Tenant: id.Tenant(min(1+v%4, 2)), What: strings.Repeat("x", 500)}})
		if v%40 == 0 {
			s.Flush()
		}
	}
	return s
}

func TestThinningLosesNothingToAProgramThatKeepsTheDiskFull(t *testing.T) {
	dir := smallDisk(t, 4<<20)
	s := flooded(t, dir)
	thinBeside(t, s, fillDisk(t, dir))
	wantQuietWhole(t, s)
	wantThinned(t, s)
}

// There the program may take the reserve's blocks before the copy can, and then nothing is thinned.
func TestThinningOnBtrfsLosesNothingToAProgramThatKeepsTheDiskFull(t *testing.T) {
	dir := smallBtrfs(t)
	s := flooded(t, dir)
	thinBeside(t, s, fillDisk(t, dir))
	wantQuietWhole(t, s)
}

func TestHistoryShrinksOnAFullBtrfs(t *testing.T) {
	dir := smallBtrfs(t)
	s := flooded(t, dir)
	fillDisk(t, dir)
	for range len(s.sealed) / 2 {
		s.makeRoom()
	}
	wantQuietWhole(t, s)
	wantThinned(t, s)
}

func wantQuietWhole(t *testing.T, s *Store) {
	t.Helper()
	if found, _, err := scan(s, Query{Keys: []Key{Tenant(1)}, Through: id.Forever}); len(found) != 500 {
		t.Errorf("the quiet tenant keeps %d entries (%v)", len(found), err)
	}
}

func wantThinned(t *testing.T, s *Store) {
	t.Helper()
	if s.sealed[0].lacks.count != 1 {
		t.Errorf("the first file lacks %v", s.sealed[0].lacks)
	}
}

func thinBeside(t *testing.T, s *Store, filler *os.File) {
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
}

func TestAFileStaysWholeUntilItsThinnedCopyIs(t *testing.T) {
	for _, reserved := range []bool{true, false} {
		dir := smallDisk(t, 4<<20)
		s := flooded(t, dir)
		if !reserved {
			must(0, os.Remove(filepath.Join(s.dir, reserveName)))
		}
		// As a snapshot would, this keeps the file's blocks from being freed.
		first, snapshot := s.sealed[0].path(s.dir), filepath.Join(dir, "snapshot")
		must(0, os.Link(first, snapshot))
		was := must(os.ReadFile(first))
		fillDisk(t, dir)
		if thinned := s.makeRoom(); thinned != reserved {
			t.Errorf("reserved: %t, but thinned: %t", reserved, thinned)
		}
		if !bytes.Equal(must(os.ReadFile(snapshot)), was) {
			t.Error("the only copy was written over")
		}
		must(0, s.Close())
		wantQuietWhole(t, open(t, s.dir, 1<<20))
	}
}

func TestAStoreThatCannotWriteDoesNotSayThatItLacksNothing(t *testing.T) {
	dir := smallDisk(t, 4<<20)
	whole, s := open(t, t.TempDir(), 1<<20), open(t, filepath.Join(dir, "history"), 1<<20)
	apply(whole, 0, 1000)
	fillDisk(t, dir)
	s.Add(1000, []model.Record{recordAt(1000)})
	s.Flush()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if lacks, err := s.Lacks(ctx, fetchFrom(whole), began); !lacks && err == nil {
		t.Error("it lacks nothing")
	}
}
