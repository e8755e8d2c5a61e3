package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Releases before 0.6.0 stored objects plain. Each is encrypted as it is, so no table and no reference changes, and an old backup
// still finds its snapshots. A plain object is deleted only once its encrypted form has been read back and has matched its entry.
// The manifest goes last, so one that is encrypted lists nothing plain, and work that is cut short can begin again.

// encryptSeries passes over what is damaged or unreadable, and leaves the manifests that list such an object plain.
func (r *Repository) encryptSeries(ctx context.Context, s vm.Series) error {
	manifests, err := r.plainManifests(ctx, s)
	for i := 0; err == nil && i < len(manifests); i++ {
		err = r.unlessLost(ctx, r.encryptSnapshot(ctx, vm.SnapshotRef{Series: s, Manifest: manifests[i]}))
	}
	return err
}

func (r *Repository) plainManifests(ctx context.Context, s vm.Series) (plain []vm.Object, _ error) {
	names, err := r.names(ctx, r.Remains, manifestsDir(s))
	for _, name := range names {
		if o, _ := parseName(name); name == nameOf(o) {
			plain = append(plain, o)
		}
	}
	return plain, err
}

// checkEncrypted fails while a snapshot of the series is plain.
func (r *Repository) checkEncrypted(ctx context.Context, s vm.Series) error {
	left, err := r.plainManifests(ctx, s)
	if len(left) > 0 {
		return fmt.Errorf("%d of its snapshots are damaged or cannot be read, so only their sound parts are encrypted", len(left))
	}
	return err
}

// unlessLost drops an error that concerns only one object.
func (r *Repository) unlessLost(ctx context.Context, err error) error {
	if errors.Is(err, ErrDamaged) || errors.Is(err, ErrUnread) && r.answers(ctx) {
		return nil
	}
	return err
}

func (r *Repository) encryptSnapshot(ctx context.Context, ref vm.SnapshotRef) error {
	m, err := r.readManifest(ctx, ref, r.newBuffer())
	if err != nil {
		return err
	}
	var lost error
	for _, index := range m.Indexes {
		if err := r.encryptSegment(ctx, indexesIn(ref.Series, index.Place, true), index); r.unlessLost(ctx, err) != nil {
			return err
		} else if err != nil {
			lost = err
		}
	}
	if lost != nil {
		return lost
	}
	return r.encryptAll(ctx, manifestsOf(ref.Series), table{{Object: ref.Manifest}})
}

// encryptSegment begins with the index, without which the chunks of release 0.5.0 cannot be read.
func (r *Repository) encryptSegment(ctx context.Context, indexes shelf, index entry) error {
	if r.Yield != nil {
		if err := r.Yield(ctx); err != nil {
			return err
		}
	}
	chunks, err := r.hastily().readIndex(ctx, indexes, index, r.newBuffer())
	if err == nil {
		err = r.encryptAll(ctx, indexes, table{index})
	}
	if err != nil {
		return err
	}
	return r.encryptAll(ctx, indexes.forChunks(), chunks)
}

// encryptAll succeeds only if each object is stored encrypted, and its plain form is gone for good.
func (r *Repository) encryptAll(ctx context.Context, on shelf, entries table) error {
	names, err := r.names(ctx, r.Remains, on.dir)
	if err != nil {
		return err
	}
	isListed := func(key string) bool {
		_, found := slices.BinarySearch(names, path.Base(key))
		return found
	}
	var mu sync.Mutex
	var lost error
	replaced := map[string]bool{}
	workers, working := errgroup.WithContext(ctx)
	workers.SetLimit(r.Workers)
	for _, e := range entries {
		workers.Go(func() error {
			key, err := r.encryptedKey(working, on, e.Object)
			if err != nil || isListed(key) && !isListed(nameOf(e.Object)) || working.Err() != nil {
				return cmp.Or(err, working.Err())
			}
			err = r.encryptObject(working, on, e)
			if r.unlessLost(working, err) != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if replaced[nameOf(e.Object)] = err == nil; err != nil {
				lost = err
			}
			return nil
		})
	}
	failed := workers.Wait()
	if len(replaced) > 0 { // After a failure too, which may be for lack of room.
		err = r.deleteEach(ctx, on.dir, func(name string) bool { return replaced[name] })
	}
	return cmp.Or(failed, err, lost)
}

func (r *Repository) encryptObject(ctx context.Context, on shelf, e entry) error {
	b := r.newBuffer()
	packed, err := r.hastily().get(ctx, keyOf(on.dir, e.Object), b.packed)
	if err == nil {
		_, err = unpack(on, e, slices.Clone(packed), b.plain)
	}
	if err == nil {
		err = r.store(ctx, on, e.Object, packed)
	}
	if err != nil && !errors.Is(err, ErrDamaged) { // Even without a sound plain form, an earlier attempt may have stored the other.
		return err
	}
	on.plain = false
	_, err = r.read(ctx, on, e, b)
	return err
}
