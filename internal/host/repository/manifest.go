package repository

import (
	"context"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

const format = 2

// Manifest is the root of one snapshot.
type Manifest struct {
	Format int         `cbor:"1,keyasint"`
	ID     id.Snapshot `cbor:"2,keyasint"`
	Title  string      `cbor:"3,keyasint"`
	// Size is the disk's, in bytes.
	Size int64 `cbor:"4,keyasint"`
	// Indexes lists those of the segments that are not all zeros.
	Indexes table `cbor:"5,keyasint"`
	// Plain says that it was found with no encryption, as the objects that it lists may be too.
	Plain bool `cbor:"-"`
}

// A table lists objects in the order of their places.
type table []entry

type entry struct {
	_ struct{} `cbor:",toarray"`
	// Place counts the segments of a disk, or the chunks of a segment.
	Place  int
	Object vm.Object
	// Length is what the object takes in the repository.
	Length int64
	Seal   seal
}

// at returns the zero value for a place that holds only zeros.
func (t table) at(place int) entry {
	if i, found := slices.BinarySearchFunc(t, place, func(e entry, place int) int { return e.Place - place }); found {
		return t[i]
	}
	return entry{}
}

func (r *Repository) readManifest(ctx context.Context, ref vm.SnapshotRef, b *buffer) (m Manifest, _ error) {
	on := manifestsOf(ref.Series)
	packed, plain, err := r.loadEither(ctx, on, ref.Manifest, b.packed)
	if err != nil {
		return m, err
	}
	content, err := unpack(on, entry{Object: ref.Manifest}, packed, b.plain)
	if err != nil {
		return m, err
	}
	m.Plain = plain
	if err := cbor.Unmarshal(content, &m); err != nil || m.Format < oldestFormat || m.Format > format {
		return Manifest{}, fmt.Errorf("the snapshot has format %d, and this release reads those up to %d", m.Format, format)
	}
	return m, nil
}

// readIndex takes an entry of a manifest, or the zero value.
func (r *Repository) readIndex(ctx context.Context, on shelf, index entry, b *buffer) (chunks table, _ error) {
	if index == (entry{}) {
		return nil, nil
	}
	content, err := r.read(ctx, on, index, b)
	if err != nil {
		return nil, err
	}
	err = cbor.Unmarshal(content, &chunks)
	return chunks, err
}
