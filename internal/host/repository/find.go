package repository

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Found is a snapshot that is in the repository, whether or not any log knows of it.
type Found struct {
	Ref vm.SnapshotRef
	Manifest
}

// Find yields every snapshot whose manifest is sound, series by series. For a folder or a manifest that it cannot read, it yields an error and goes on.
func (r *Repository) Find(ctx context.Context) iter.Seq2[Found, error] {
	return func(yield func(Found, error) bool) {
		tenants, err := r.names(ctx, r.List, ".")
		if err != nil {
			yield(Found{}, err)
		}
		for _, name := range tenants {
			if tenant, ok := id.ParseTenant(name); ok && !r.findOfTenant(ctx, tenant, yield) {
				return
			}
		}
	}
}

func (r *Repository) findOfTenant(ctx context.Context, tenant id.Tenant, yield func(Found, error) bool) (more bool) {
	series, err := r.names(ctx, r.List, tenant.String())
	if err != nil {
		return yield(Found{}, err) && ctx.Err() == nil
	}
	for _, name := range series {
		first, ok := id.ParseSnapshot(name)
		if !ok {
			continue
		}
		for found, err := range r.findAfter(ctx, vm.Series{Tenant: tenant, First: first}, 0) {
			if !yield(found, err) || err != nil && ctx.Err() != nil {
				return false
			}
		}
	}
	return true
}

// findAfter is Find for the snapshots of one series that are later than a writer.
// It passes over a manifest only if that is absent, and so has been deleted since it was listed.
func (r *Repository) findAfter(ctx context.Context, s vm.Series, writer id.Version) iter.Seq2[Found, error] {
	return func(yield func(Found, error) bool) {
		manifests, err := r.manifests(ctx, s)
		if err != nil {
			yield(Found{}, err)
		}
		b := r.newBuffer()
		for _, o := range manifests {
			if o.Writer <= writer {
				continue
			}
			ref := vm.SnapshotRef{Series: s, Manifest: o}
			if m, err := r.readManifest(ctx, ref, b); !errors.Is(err, errAbsent) && !yield(Found{ref, m}, err) {
				return
			}
		}
	}
}

// manifests lists twice, since one listing can miss both forms of a manifest that is encrypted meanwhile.
func (r *Repository) manifests(ctx context.Context, s vm.Series) (found []vm.Object, _ error) {
	for range 2 {
		names, err := r.names(ctx, r.List, manifestsDir(s))
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if o, _ := parseName(name); strings.TrimSuffix(name, encryptedSuffix) == nameOf(o) && !slices.Contains(found, o) {
				found = append(found, o)
			}
		}
	}
	return found, nil
}
