package history

import (
	"context"
	"errors"
	"os"
	"testing"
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
	s.Loaded(4000, nil)
	s.Flush()
	must(0, s.Fill(t.Context(), fetchFrom(whole), began))
	copied := s.sealed[0]
	must(0, s.Close())
	must(0, os.Truncate(copied.path(dir), copied.Frames*3/4))
	s = open(t, dir, 1<<26)
	s.Loaded(4000, nil)
	if s.Flush(); !must(s.Lacks(t.Context(), fetchFrom(whole), began)) {
		t.Error("it lacks nothing")
	}
}
