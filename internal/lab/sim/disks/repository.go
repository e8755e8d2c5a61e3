package disks

import (
	"context"
	"errors"
	"io/fs"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/repository"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

// Hosts run the product's own code on the repository, over disks of a few bytes. It stands still before each request,
// so that any step of the world can fall between any two.

// content is all that a disk holds.
type content [64]byte

var geometry = repository.Geometry{ChunkBytes: 8, SegmentChunks: 4}

var rootKey signing.RootKey

// A task is one call of package repository. It has a goroutine, which runs only while the world waits for it.
type task struct {
	// turn lets it make one request, or has that fail. It sends on parked before the next, and closes that at its end.
	turn   chan error
	parked chan struct{}
	ended  bool
	err    error
	// writes is the series that it adds to, if any.
	writes id.Snapshot
}

var errRepositoryDown = errors.New("the repository is down")

// begin gives the task the keys to which the log entitles its host when it asks.
func (h *host) begin(work func(context.Context, *repository.Repository) error) *task {
	w := h.w
	t := &task{turn: make(chan error), parked: make(chan struct{})}
	w.tasks = append(w.tasks, t)
	go func() {
		defer close(t.parked)
		r := w.repository(func(string) error {
			t.parked <- struct{}{}
			return <-t.turn
		})
		r.Keyring = repository.KeyringBy(func(_ context.Context, q signing.Request) (signing.Answer, error) {
			return rootKey.Give(w.log.RepositoryRights(h.id, model.HashToken(h.name)), *q.Keys), nil
		})
		t.err = work(context.Background(), r)
	}()
	t.await()
	return t
}

func (t *task) await() {
	_, more := <-t.parked
	t.ended = !more
}

// advance lets it make so many requests, which fail unless fault is nil.
func (t *task) advance(requests int, fault error) {
	for ; requests > 0 && !t.ended; requests-- {
		t.turn <- fault
		t.await()
	}
}

// repository calls before ahead of each request.
func (w *world) repository(before func(key string) error) *repository.Repository {
	keyring := repository.KeyringOf(func() (signing.RootKey, error) { return rootKey, nil })
	return &repository.Repository{Backend: backend{w, before}, Workers: 1, Geometry: geometry, Keyring: keyring}
}

type backend struct {
	w      *world
	before func(key string) error
}

func (b backend) Put(_ context.Context, key string, data []byte) error {
	err := b.before(key)
	if err == nil || b.w.IntN(2) == 0 { // Only the answer may have been lost.
		b.w.objects[key] = string(data)
	}
	return err
}

func (b backend) Get(_ context.Context, key string, into []byte) (int, error) {
	err := b.before(key)
	data, found := b.w.objects[key]
	if err == nil && !found {
		return 0, fs.ErrNotExist
	}
	return copy(into, data), err
}

func (b backend) List(_ context.Context, dir string) (names []string, _ error) {
	err := b.before(dir)
	for key := range b.w.objects {
		if rest, inside := strings.CutPrefix(key, dir+"/"); inside {
			name, _, _ := strings.Cut(rest, "/")
			names = append(names, name)
		}
	}
	return names, err
}

func (b backend) Delete(_ context.Context, key string) error {
	err := b.before(key)
	if err == nil {
		delete(b.w.objects, key)
		b.w.checkSwept(key)
	}
	return err
}

func (b backend) Remains(ctx context.Context, dir string) ([]string, error) { return b.List(ctx, dir) }

func (backend) Close() error { return nil }
