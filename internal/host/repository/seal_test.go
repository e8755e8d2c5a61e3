package repository

import (
	"bytes"
	"context"
	"os"
	"testing"
	"testing/synctest"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// answersEveryOther is a server that keeps each object's first write for later.
type answersEveryOther struct {
	storesLate
	writes int
}

func (s *answersEveryOther) Put(ctx context.Context, key string, data []byte) error {
	if s.writes++; s.writes%2 == 1 {
		return passingError{s.storesLate.Put(ctx, key, data)}
	}
	return s.Backend.Put(ctx, key, data)
}

func TestWritesThatAreStoredAfterTheirSweepGiveNoDataAway(t *testing.T) {
	withNoChild(t)
	synctest.Test(t, func(t *testing.T) {
		r, disk := open(t, vm.Location{Address: t.TempDir()}), make(memory, mib).with(0, 100)
		server := &answersEveryOther{storesLate: storesLate{r.Backend, map[string][]byte{}}}
		r.Backend = server
		manifest, _ := take(t, r, 1, vm.Object{}, disk)
		holds(t, r, manifest, disk)
		child, err := r.Take(t.Context(), vm.SnapshotOrder{Series: series, Writer: 2, Parent: manifest}, disk)
		if err != nil || child.SentBytes != 0 {
			t.Errorf("a child sent %d bytes: %v", child.SentBytes, err)
		}
		must(t, sweep(t, r, vm.Object{Writer: 2}))
		for key, data := range server.taken {
			must(t, server.Backend.Put(t.Context(), key, data))
			if bytes.Contains(data, disk[:50]) {
				t.Errorf("%s shows the disk", key)
			}
		}
		_, err = restore(t, r, manifest)
		fails(t, err, vm.SnapshotDamaged.String())
	})
}

// Release 0.4.0 wrote these two snapshots.
func TestASeriesOfTheFirstFormatOpensWholeAndGoesOn(t *testing.T) {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("testdata/0.4.0")))
	r := open(t, vm.Location{Address: dir})
	r.ChunkBytes = mib / 16
	var old []vm.Object
	for f, err := range r.Find(t.Context()) {
		must(t, err)
		old = append(old, f.Ref.Manifest)
	}
	first := make(memory, mib).with(0, 100).with(mib/16, 101).with(mib/2, 50)
	second := first.with(600, 7)
	third := second.with(5, 9)
	stored, err := r.Take(t.Context(), vm.SnapshotOrder{Series: series, Writer: 3, Parent: old[1]}, third)
	if err != nil || stored.ParentDamaged || stored.SentBytes > stored.Bytes/2 {
		t.Fatalf("the next snapshot is %+v: %v", stored, err)
	}
	next := vm.Object{Writer: 3, Sum: stored.Sum}
	holds(t, r, old[0], first)
	must(t, sweep(t, r, old[0], old[1], next))
	holds(t, r, old[1], second)
	must(t, sweep(t, r, old[1], next))
	holds(t, r, next, third)
}
