package history

import (
	"archive/zip"
	"bytes"
	"context"
	"io/fs"
	"os"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// released returns what a release wrote of 300 versions by the token "CI": its folder, and its export.
// Version 100 gives each of three groups 50 rules.
func released(t *testing.T, release string) (dir string, exported []byte) {
	archive := must(zip.OpenReader("testdata/released.zip"))
	defer archive.Close()
	dir = t.TempDir()
	must(0, os.CopyFS(dir, must(fs.Sub(archive, release+"/history"))))
	return dir, must(fs.ReadFile(archive, release+"/exported"))
}

func wantAllThatWasReleased(t *testing.T, s *Store) {
	t.Helper()
	wantWhole(t, s, 0, 300)
	if large := recordsOf(s, Query{Keys: []Key{rulesOf(1, 2)}}); len(large) != 1 || len(large[0].Groups) != 3 || len(large[0].Groups[2].Added) != 50 {
		t.Errorf("the large record is %+v", large)
	}
	if byName := recordsOf(s, Query{Keys: []Key{TokenName("ci")}}); len(byName) != 300 {
		t.Errorf("the token's name finds %d records", len(byName))
	}
}

func TestTheFilesOfEachReleaseOpenWhole(t *testing.T) {
	for _, release := range []string{"0.3.0", "0.3.1"} {
		t.Run(release+"/as queries need them", func(t *testing.T) {
			dir, _ := released(t, release)
			wantAllThatWasReleased(t, open(t, dir, 1<<20))
		})
		t.Run(release+"/in the background", func(t *testing.T) {
			dir, _ := released(t, release)
			s := open(t, dir, 1<<20)
			for slices.ContainsFunc(s.sealedNow(), func(segment span) bool { return segment.Format != format }) {
				s.migrate(t.Context())
			}
			must(0, s.Close())
			wantAllThatWasReleased(t, open(t, dir, 1<<20))
		})
		t.Run(release+"/from a backup", func(t *testing.T) {
			_, exported := released(t, release)
			s := open(t, t.TempDir(), 1<<20)
			s.Loaded(300)
			s.Flush()
			must(s.Import(bytes.NewReader(exported), Gap{Through: 300}))
			wantAllThatWasReleased(t, s)
		})
	}
}

// So an upgrade needs neither time nor room before the history answers again.
func TestAFileOf031IsSearchedAsItIs(t *testing.T) {
	dir, _ := released(t, "0.3.1")
	flip(sealedIn(dir)[1], int64(len(must(os.ReadFile(sealedIn(dir)[1])))-1)) // its trailer is made again
	s := open(t, dir, 1<<20)
	wantWhole(t, s, 0, 300)
	if s.sealedNow()[0].Format != format031 {
		t.Error("a query had the file converted")
	}
}

func recordsOf(s *Store, q Query) (records []*model.Record) {
	q.Through = id.Forever
	v := must(s.View(context.Background(), 0))
	defer v.Close()
	must(0, v.Scan(context.Background(), q, func(r *model.Record) bool { records = append(records, r); return true }))
	return records
}
