package repository

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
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

func TestKnownAWriteThatIsStoredAfterItsSweepStays(t *testing.T) {
	s := newSmallSeries(t, false)
	server := storesLate{s.r.Backend, map[string][]byte{}}
	s.r.Backend = server
	_, err := s.r.Take(t.Context(), vm.SnapshotOrder{Series: series, Writer: 3}, s.disk)
	fails(t, err, "no answer")
	must(t, sweep(t, s.r, vm.Object{Writer: 3}))
	for key, data := range server.taken {
		must(t, server.Backend.Put(t.Context(), key, data))
	}
	known.Issue(t, len(s.Keys()) > 0)
}

// A revoked host keeps its mount, and needs nothing of the cluster to read that.
func TestKnownAFolderAloneGivesATenantsData(t *testing.T) {
	dir, secret := t.TempDir(), make(memory, mib).with(0, 100)
	take(t, open(t, vm.Location{Address: dir}), 1, vm.Object{}, secret)
	r, readable := open(t, vm.Location{Address: dir}), false
	for f, err := range r.Find(t.Context()) {
		must(t, err)
		read, _ := restore(t, r, f.Ref.Manifest)
		readable = bytes.Equal(read, secret)
	}
	known.Issue(t, readable)
}
