package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestDamageThatNobodyHasReadIsALack(t *testing.T) {
	dir := t.TempDir()
	whole, s := open(t, t.TempDir(), 1<<20), open(t, dir, 1<<20)
	apply(whole, 0, 4000)
	apply(s, 0, 4000)
	for _, path := range []string{s.sealed[1].path(dir), s.open.file.Name()} {
		if must(s.Lacks(t.Context(), fetchFrom(whole), began)) {
			t.Fatal("it lacks something while it is whole")
		}
		flip(path, 20)
		if !must(s.Lacks(t.Context(), fetchFrom(whole), began)) {
			t.Fatalf("it trusts %s", path)
		}
		must(0, s.Fill(t.Context(), fetchFrom(whole), began))
	}
	wantWhole(t, s, 0, 4000)
}

func TestAScrubOutlastsTheRequestThatBeganIt(t *testing.T) {
	s := open(t, t.TempDir(), 1<<20)
	apply(s, 0, 4000)
	ended, end := context.WithCancel(t.Context())
	end()
	s.mu.Lock() // as while the disk hangs
	_, err := s.Lacks(ended, fetchFrom(s), began)
	s.mu.Unlock()
	if !errors.Is(err, ErrScrubbing) {
		t.Fatalf("it gave %v", err)
	}
	<-s.scrubber.last.done
	s.mu.Lock()
	defer s.mu.Unlock()
	must(0, s.awaitScrub(t.Context()))
}

func TestADamagedTrailerCostsNoRecord(t *testing.T) {
	for _, scrubbed := range []bool{true, false} {
		dir := t.TempDir()
		s := open(t, dir, 1<<20)
		apply(s, 0, 4000)
		path := s.sealed[1].path(dir)
		flip(path, must(os.Stat(path)).Size()-10)
		if scrubbed {
			must(0, s.awaitScrub(t.Context()))
			must(readSpan(path))
		}
		s.Close()
		cut := s.sealed[2].path(dir)
		must(0, os.Truncate(cut, must(os.Stat(cut)).Size()-200))
		wantWhole(t, open(t, dir, 1<<20), 0, 4000)
	}
}

func TestACopiedFileThatLostItsEndIsAGap(t *testing.T) {
	dir := t.TempDir()
	whole, s := open(t, t.TempDir(), 1<<26), open(t, dir, 1<<26)
	apply(whole, 0, 4000)
	s.Loaded(4000)
	s.Flush()
	must(0, s.Fill(t.Context(), fetchFrom(whole), began))
	copied := s.sealed[0]
	must(0, s.Close())
	must(0, os.Truncate(copied.path(dir), copied.Frames*3/4))
	s = open(t, dir, 1<<26)
	s.Loaded(4000)
	s.Flush()
	if !must(s.Lacks(t.Context(), fetchFrom(whole), began)) {
		t.Error("it lacks nothing")
	}
}

// stoppedWithDamage returns a folder whose open file has 300 versions and is then edited, and what that file holds.
func stoppedWithDamage(t *testing.T, edit func([]byte) []byte) (dir, path string, content []byte) {
	dir = t.TempDir()
	s := open(t, dir, 1<<26)
	apply(s, 0, 300)
	path = s.open.file.Name()
	must(0, s.Close())
	content = edit(must(os.ReadFile(path)))
	must(0, os.WriteFile(path, content, 0o600))
	return dir, path, content
}

// gapsAfterStart loads a snapshot of all 300 versions, so that the log makes none of them again.
func gapsAfterStart(t *testing.T, dir string) (*Store, []Gap) {
	s := open(t, dir, 1<<26)
	s.Loaded(300)
	s.Flush()
	gaps, _ := s.Status()
	return s, gaps
}

func TestDamageInTheOpenFileDestroysNothingAfterIt(t *testing.T) {
	whole := open(t, t.TempDir(), 1<<26)
	apply(whole, 0, 300)
	size := int(whole.open.Frames)
	for _, at := range []int{0, 3, 20, size / 2, size - 1} {
		dir, _, content := stoppedWithDamage(t, func(b []byte) []byte { b[at] ^= 1; return b })
		s, gaps := gapsAfterStart(t, dir)
		if len(gaps) != 1 || gaps[0].Through != 300 || (gaps[0].After > 0) != (at >= size/2) {
			t.Errorf("with byte %d damaged, the gaps are %+v", at, gaps)
		}
		if kept := must(filepath.Glob(dir + "/*.damaged")); len(kept) != 1 || !bytes.HasSuffix(must(os.ReadFile(kept[0])), content[at:]) {
			t.Errorf("what follows byte %d is not in %q", at, kept)
		}
		must(0, s.Fill(t.Context(), fetchFrom(whole), began))
		wantWhole(t, s, 0, 300)
	}
}

func TestAnEndThatCannotBeCopiedCostsNothingBeforeIt(t *testing.T) {
	other := open(t, t.TempDir(), 1<<26)
	apply(other, 0, 300)
	for name, edit := range map[string]func([]byte) []byte{
		"torn":    func(b []byte) []byte { return append(b, b[:100]...) },
		"damaged": func(b []byte) []byte { b[len(b)/2] ^= 1; return b },
	} {
		dir, path, content := stoppedWithDamage(t, edit)
		file := must(os.Open(path))
		sound := must(readWriter(file, 0))
		must(0, file.Close())
		must(0, os.Mkdir(fmt.Sprintf("%s.from-%d.damaged", path, sound.Frames), 0o700)) // in the copy's way
		s, gaps := gapsAfterStart(t, dir)
		wantKept(t, dir, content[sound.Frames:])
		if whole := sound.Through == 300; whole != (name == "torn") || whole != (len(gaps) == 0) || !whole && gaps[0].After != sound.Through {
			t.Errorf("%s: %d of %d bytes are sound, through version %d, and the gaps are %+v", name, sound.Frames, len(content), sound.Through, gaps)
		}
		must(0, s.Fill(t.Context(), fetchFrom(other), began)) // only the gap
		apply(s, 300, 400)
		wantWhole(t, s, 0, 400)
		must(0, s.Close())
		s = open(t, dir, 1<<26)
		must(s.rebuild(&s.sealed[0]))
		wantWhole(t, s, 0, 400)
		wantKept(t, dir, content[sound.Frames:])
	}
}

func wantKept(t *testing.T, dir string, end []byte) {
	t.Helper()
	if !slices.ContainsFunc(must(filepath.Glob(dir+"/*.damaged")), func(file string) bool {
		kept, _ := os.ReadFile(file)
		return bytes.Contains(kept, end)
	}) {
		t.Error("what follows the damage is erased")
	}
}

func TestOnAFullDiskAStartErasesNothingThatFollowsDamage(t *testing.T) {
	for _, at := range []int{3, 5000} {
		_, path, content := stoppedWithDamage(t, func(b []byte) []byte { b[at] ^= 1; return b })
		disk := must(os.Open(smallDisk(t, 1<<20)))
		t.Cleanup(func() { _ = disk.Close() })
		dir := fmt.Sprintf("/proc/self/fd/%d/.", disk.Fd()) // so that the store's own goroutines see that disk too
		must(0, os.WriteFile(filepath.Join(dir, filepath.Base(path)), content, 0o600))
		filler := fillDisk(t, dir)
		for range 2 {
			s, _ := gapsAfterStart(t, dir)
			if found, _, err := scan(s, Query{Keys: []Key{Tenant(1)}, Through: id.Forever}); err != nil || (len(found) > 0) != (at == 5000) {
				t.Errorf("of what precedes byte %d, %d records are found: %v", at, len(found), err)
			}
			_ = s.Close() // it cannot write
			wantKept(t, dir, content[at:])
		}
		must(0, filler.Truncate(0))
		s, _ := gapsAfterStart(t, dir)
		apply(s, 300, 400)
		if found, _, err := scan(s, Query{Keys: []Key{Tenant(1)}, After: 300, Through: id.Forever}); err != nil || len(found) != 50 {
			t.Errorf("once there is room, %d new records are found: %v", len(found), err)
		}
		wantKept(t, dir, content[at:])
	}
}
