package repository

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/snappy"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Instant is a disk that does not change. It is read once, from its start to its end.
type Instant interface {
	Size() int64
	// ReadData fills p, unless it can tell without that that there are only zeros.
	ReadData(p []byte, at int64) (filled bool, _ error)
}

// Take stores a snapshot. It finds what has changed since the parent by checksums, so it needs no memory of the disk's past.
// It reads back every object that it shares with the parent, and stores anew those that are not sound.
func (r *Repository) Take(ctx context.Context, order vm.SnapshotOrder, disk Instant) (vm.Stored, error) {
	if _, err := r.keysOf(ctx, order.Series, order.Writer); err != nil {
		return vm.Stored{}, err
	}
	t := &taking{Repository: *r, parent: r.hastily(), order: order, disk: disk, own: r.newBuffer(), free: make(chan *buffer, r.Workers)}
	t.Backend = doubting{r.Backend, &t.unanswered}
	for range r.Workers {
		t.free <- r.newBuffer()
	}
	parent, err := t.readParent(ctx)
	if err != nil {
		return vm.Stored{}, err
	}
	m := Manifest{Format: format, ID: order.ID, Title: order.Title, Size: disk.Size()}
	for place := 0; int64(place)*r.segmentBytes() < m.Size; place++ {
		index, err := t.takeSegment(ctx, place, parent.Indexes.at(place))
		if err != nil {
			return vm.Stored{}, err
		}
		if index != (entry{}) {
			m.Indexes = append(m.Indexes, index)
		}
	}
	root, err := t.storeManifest(ctx, m)
	t.stored.Sum, t.stored.ParentDamaged, t.stored.Settled = root.Sum, t.parentDamaged.Load(), !t.unanswered.Load()
	if unread := t.parentUnread.Load(); unread != nil && err == nil { // The writes have shown that the repository answers.
		t.stored.ParentUnread = t.parent.FailsAgain(ctx, *unread)
		err = ctx.Err()
	}
	return t.stored, err
}

// taking is one call of Take.
type taking struct {
	Repository
	// parent is for reading that. The host has the data itself, so it need not wait long for an object.
	parent *Repository
	order  vm.SnapshotOrder
	disk   Instant
	stored vm.Stored
	// Once a part of the parent is unread, no more of it is asked for, since each such part takes seconds to give up.
	parentUnread  atomic.Pointer[error]
	parentDamaged atomic.Bool
	unanswered    atomic.Bool
	// free has the buffers that no worker is using.
	free chan *buffer
	// own is for indexes and manifests. While workers run, they take turns to unpack the parent's chunks in it.
	own       *buffer
	unpacking sync.Mutex
}

// doubting notes that a write has failed, and so may yet be stored.
type doubting struct {
	Backend
	failed *atomic.Bool
}

func (d doubting) Put(ctx context.Context, key string, data []byte) error {
	err := d.Backend.Put(ctx, key, data)
	if err != nil {
		d.failed.Store(true)
	}
	return err
}

// readParent returns the zero value if there is no parent, or if its manifest is lost. Nothing is shared with a parent that is still plain.
func (t *taking) readParent(ctx context.Context) (Manifest, error) {
	if t.order.Parent == (vm.Object{}) {
		return Manifest{}, nil
	}
	m, err := t.parent.readManifest(ctx, vm.SnapshotRef{Series: t.order.Series, Manifest: t.order.Parent}, t.own)
	if m.Plain {
		m = Manifest{}
	}
	return m, t.doWithout(ctx, err, t.own)
}

// doWithout takes the error of a read of the parent. The host has the data itself, so an object that cannot be read is only sent again.
func (t *taking) doWithout(ctx context.Context, err error, b *buffer) error {
	switch {
	case err == nil || ctx.Err() != nil || errors.Is(err, ErrNoKey):
		return err
	case errors.Is(err, ErrDamaged):
		t.parentDamaged.Store(true)
	default:
		t.parentUnread.CompareAndSwap(nil, &err)
		b.packed = t.newPacked() // A read that was given up may still write to the other.
	}
	return nil
}

// readParentIndex returns nil if that is lost.
func (t *taking) readParentIndex(ctx context.Context, on shelf, index entry) (table, error) {
	if t.parentUnread.Load() != nil {
		return nil, nil
	}
	chunks, err := t.parent.readIndex(ctx, on, index, t.own)
	return chunks, t.doWithout(ctx, err, t.own)
}

// takeSegment returns the segment's index, or the zero value if it holds only zeros.
func (t *taking) takeSegment(ctx context.Context, place int, parent entry) (entry, error) {
	indexes := indexesIn(t.order.Series, place, false)
	before, err := t.readParentIndex(ctx, indexes, parent)
	if err != nil {
		return entry{}, err
	}
	chunks, err := t.takeChunks(ctx, indexes.forChunks(), int64(place)*t.segmentBytes(), before)
	if err != nil || len(chunks) == 0 {
		return entry{}, err
	}
	for _, c := range chunks {
		t.stored.Bytes += c.Length
		if c.Object.Writer == t.order.Writer {
			t.stored.SentBytes += c.Length
		}
	}
	if slices.Equal(chunks, before) {
		return parent, nil
	}
	content, err := cbor.Marshal(chunks)
	if err != nil {
		return entry{}, err
	}
	index, err := t.write(ctx, indexes, t.order.Writer, sealOf(0, content), content, t.own)
	index.Place = place
	return index, err
}

func (t *taking) takeChunks(ctx context.Context, on shelf, start int64, before table) (table, error) {
	chunks := make(table, t.SegmentChunks)
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var workers sync.WaitGroup
	for place := range chunks {
		at := start + int64(place*t.ChunkBytes)
		b := <-t.free
		if at >= t.disk.Size() || ctx.Err() != nil {
			t.free <- b
			break
		}
		content := b.plain[:min(int64(t.ChunkBytes), t.disk.Size()-at)]
		filled, err := t.disk.ReadData(content, at)
		finish := func(err error) {
			if err != nil {
				fail(err)
			}
			t.free <- b
		}
		if err != nil || !filled || isZeros(content) {
			finish(err)
			continue
		}
		workers.Go(func() {
			chunk, err := t.takeChunk(ctx, on, content, before.at(place), b)
			chunk.Place = place
			chunks[place] = chunk
			finish(err)
		})
	}
	workers.Wait()
	return slices.DeleteFunc(chunks, func(c entry) bool { return c == entry{} }), context.Cause(ctx)
}

func isZeros(p []byte) bool { return p[0] == 0 && bytes.Equal(p[1:], p[:len(p)-1]) }

// takeChunk shares the parent's object if the repository gives that back with this very content.
func (t *taking) takeChunk(ctx context.Context, on shelf, content []byte, parent entry, b *buffer) (entry, error) {
	s := sealOf(parent.Seal.Salt, content)
	same := s == parent.Seal || parent.Seal == (seal{}) && parent != (entry{}) && parent.matches(content)
	if same && t.parentUnread.Load() == nil {
		err := t.compare(ctx, on, parent, content, b)
		if err == nil {
			return parent, nil
		}
		if err := t.doWithout(ctx, err, b); err != nil {
			return entry{}, err
		}
	}
	return t.write(ctx, on, t.order.Writer, s, content, b)
}

// compare fails with ErrDamaged unless a stored object has some content.
func (t *taking) compare(ctx context.Context, on shelf, e entry, content []byte, b *buffer) error {
	packed, err := t.parent.load(ctx, on, e.Object, b.packed)
	if err != nil {
		return err
	}
	e.Seal.toggle(packed)
	t.unpacking.Lock()
	defer t.unpacking.Unlock()
	if stored, ok := decompress(packed, t.own.plain); !ok || !bytes.Equal(stored, content) {
		return ErrDamaged
	}
	return nil
}

func (t *taking) storeManifest(ctx context.Context, m Manifest) (vm.Object, error) {
	content, err := cbor.Marshal(m)
	if err != nil {
		return vm.Object{}, err
	}
	o := vm.Object{Writer: t.order.Writer, Sum: sha256.Sum256(content)}
	return o, t.store(ctx, manifestsOf(t.order.Series), o, snappy.Encode(t.own.packed, content))
}
