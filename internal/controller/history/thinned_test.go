package history

import (
	"bytes"
	"os"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestWhatWasThinnedIsCopiedBackOnceThereIsRoom(t *testing.T) {
	whole, dir := open(t, t.TempDir(), 3<<20), t.TempDir()
	apply(whole, 0, 10_000)
	short := open(t, dir, 1<<18)
	apply(short, 0, 10_000)
	short.Prune(began, 0)
	must(0, short.Close())
	short, newcomer := open(t, dir, 1<<22), open(t, t.TempDir(), 1<<22)
	newcomer.Loaded(10_000)
	newcomer.Flush()
	must(0, newcomer.Fill(t.Context(), fetchFrom(short), began))
	if must(newcomer.Lacks(t.Context(), fetchFrom(short), began)) {
		t.Error("it lacks what the other lacks too")
	}
	for _, s := range []*Store{short, newcomer} {
		if s.Standing() != Copying || !must(s.Lacks(t.Context(), fetchFrom(whole), began)) {
			t.Error("it does not know that it lacks anything")
		}
		must(0, s.Fill(t.Context(), fetchFrom(whole), began))
		wantWhole(t, s, 0, 10_000)
		if s.Standing() != Sound || must(s.Lacks(t.Context(), fetchFrom(whole), began)) {
			t.Error("it still lacks something")
		}
		must(0, s.Close())
		wantWhole(t, open(t, s.dir, 1<<22), 0, 10_000)
	}
}

func TestReplicasThatThinnedDifferentTenantsMakeEachOtherWhole(t *testing.T) {
	stores := []*Store{open(t, t.TempDir(), 3<<20), open(t, t.TempDir(), 2<<20)}
	for i, s := range stores {
		apply(s, 0, 6000)
		for n := len(s.sealed); n > 0; n-- {
			must(0, s.thin(s.sealed[:n], []id.Tenant{id.Tenant(1 + i)}))
		}
	}
	for i, s := range stores {
		must(0, s.Fill(t.Context(), fetchFrom(stores[1-i]), began))
		wantWhole(t, s, 0, 6000)
	}
}

func TestACrashWhileCopyingBackLosesNothing(t *testing.T) {
	whole, s := open(t, t.TempDir(), 1<<18), open(t, t.TempDir(), 2<<20)
	apply(whole, 0, 4000)
	apply(s, 0, 4000)
	must(0, s.thin(s.sealed[:1], []id.Tenant{1}))
	path := s.sealed[0].path(s.dir)
	thinned := must(os.ReadFile(path))
	must(0, s.Fill(t.Context(), fetchFrom(whole), began))
	must(0, s.Close())
	must(0, os.WriteFile(path, thinned, 0o600))
	s = open(t, s.dir, 2<<20)
	if found, gaps, err := scan(s, Query{Keys: []Key{Tenant(2)}, Through: id.Forever}); err != nil || len(gaps) > 0 || len(found) != 2000 {
		t.Fatalf("got %d records, %v, and the gaps %+v", len(found), err, gaps)
	}
	must(0, s.Fill(t.Context(), fetchFrom(whole), began))
	wantWhole(t, s, 0, 4000)
}

func TestABackupNamesWhatWasThinned(t *testing.T) {
	s := open(t, t.TempDir(), 1<<20)
	apply(s, 0, 4000)
	must(0, s.thin(s.sealed[:1], []id.Tenant{1}))
	var exported bytes.Buffer
	must(0, s.Export(t.Context(), &exported, 0, id.Forever, 0, 1<<30))
	if gaps := must(GapsIn(exported.Bytes(), 4000)); len(gaps) != 1 || !gaps[0].Thinned() || gaps[0].Through != s.sealed[0].Through {
		t.Errorf("the gaps are %+v", gaps)
	}
}
