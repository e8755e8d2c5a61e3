package history

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	stateapply "github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func sealedIn(dir string) []string { return must(filepath.Glob(dir + "/*.history")) }

func flip(path string, at int64) {
	data := must(os.ReadFile(path))
	data[at] ^= 1
	must(0, os.WriteFile(path, data, 0o600))
}

func TestDamagedHistoryCostsABackupOneNamedGap(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1<<20)
	apply(s, 0, 4000)
	hurt := s.sealed[1]
	var released, checked bytes.Buffer
	must(0, s.Export(t.Context(), &released, 0, id.Forever, 0, 1<<30))
	released.Bytes()[bytes.Index(released.Bytes(), hurt.preface())+1000] ^= 1 // as release 0.3.0 would pass it on
	flip(hurt.path(dir), 1000)
	if err := s.Export(t.Context(), &checked, 0, id.Forever, 0, 1<<30); !errors.Is(err, ErrIncomplete) {
		t.Errorf("the export gives %v", err)
	}
	for _, exported := range [][]byte{released.Bytes(), checked.Bytes()} {
		restored := open(t, t.TempDir(), 1<<20)
		restored.Loaded(4000)
		must(restored.Import(bytes.NewReader(exported), Gap{Through: 4000}))
		restored.Flush()
		gaps, _ := restored.Status()
		for _, got := range [][]Gap{gaps, must(GapsIn(exported, 4000))} {
			if len(got) != 1 || got[0].After != hurt.After || got[0].Through != hurt.Through {
				t.Errorf("the gaps are %+v", got)
			}
		}
	}
}

func TestNoBitOfAnIndexGivesAWrongAnswer(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1<<18)
	apply(s, 0, 500)
	first := s.sealed[0]
	for at := first.Frames; at < first.size(); at += 97 {
		segment := s.sealed[0]
		flip(segment.path(dir), at-first.Frames+segment.Frames)
		wantWhole(t, s, 0, 500)
		for token := range model.TokenID(5) {
			if found, _, err := scan(s, Query{Keys: []Key{Token(1 + token)}, Through: id.Forever}); err != nil || len(found) != 100 {
				t.Fatalf("with byte %d damaged, a token has %d records: %v", at, len(found), err)
			}
		}
		must(s.rebuild(&s.sealed[0]))
	}
}

func TestAFolderDeletedUnderARunningStoreIsFetchedAgain(t *testing.T) {
	dir := t.TempDir()
	whole, s := open(t, t.TempDir(), 1<<20), open(t, dir, 1<<20)
	apply(whole, 0, 4000)
	apply(s, 0, 3000)
	must(0, os.RemoveAll(dir))
	s.checkFiles()
	apply(s, 3000, 4000)
	if s.Standing() != Copying || !must(s.Lacks(t.Context(), fetchFrom(whole), began)) {
		t.Error("it does not know that it lacks anything")
	}
	must(0, s.Fill(t.Context(), fetchFrom(whole), began))
	wantWhole(t, s, 0, 4000)
	if s.Standing() != Sound || must(s.Lacks(t.Context(), fetchFrom(whole), began)) {
		t.Error("it still lacks something")
	}
}

func TestAGapIsNotSoughtBeforeTheOtherReplicasAreKnown(t *testing.T) {
	s := open(t, t.TempDir(), 1<<20)
	s.Loaded(3000)
	apply(s, 3000, 4000)
	for all, want := range []Standing{Copying, Sound} {
		ctx, cancel := context.WithCancel(t.Context())
		s.Repair(ctx, func() ([]Fetch, bool) { cancel(); return nil, all == 1 }, func() time.Time { return began })
		cancel()
		if s.Standing() != want {
			t.Errorf("it stands as %q, and not as %q", s.Standing(), want)
		}
	}
}

func TestASnapshotsGapCountsBeforeItIsWritten(t *testing.T) {
	s := open(t, t.TempDir(), 1<<20)
	s.mu.Lock() // as while the disk is slow
	defer s.mu.Unlock()
	s.Loaded(4000)
	if s.Standing() != Copying {
		t.Errorf("it stands as %q", s.Standing())
	}
}

// badSector makes reads of a file fail with EIO, as those of a process's first page do.
func badSector(path string) {
	must(0, errors.Join(os.Remove(path), os.Symlink("/proc/self/mem", path)))
}

func TestAnUnreadableFileIsFetchedAgain(t *testing.T) {
	dir := t.TempDir()
	whole, s := open(t, t.TempDir(), 1<<20), open(t, dir, 1<<20)
	apply(whole, 0, 4000)
	apply(s, 0, 4000)
	badSector(s.sealed[1].path(dir))
	if _, _, err := scan(s, Query{Keys: []Key{Tenant(1)}, Through: id.Forever}); !errors.Is(err, ErrChanged) || s.Standing() != Copying {
		t.Fatalf("got %v, and it stands as %q", err, s.Standing())
	}
	must(0, s.Fill(t.Context(), fetchFrom(whole), began))
	wantWhole(t, s, 0, 4000)

	must(0, s.Close())
	badSector(must(filepath.Glob(dir + "/*.open"))[0])
	s = open(t, dir, 1<<20)
	s.Loaded(4000)
	s.Flush()
	must(0, s.Fill(t.Context(), fetchFrom(whole), began))
	wantWhole(t, s, 0, 4000)
}

func TestAWrongClockDeletesNothing(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1<<20)
	apply(s, 0, 4000)
	files, later := len(sealedIn(dir)), began.Add(1000*24*time.Hour)
	for range 10 {
		s.Prune(later, time.Second)
	}
	wantWhole(t, s, 0, 4000)
	if len(sealedIn(dir)) != files {
		t.Error("it sealed a file early")
	}
	s.Prune(later, DefaultPeriod/2)
	must(0, s.Close())
	s = open(t, dir, 1<<20)
	wantWhole(t, s, 0, 4000)
	s.Prune(later, DefaultPeriod/2)
	if len(sealedIn(dir)) > 0 {
		t.Error("the time before a restart does not count")
	}
}

func TestNoFloodsEraseAQuietTenant(t *testing.T) {
	const size, flooded = 1 << 18, 8000
	for _, flooders := range []id.Version{1, 2, 20} {
		dir := t.TempDir()
		s := open(t, dir, size)
		apply(s, 0, 10)
		for v := id.Version(11); v <= flooded; v++ {
			flood := model.Record{Version: v, At: recordAt(v).At, Tenant: id.Tenant(9 + v%flooders), What: strings.Repeat("x", 500)}
			s.Add(v, []model.Record{flood})
			if v%40 == 0 {
				s.Flush()
				s.Prune(began, 0)
			}
		}
		must(0, s.Close())
		s, newcomer := open(t, dir, size), open(t, t.TempDir(), size)
		newcomer.Loaded(flooded)
		for newcomer.Flush(); newcomer.Fill(t.Context(), fetchFrom(s), began) != nil; {
			newcomer.Prune(began, 0)
		}
		for _, s := range []*Store{s, newcomer} {
			wantWhole(t, s, 0, 10)
			found, gaps, err := scan(s, Query{Keys: []Key{Tenant(9)}, Through: id.Forever})
			if _, used := s.Status(); err != nil || used > size || len(s.sealed) > 80 || len(gaps) == 0 || len(found) < int((flooded-gaps[len(gaps)-1].Through)/flooders) {
				t.Errorf("%d flooders: %d bytes in %d files hold %d of one's records, with the gaps %+v: %v", flooders, used, len(s.sealed), len(found), gaps, err)
			}
		}
	}
}

func TestACrashWhileJoiningSegmentsLosesNothing(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1<<20)
	apply(s, 0, 4000)
	must(0, s.thin(s.sealed[:1], []id.Tenant{1, 2}))
	first := s.sealed[0].path(dir)
	content, through := must(os.ReadFile(first)), s.sealed[1].Through
	must(0, s.thin(s.sealed[:2], []id.Tenant{1}))
	must(0, errors.Join(s.Close(), os.WriteFile(first, content, 0o600)))
	if s = open(t, dir, 1<<20); s.sealed[0].After != 0 || s.sealed[0].Through != through {
		t.Errorf("the first segment is %+v", s.sealed[0])
	}
}

func TestTheApplierNeverWaitsForTheDisk(t *testing.T) {
	s := open(t, t.TempDir(), 1<<30)
	apply(s, 0, 100)
	s.mu.Lock() // as a write that hangs
	synced := make(chan error)
	s.Loaded(100)
	go func() { synced <- s.Sync() }()
	big := []model.GroupChange{{Added: []model.NamedRule{{Description: strings.Repeat("x", maxQueued/100)}}}}
	for v := id.Version(101); v <= 201; v++ {
		s.Add(v, []model.Record{{Version: v, Groups: big}})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if _, err := s.View(ctx, 0); err == nil {
		t.Error("a view of a disk that hangs")
	}
	s.Status()
	s.mu.Unlock()
	must(0, <-synced)
	s.Flush()
	if gaps, _ := s.Status(); len(gaps) != 1 || gaps[0].After != 100 || gaps[0].Through != 200 {
		t.Errorf("the gaps are %+v", gaps)
	}
}

func TestWhatCannotBeWrittenIsKeptUntilItCan(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "history")
	s := open(t, dir, 1<<20)
	must(0, errors.Join(os.Remove(dir), os.WriteFile(dir, nil, 0o600)))
	apply(s, 0, 200)
	s.stopped.Store(true)
	if s.Sync() == nil {
		t.Error("the log may drop commands whose records are not written")
	}
	must(0, os.Remove(dir))
	s.Flush()
	wantWhole(t, s, 0, 200)
}

func TestABacklogMakesSegmentsOfTheUsualSize(t *testing.T) {
	s := open(t, t.TempDir(), 1<<20)
	var backlog []model.Record
	for v := range id.Version(8000) {
		backlog = append(backlog, recordAt(v+1))
	}
	s.Add(8000, backlog)
	s.Flush()
	wantWhole(t, s, 0, 8000)
	if len(s.sealed) < 4 {
		t.Errorf("it made %d", len(s.sealed))
	}
}

func dated(s *Store, seconds ...int) (at func(int) model.Time) {
	at = func(second int) model.Time { return model.TimeOf(began.Add(time.Duration(second) * time.Second)) }
	for i, second := range seconds {
		s.Add(id.Version(i+1), []model.Record{{Version: id.Version(i + 1), At: at(second), Tenant: 1}})
	}
	s.Flush()
	return at
}

func TestATimeIsAnsweredOnlyInTheLogsOrder(t *testing.T) {
	s := open(t, t.TempDir(), 1<<20)
	at := dated(s, 10, 20, 18, 5000, 4000, 6000, 9_000_000, 7000) // a leader 2 s behind, a step back, and a step there and back
	v := must(s.View(t.Context(), 0))
	defer v.Close()
	for second, want := range map[int]id.Version{17: 1, 19: 0, 20: 3, 4500: 0, 5500: 5, 6500: 6, 7500: 8} {
		got, err := v.VersionAt(t.Context(), at(second), at(8000), Tenant(1))
		if _, undated := errors.AsType[*UndatedError](err); got != want || undated != (want == 0) {
			t.Errorf("at %d s: version %d, %v; want %d", second, got, err, want)
		}
	}
}

func TestAFastClockMovesNoLaterDate(t *testing.T) {
	s := open(t, t.TempDir(), 1<<20)
	at := dated(s, 10, 70, 25, 26) // 50 s fast for one change
	v := must(s.View(t.Context(), 0))
	defer v.Close()
	if got, err := v.VersionAt(t.Context(), at(28), at(30), Tenant(1)); got != 4 || err != nil {
		t.Errorf("while the wrong date is still to come: version %d, %v", got, err)
	}
	got, err := v.VersionAt(t.Context(), at(28), at(100), Tenant(1))
	if _, undated := errors.AsType[*UndatedError](err); !undated {
		t.Errorf("once it has passed: version %d, %v", got, err)
	}
}

func TestAGroupsPastReadsNoChangeOfItsMembers(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1<<20)
	s.Add(1, []model.Record{{Version: 1, Tenant: 1, VMs: []model.VMChange{{ID: 1, Joined: []model.NamedGroup{{ID: 5, Name: "web"}}}}}})
	s.Add(2, []model.Record{{Version: 2, Tenant: 1, Groups: []model.GroupChange{{ID: 5, Name: "www", Renamed: new("web")}}}})
	s.Flush()
	flip(s.open.file.Name(), frameHead) // to read the first would fail
	st := state.New()
	st.Apply(&stateapply.Command{})
	st.Apply(&stateapply.Command{})
	past := Past{Store: s, Peek: func(read func(*store.View)) { read(st.View) }}
	if name, _, _ := past.Group(t.Context(), 1, 5); name != "web" || past.Err != nil {
		t.Errorf("the group was %q: %v", name, past.Err)
	}
}

func TestSalvageJoinsTheFilesToTheReplayedLog(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1<<20)
	apply(s, 0, 3000)
	must(0, s.Close())
	salvage := Salvage{Dir: dir}
	salvage.Loaded(2222)
	for v := id.Version(2223); v <= 3100; v++ {
		salvage.Add(v, []model.Record{recordAt(v)})
	}
	var exported bytes.Buffer
	must(0, salvage.Export(&exported, 1<<30))
	restored := open(t, t.TempDir(), 1<<20)
	restored.Loaded(3100)
	must(restored.Import(&exported, Gap{Through: 3100}))
	restored.Flush()
	wantWhole(t, restored, 0, 3100)
	if salvage.Dated() != recordAt(2222).At {
		t.Errorf("the snapshot is dated %v", salvage.Dated())
	}
}

func TestAnIndexFindsEveryKeyHoweverUnevenItsPostings(t *testing.T) {
	s, r := open(t, t.TempDir(), 1<<30), rand.New(rand.NewPCG(1, 1))
	for v := id.Version(1); v <= 5000; v++ {
		s.Add(v, []model.Record{{Version: v, At: 1, Tenant: id.Tenant(1 + r.IntN(1<<r.IntN(12))), Actor: 1}})
	}
	s.Flush()
	written := s.open
	must(0, s.sealOpen())
	file := must(os.Open(s.sealed[0].path(s.dir)))
	defer file.Close()
	x := must(openIndex(file, &s.sealed[0]))
	for _, hash := range append(slices.Collect(maps.Keys(written.newest)), 0, math.MaxUint32) {
		for _, near := range []uint32{hash - 1, hash, hash + 1} {
			if got, want := must(x.lookUp(near)), written.lookUp(near); !slices.Equal(got, want) {
				t.Fatalf("hash %d has %d postings, want %d", near, len(got), len(want))
			}
		}
	}
}
