package repository

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Instant is a disk that does not change. It is read once, from its start to its end.
type Instant interface {
	Size() int64
	// ReadData fills p, unless it can tell without that that there are only zeros.
	ReadData(p []byte, at int64) (filled bool, _ error)
}

// Take stores a snapshot. It finds what has changed since the parent by checksums, so it needs no memory of the disk's past.
// A parent that is damaged costs only the sending of what it lacks.
func (r *Repository) Take(ctx context.Context, order vm.SnapshotOrder, disk Instant) (vm.Stored, error) {
	t := &taking{Repository: r, order: order, disk: disk, own: r.newBuffer(), free: make(chan *buffer, r.Workers)}
	for range r.Workers {
		t.free <- r.newBuffer()
	}
	var parent Manifest
	var err error
	if order.Parent != (vm.Object{}) {
		parent, err = r.readManifest(ctx, vm.SnapshotRef{Series: order.Series, Manifest: order.Parent}, t.own)
	}
	if unlessDamaged(err) != nil {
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
	root, err := t.storeEncoded(ctx, shelf{dir: manifestsDir(order.Series)}, m, entry{})
	t.stored.Sum = root.Object.Sum
	return t.stored, err
}

// taking is one call of Take.
type taking struct {
	*Repository
	order  vm.SnapshotOrder
	disk   Instant
	stored vm.Stored
	// own is for indexes and manifests, and free has the buffers that no worker is using.
	own  *buffer
	free chan *buffer
}

// A shelf is a folder, with the lengths of the objects that it had beforehand.
type shelf struct {
	dir     string
	present map[string]int64
}

// takeSegment returns the segment's index, or the zero value if it holds only zeros.
func (t *taking) takeSegment(ctx context.Context, place int, parent entry) (entry, error) {
	to := shelf{dir: segmentDir(t.order.Series, place)}
	before, err := t.readIndex(ctx, t.order.Series, parent, t.own)
	if unlessDamaged(err) != nil {
		return entry{}, err
	}
	if before != nil {
		to.present, err = t.List(ctx, to.dir)
		if err != nil {
			return entry{}, fault("read", err)
		}
	}
	chunks, err := t.takeChunks(ctx, to, int64(place)*t.segmentBytes(), before)
	if err != nil || len(chunks) == 0 {
		return entry{}, err
	}
	for _, c := range chunks {
		t.stored.Bytes += c.Length
		if c.Object.Writer == t.order.Writer {
			t.stored.SentBytes += c.Length
		}
	}
	index, err := t.storeEncoded(ctx, to, chunks, parent)
	index.Place = place
	return index, err
}

func (t *taking) takeChunks(ctx context.Context, to shelf, start int64, before table) (table, error) {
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
			chunk, err := t.store(ctx, to, content, before.at(place), b)
			chunk.Place = place
			chunks[place] = chunk
			finish(err)
		})
	}
	workers.Wait()
	return slices.DeleteFunc(chunks, func(c entry) bool { return c == entry{} }), context.Cause(ctx)
}

func isZeros(p []byte) bool { return p[0] == 0 && bytes.Equal(p[1:], p[:len(p)-1]) }

// store shares the parent's object if that has this content, and is still there.
func (t *taking) store(ctx context.Context, to shelf, content []byte, parent entry, b *buffer) (entry, error) {
	o := vm.Object{Writer: t.order.Writer, Sum: sha256.Sum256(content)}
	if o.Sum == parent.Object.Sum && to.present[nameOf(parent.Object)] == parent.Length {
		return parent, nil
	}
	length, err := t.write(ctx, to.dir, o, content, b)
	return entry{Object: o, Length: length}, err
}

func (t *taking) storeEncoded(ctx context.Context, to shelf, value any, parent entry) (entry, error) {
	content, err := cbor.Marshal(value)
	if err != nil {
		return entry{}, err
	}
	return t.store(ctx, to, content, parent, t.own)
}
