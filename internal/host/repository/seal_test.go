package repository

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// storesLate is a server that takes each write whole, gives no answer, and stores it some time later.
type storesLate struct {
	Backend
	taken map[string][]byte
}

func (s storesLate) Put(_ context.Context, key string, data []byte) error {
	s.taken[key] = slices.Clone(data)
	return context.DeadlineExceeded
}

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
		first, err := r.Take(t.Context(), vm.SnapshotOrder{Series: series, Writer: 1}, disk)
		if err != nil || first.Settled {
			t.Fatalf("a snapshot with unanswered writes is %+v: %v", first, err)
		}
		manifest := vm.Object{Writer: 1, Sum: first.Sum}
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
