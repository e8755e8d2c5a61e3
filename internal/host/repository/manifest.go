package repository

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

const format = 1

// Manifest is the root of one snapshot.
type Manifest struct {
	Format int         `cbor:"1,keyasint"`
	ID     id.Snapshot `cbor:"2,keyasint"`
	Title  string      `cbor:"3,keyasint"`
	// Size is the disk's, in bytes.
	Size int64 `cbor:"4,keyasint"`
	// Indexes lists those of the segments that are not all zeros.
	Indexes table `cbor:"5,keyasint"`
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
}

// at returns the zero value for a place that holds only zeros.
func (t table) at(place int) entry {
	if i, found := slices.BinarySearchFunc(t, place, func(e entry, place int) int { return e.Place - place }); found {
		return t[i]
	}
	return entry{}
}

func (r *Repository) readManifest(ctx context.Context, ref vm.SnapshotRef, b *buffer) (m Manifest, _ error) {
	content, err := r.read(ctx, manifestsDir(ref.Series), ref.Manifest, b)
	if err != nil {
		return m, err
	}
	if err := cbor.Unmarshal(content, &m); err != nil || m.Format != format {
		return Manifest{}, fmt.Errorf("the snapshot has format %d, and this release reads format %d", m.Format, format)
	}
	return m, nil
}

// readIndex takes an entry of a manifest, or the zero value.
func (r *Repository) readIndex(ctx context.Context, s vm.Series, index entry, b *buffer) (chunks table, _ error) {
	if index == (entry{}) {
		return nil, nil
	}
	content, err := r.read(ctx, segmentDir(s, index.Place), index.Object, b)
	if err != nil {
		return nil, err
	}
	err = cbor.Unmarshal(content, &chunks)
	return chunks, err
}

// names lists a folder in order.
func (r *Repository) names(ctx context.Context, dir string) ([]string, error) {
	names, err := r.List(ctx, dir)
	slices.Sort(names)
	return slices.Compact(names), fault("read", err)
}

// Found is a snapshot that is in the repository, whether or not any log knows of it.
type Found struct {
	Ref vm.SnapshotRef
	Manifest
}

// Find visits every snapshot whose manifest is sound.
func (r *Repository) Find(ctx context.Context, visit func(Found)) error {
	tenants, err := r.names(ctx, ".")
	for _, tenantDir := range tenants {
		tenant, ok := id.ParseTenant(tenantDir)
		if !ok {
			continue
		}
		series, err := r.names(ctx, tenantDir)
		for _, name := range series {
			if first, ok := id.ParseSnapshot(name); ok && err == nil {
				err = r.findAfter(ctx, vm.Series{Tenant: tenant, First: first}, 0, visit)
			}
		}
		if err != nil {
			return err
		}
	}
	return err
}

// findAfter is Find for the snapshots of one series that are later than a writer.
func (r *Repository) findAfter(ctx context.Context, s vm.Series, writer id.Version, visit func(Found)) error {
	names, err := r.names(ctx, manifestsDir(s))
	b := r.newBuffer()
	for _, name := range names {
		o, ok := parseName(name)
		if !ok || o.Writer <= writer {
			continue
		}
		ref := vm.SnapshotRef{Series: s, Manifest: o}
		if m, err := r.readManifest(ctx, ref, b); err == nil {
			visit(Found{ref, m})
		} else if !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	return err
}
