package repository

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Sweep deletes the objects of the order's writer, and of earlier ones, that no kept snapshot needs.
//
// It is safe however late it runs, and whatever runs beside it. A snapshot that comes after the order writes under a later
// writer, and shares only what a kept one has. The sweep also spares what any later manifest that it finds needs, since a
// log that has been restored from a backup does not know them all. It stops if it cannot tell what one of those needs.
//
// An order to encrypt the series does that first, and one to find its snapshots only looks.
func (r *Repository) Sweep(ctx context.Context, order vm.SnapshotOrder, kept []vm.Object) error {
	if order.Task == vm.FindSnapshots {
		return r.findKept(ctx, order, kept)
	}
	if order.Task != vm.EncryptSeries {
		return r.sweep(ctx, order, kept)
	}
	if err := cmp.Or(r.encryptSeries(ctx, order.Series), r.sweep(ctx, order, kept)); err != nil {
		return err
	}
	return r.checkEncrypted(ctx, order.Series)
}

func (r *Repository) sweep(ctx context.Context, order vm.SnapshotOrder, kept []vm.Object) error {
	s := &sweeping{Repository: r, order: order, buffer: r.newBuffer()}
	needed := map[vm.Object]bool{}
	for _, o := range kept {
		m, err := r.readManifest(ctx, vm.SnapshotRef{Series: order.Series, Manifest: o}, s.buffer)
		if err != nil {
			return ofKept(o, err)
		}
		needed[o], s.roots = true, append(s.roots, root{o, m.Indexes, m.Plain, true})
	}
	for f, err := range r.findAfter(ctx, order.Series, order.Writer) {
		if err != nil {
			return ofUnlisted(err)
		}
		if !needed[f.Ref.Manifest] {
			s.roots = append(s.roots, root{f.Ref.Manifest, f.Indexes, f.Plain, false})
		}
	}
	// Manifests go first, so that a sweep which is cut short leaves none that lacks its data.
	if err := s.deleteAllBut(ctx, manifestsOf(order.Series), needed); err != nil {
		return err
	}
	dirs, err := r.names(ctx, r.Remains, order.Series.Folder())
	for _, dir := range dirs {
		if place, notSegment := strconv.Atoi(dir); notSegment == nil && err == nil {
			err = s.sweepSegment(ctx, place)
		}
	}
	return err
}

func (r *Repository) findKept(ctx context.Context, order vm.SnapshotOrder, kept []vm.Object) error {
	b := r.newBuffer()
	for _, o := range slices.SortedFunc(slices.Values(kept), func(a, b vm.Object) int { return cmp.Compare(a.Writer, b.Writer) }) {
		if o.Writer <= order.Writer {
			continue
		}
		if _, err := r.readManifest(ctx, vm.SnapshotRef{Series: order.Series, Manifest: o}, b); err != nil {
			return ofKept(o, err)
		}
	}
	return nil
}

func ofKept(manifest vm.Object, err error) error {
	if errors.Is(err, ErrDamaged) {
		return vm.KeptDamagedError(manifest.Writer)
	}
	return err
}

var errUnlistedCorrupt = errors.New("a later snapshot of its VM, which is being deleted too or is newer than the cluster's backup, does not match its checksums, " +
	"so the data that they may share is kept until that one is mended or gone")

func ofUnlisted(err error) error {
	if errors.Is(err, ErrDamaged) {
		return &faultError{said: errUnlistedCorrupt, key: as[*faultError](err).key}
	}
	return err
}

// sweeping is one call of Sweep. It holds the names of one segment at a time.
type sweeping struct {
	*Repository
	order  vm.SnapshotOrder
	roots  []root // those that are kept come first
	buffer *buffer
}

// A root is a snapshot whose objects stay. One that is not kept may be half deleted.
type root struct {
	manifest vm.Object
	indexes  table
	plain    bool
	kept     bool
}

func (s *sweeping) sweepSegment(ctx context.Context, place int) error {
	needed, read := map[vm.Object]bool{}, map[vm.Object]bool{}
	for _, root := range s.roots {
		index := root.indexes.at(place)
		if index == (entry{}) || read[index.Object] {
			continue
		}
		chunks, err := s.readIndex(ctx, indexesIn(s.order.Series, place, root.plain), index, s.buffer)
		if err != nil && root.kept {
			return ofKept(root.manifest, err)
		} else if err != nil && !errors.Is(err, errAbsent) {
			return ofUnlisted(err)
		}
		needed[index.Object], read[index.Object] = true, true
		for _, c := range chunks {
			needed[c.Object] = true
		}
	}
	return s.deleteAllBut(ctx, indexesIn(s.order.Series, place, true), needed)
}

// deleteAllBut spares both forms of each needed object, and the file that is about to become its encrypted one.
func (s *sweeping) deleteAllBut(ctx context.Context, on shelf, needed map[vm.Object]bool) error {
	spared := make(map[string]bool, 2*len(needed))
	for o := range needed {
		key, err := s.encryptedKey(ctx, on, o)
		if err != nil {
			return err
		}
		spared[nameOf(o)], spared[path.Base(key)] = true, true
	}
	return s.deleteEach(ctx, on.dir, func(name string) bool {
		o, ours := parseName(name)
		if whole, _, _ := strings.Cut(name, "."); strings.HasSuffix(whole, encryptedSuffix) {
			name = whole
		}
		return ours && o.Writer <= s.order.Writer && !spared[name]
	})
}

// deleteEach believes no answer to a deletion, but only a listing that shows nothing left.
// An object from before a bucket's versioning looks like any other until it is hidden, and so takes a second round.
func (r *Repository) deleteEach(ctx context.Context, dir string, isGarbage func(name string) bool) error {
	for round := 0; ; round++ {
		garbage, err := r.garbageIn(ctx, dir, isGarbage)
		if err != nil || len(garbage) == 0 {
			return err
		}
		if round == 2 {
			return fault(errUnwritten, garbage[0], cause("it still holds an object that it was told to delete"))
		}
		if err := r.deleteAll(ctx, garbage); err != nil {
			return err
		}
	}
}

func (r *Repository) garbageIn(ctx context.Context, dir string, isGarbage func(name string) bool) (keys []string, _ error) {
	names, err := r.names(ctx, r.Remains, dir)
	for _, name := range names {
		if isGarbage(name) {
			keys = append(keys, path.Join(dir, name))
		}
	}
	return keys, err
}

func (r *Repository) deleteAll(ctx context.Context, keys []string) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(r.Workers)
	for _, key := range keys {
		workers.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return r.delete(ctx, key)
		})
	}
	return workers.Wait()
}
