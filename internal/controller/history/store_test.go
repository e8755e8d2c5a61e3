package history

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var began = time.Date(2026, 3, 1, 0, 0, 0, 0, time.UTC)

// recordAt gives each version a record, one a minute, on clocks that disagree by a few minutes.
func recordAt(v id.Version) model.Record {
	at := began.Add(time.Duration(v+v%3*4) * time.Minute)
	return model.Record{Version: v, At: model.TimeOf(at), Tenant: id.Tenant(1 + v%2), Actor: model.TokenID(1 + v%5), What: "a change"}
}

func open(t *testing.T, dir string, bytes int64) *Store {
	s := must(Open(dir, Retention{Bytes: bytes}, slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { s.Close() })
	return s
}

func apply(s *Store, after, through id.Version) {
	for v := after + 1; v <= through; v++ {
		s.Add(v, []model.Record{recordAt(v)})
		if v%50 == 0 {
			s.Flush()
		}
	}
	s.Flush()
}

func scan(s *Store, q Query) (found []id.Version, gaps []Gap, err error) {
	v := must(s.View(context.Background(), 0))
	defer v.Close()
	err = v.Scan(context.Background(), q, func(r *model.Record) bool { found = append(found, r.Version); return true })
	return found, v.Gaps(q), err
}

// wantWhole checks that the store has every record in a range, once, and says that it lacks what came before.
func wantWhole(t *testing.T, s *Store, after, through id.Version) {
	t.Helper()
	var all []id.Version
	for tenant := range id.Tenant(2) {
		found, gaps, err := scan(s, Query{Keys: []Key{Tenant(1 + tenant)}, Through: id.Forever})
		all = append(all, found...)
		if err != nil || len(gaps) != min(int(after), 1) || after > 0 && gaps[0].Through != after {
			t.Fatalf("got %v, and the gaps %+v", err, gaps)
		}
	}
	slices.Sort(all)
	if len(all) != int(through-after) || len(slices.Compact(all)) != len(all) || all[0] != after+1 {
		t.Fatalf("got %d records, want those from %d to %d", len(all), after+1, through)
	}
}

func fetchFrom(s *Store) Fetch {
	return func(ctx context.Context, after, through id.Version, since model.Time) (io.ReadCloser, error) {
		var body bytes.Buffer
		return io.NopCloser(&body), s.Export(ctx, &body, after, through, since, 1)
	}
}

func TestQueriesAgreeWithAPlainSearch(t *testing.T) {
	s := open(t, t.TempDir(), 1<<20)
	apply(s, 0, 5000)
	at := func(minute int) model.Time { return model.TimeOf(began.Add(time.Duration(minute) * time.Minute)) }
	for i := range 200 {
		q := Query{Keys: []Key{Tenant(1), Token(2)}[:1+i%2], After: id.Version(i * 7), Through: id.Version(5000 - i*5), Since: at(i * 13), Until: at(5100 - i*11), NewestFirst: i%3 == 0}
		var want []id.Version
		for v := q.After + 1; v <= q.Through; v++ {
			if r := recordAt(v); r.Tenant == 1 && (len(q.Keys) == 1 || r.Actor == 2) && r.At >= q.Since && r.At <= q.Until {
				want = append(want, v)
			}
		}
		if q.NewestFirst {
			slices.Reverse(want)
		}
		if got, _, err := scan(s, q); err != nil || len(want) == 0 || !slices.Equal(got, want) {
			t.Fatalf("%+v: got %d records and %v, want %d", q, len(got), err, len(want))
		}
	}
}

func TestAPowerCutLosesNothingThatTheLogReplays(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1<<20)
	apply(s, 0, 1500)
	must(0, s.Sync()) // a snapshot is saved
	tail := must(filepath.Glob(dir + "/*.open"))[0]
	synced := must(os.Stat(tail)).Size()
	apply(s, 1500, 1520)
	s.Close()
	whole := must(os.ReadFile(tail))
	for size := synced; size <= int64(len(whole)); size += 37 {
		must(0, os.WriteFile(tail, append(slices.Clone(whole[:size]), make([]byte, size%100)...), 0o600))
		s = open(t, dir, 1<<20)
		s.Loaded(1500)
		apply(s, 1500, 1530)
		wantWhole(t, s, 0, 1530)
		s.Close()
	}
}

func TestGapsAreKnownAndFilledFromOthers(t *testing.T) {
	whole, partial := open(t, t.TempDir(), 1<<20), open(t, t.TempDir(), 1<<20)
	apply(whole, 0, 6000)
	partial.Loaded(2777)
	apply(partial, 2777, 6000)
	dir := t.TempDir()
	s := open(t, dir, 1<<20)
	s.Loaded(1234) // an empty disk
	apply(s, 1234, 2000)
	s.Loaded(5555) // and then a long absence
	apply(s, 5555, 6000)
	if gaps, _ := s.Status(); len(gaps) != 2 || gaps[1].After != 2000 || gaps[1].Through != 5555 || gaps[1].Until == 0 {
		t.Fatalf("the gaps are %+v", gaps)
	}
	must(0, s.Fill(t.Context(), fetchFrom(partial), began))
	if gaps, _ := s.Status(); len(gaps) != 2 || gaps[1].Through != 2777 {
		t.Fatalf("the gaps are %+v", gaps)
	}
	cutShort := func(ctx context.Context, after, through id.Version, since model.Time) (io.ReadCloser, error) {
		return io.NopCloser(io.LimitReader(must(fetchFrom(whole)(ctx, after, through, since)), 5000)), nil
	}
	if err := s.Fill(t.Context(), cutShort, began); err == nil {
		t.Error("part of a file was taken for the whole")
	}
	must(0, s.Fill(t.Context(), fetchFrom(whole), began))
	wantWhole(t, s, 0, 6000)
	s.Close()
	wantWhole(t, open(t, dir, 1<<20), 0, 6000)
}

func TestADamagedFileIsNeverBelievedAndIsFetchedAgain(t *testing.T) {
	dir := t.TempDir()
	whole, s := open(t, t.TempDir(), 1<<20), open(t, dir, 1<<20)
	apply(whole, 0, 4000)
	apply(s, 0, 4000)
	path := must(filepath.Glob(dir + "/*.history"))[1]
	must(0, os.WriteFile(path, bytes.ReplaceAll(must(os.ReadFile(path)), []byte("change"), []byte("chance")), 0o600))
	q := Query{Keys: []Key{Tenant(1)}, Through: id.Forever}
	if _, _, err := scan(s, q); !errors.Is(err, ErrChanged) {
		t.Fatalf("got %v", err)
	}
	if _, gaps, err := scan(s, q); err != nil || len(gaps) != 1 {
		t.Fatalf("got %v, and the gaps %+v", err, gaps)
	}
	must(0, s.Fill(t.Context(), fetchFrom(whole), began))
	wantWhole(t, s, 0, 4000)
}

func TestRetentionTakesTheOldestAndDoesNotFetchItBack(t *testing.T) {
	const size = 1 << 18
	whole := open(t, t.TempDir(), 16*size)
	apply(whole, 0, 10_000)
	alike := open(t, t.TempDir(), size) // never pruned
	apply(alike, 0, 10_000)
	for name, s := range map[string]*Store{"size": open(t, t.TempDir(), size), "age": open(t, t.TempDir(), 16*size)} {
		apply(s, 0, 10_000)
		now := began.Add(map[string]time.Duration{"age": DefaultPeriod + 8000*time.Minute}[name])
		s.Prune(now, 0)
		s.Prune(now, now.Sub(began))
		_, used := s.Status()
		_, gaps, _ := scan(s, Query{Keys: []Key{Token(1)}, Through: id.Forever})
		if len(gaps) != 1 || name == "size" && (used > size || used < size*3/4) || name == "age" && gaps[0].Through > 8000 {
			t.Fatalf("by %s: %d bytes are left, with the gaps %+v", name, used, gaps)
		}
		must(0, s.Fill(t.Context(), fetchFrom(whole), now))
		wantWhole(t, s, gaps[0].Through, 10_000)
		if name == "age" {
			continue
		}
		// Segments as small as its own would fit. Files that go whole, as on a full disk, do not come back either.
		for range 2 {
			_, used = s.Status()
			must(0, s.Fill(t.Context(), fetchFrom(alike), now))
			if _, after := s.Status(); after != used || s.Standing() != Sound {
				t.Errorf("it went from %d bytes to %d, and stands as %q", used, after, s.Standing())
			}
			s.mu.Lock()
			s.removeOldest()
			s.unlock()
		}
	}
}

func TestAFailingDiskLeavesAGap(t *testing.T) {
	s := open(t, t.TempDir(), 1<<20)
	apply(s, 0, 100)
	must(0, s.open.file.Close())
	apply(s, 100, 300)
	if found, gaps, err := scan(s, Query{Keys: []Key{Tenant(1)}, Through: id.Forever}); err != nil || len(gaps) != 1 || gaps[0].Through != 100 || len(found) != 100 {
		t.Errorf("got %d records, %v, and the gaps %+v", len(found), err, gaps)
	}
}

func TestOneTenantsFloodPushesOutOnlyItsOwnHistory(t *testing.T) {
	const size = 3 << 20
	dir := t.TempDir()
	s := open(t, dir, size)
	apply(s, 0, 2000)
	flood := model.Record{Tenant: 9, What: strings.Repeat("x", 1000)}
	for flood.Version = 2001; flood.Version <= 7000; flood.Version++ {
		flood.At = recordAt(flood.Version).At
		s.Add(flood.Version, []model.Record{flood, recordAt(flood.Version)})
		if flood.Version%50 == 0 {
			s.Flush()
			s.Prune(began, 0)
		}
	}
	s.Close()
	s = open(t, dir, size)
	wantWhole(t, s, 0, 7000)
	found, gaps, err := scan(s, Query{Keys: []Key{Tenant(9)}, Through: id.Forever})
	if _, used := s.Status(); err != nil || used > size || len(gaps) != 1 || found[0] != gaps[0].Through+1 || len(found) != int(7000-gaps[0].Through) {
		t.Fatalf("%d bytes hold %d of the flood's records, with the gaps %+v: %v", used, len(found), gaps, err)
	}
	if _, across, _ := scan(s, Query{Keys: []Key{Token(1)}, Through: id.Forever}); len(across) != 1 {
		t.Errorf("a query over all tenants lacks %+v", across)
	}
}
