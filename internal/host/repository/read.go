package repository

import (
	"context"
	"iter"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Snapshot is one that is being read. Every byte that it gives has been checked against the reference that it was opened by.
type Snapshot struct {
	Manifest
	from   *Repository
	series vm.Series
}

// Snapshot reads a manifest.
func (r *Repository) Snapshot(ctx context.Context, ref vm.SnapshotRef) (*Snapshot, error) {
	m, err := r.readManifest(ctx, ref, r.newBuffer())
	return &Snapshot{m, r, ref.Series}, err
}

// Chunk is a part of a disk that is not all zeros.
type Chunk struct {
	At, Length int64
	// Data is good until the next chunk is asked for.
	Data []byte

	on     shelf
	stored entry
}

// Outline yields the chunks in order, without their data.
func (s *Snapshot) Outline(ctx context.Context) iter.Seq2[Chunk, error] {
	return func(yield func(Chunk, error) bool) {
		b, chunkBytes := s.from.newBuffer(), int64(s.from.ChunkBytes)
		for _, index := range s.Indexes {
			indexes := indexesIn(s.series, index.Place, s.Plain)
			chunks, err := s.from.readIndex(ctx, indexes, index, b)
			if err != nil {
				yield(Chunk{}, err)
				return
			}
			for _, c := range chunks {
				at := int64(index.Place)*s.from.segmentBytes() + int64(c.Place)*chunkBytes
				if !yield(Chunk{At: at, Length: min(chunkBytes, s.Size-at), on: indexes.forChunks(), stored: c}, nil) {
					return
				}
			}
		}
	}
}

// A fetch is a chunk that is on its way.
type fetch struct {
	Chunk
	packed []byte
	done   chan error
}

// Chunks is Outline with the data. It ends after its first error.
func (s *Snapshot) Chunks(ctx context.Context) iter.Seq2[Chunk, error] {
	return func(yield func(Chunk, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var ahead []*fetch
		plain := s.from.newPlain()
		deliver := func(f *fetch) bool {
			err := <-f.done
			if err == nil {
				f.Data, err = unpack(f.on, f.stored, f.packed, plain)
			}
			return yield(f.Chunk, err) && err == nil
		}
		var spare []byte
		for c, err := range s.Outline(ctx) {
			if err != nil {
				yield(c, err)
				return
			}
			f := &fetch{c, spare, make(chan error, 1)}
			if spare == nil {
				f.packed = s.from.newPacked()
			}
			go func() {
				var err error
				f.packed, err = s.from.load(ctx, f.on, f.stored.Object, f.packed)
				f.done <- err
			}()
			ahead = append(ahead, f)
			if len(ahead) == s.from.Workers {
				if !deliver(ahead[0]) {
					return
				}
				spare, ahead = ahead[0].packed, ahead[1:]
			}
		}
		for _, f := range ahead {
			if !deliver(f) {
				return
			}
		}
	}
}
