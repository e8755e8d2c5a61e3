package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/repository"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

// withRepository waits for the tenant's turn. It looks for the repository's mark both before the work and after it,
// so that nothing counts as stored, swept or damaged in a place that is not the cluster's.
func (s *Service) withRepository(ctx context.Context, spec vm.Repository, tenant id.Tenant, work func(*repository.Repository) error) (err error) {
	defer func() {
		if err != nil && ctx.Err() == nil {
			s.Log.Error("work on a snapshot has failed", "tenant", tenant, "err", repository.Detail(err))
			s.Repository.Doubt()
		}
	}()
	release, err := s.snapshots.take(ctx, tenant)
	if err != nil {
		return err
	}
	r, err := repository.Open(ctx, spec.Location, s.Repository.Sign)
	if err != nil {
		release()
		return err
	}
	r.Yield = func(ctx context.Context) error { // No tenant's work waits for more than a part of a chore.
		release()
		next, err := s.snapshots.take(ctx, tenant)
		if release = next; err != nil {
			release = func() {}
		}
		return err
	}
	// The turn lasts until every write has ended, so that no sweep overtakes one.
	settle := func() {
		r.Close()
		release()
	}
	defer func() { go settle() }()
	if err := r.Check(ctx, spec.Mark); err != nil {
		return err
	}
	err = work(r)
	if err == nil || errors.Is(err, repository.ErrDamaged) {
		return cmp.Or(r.Check(ctx, spec.Mark), err)
	}
	return err
}

// Reading is what is done with one instant of a disk.
type Reading func(context.Context, repository.Instant) error

// Capture takes a snapshot. hold gives it an instant of the disk, and is ReadStill unless a guest runs.
func (s *Service) Capture(ctx context.Context, to vm.Repository, order vm.SnapshotOrder, hold func(context.Context, *store.Disk, Reading) error) (vm.Stored, error) {
	var stored vm.Stored
	err := s.withRepository(ctx, to, order.Series.Tenant, func(r *repository.Repository) error {
		d, err := s.find(bulk.DiskRequest{Disk: order.Disk, Generation: s.spec(order.Disk).Generation})
		if err != nil {
			return err
		}
		return hold(ctx, d, func(ctx context.Context, disk repository.Instant) (err error) {
			stored, err = r.Take(ctx, order, disk)
			return err
		})
	})
	return stored, Cause(err)
}

// ReadStill reads a disk that no guest uses. It fails if one is started meanwhile.
func ReadStill(ctx context.Context, d *store.Disk, read Reading) error {
	disk, err := openStillDisk(d)
	if err == nil {
		defer disk.close()
		err = read(ctx, disk)
	}
	if errors.Is(err, errInUse) {
		return vm.SignError(vm.BrokenOff)
	}
	return err
}

// Sweep deletes what only one snapshot needed.
func (s *Service) Sweep(ctx context.Context, work *vm.SnapshotWork, order vm.SnapshotOrder) error {
	return s.withRepository(ctx, work.Repository, order.Series.Tenant, func(r *repository.Repository) error {
		return r.Sweep(ctx, order, work.Kept[order.Series.First])
	})
}

// Restore makes a blank disk of its snapshot. The disk stays blank unless every byte has matched its checksum, and is synced.
func (s *Service) Restore(ctx context.Context, from vm.Repository, spec vm.DiskSpec) error {
	d, err := s.Store.Stage(spec)
	if err != nil {
		return err
	}
	var unread bool // while the rest of the repository answers
	err = s.withRepository(ctx, from, spec.Tenant, func(r *repository.Repository) error {
		snapshot, err := r.Snapshot(ctx, *spec.Snapshot)
		if err == nil {
			err = snapshot.AsQcow2(ctx, int(spec.SizeMiB), func(file *diskfile.Flat) error { return save(ctx, file, d.Path(store.IncomingFile)) })
		}
		unread = errors.Is(err, repository.ErrUnread) && r.Briefly().Check(ctx, from.Mark) == nil && r.FailsAgain(ctx, err)
		return err
	})
	if unread {
		return vm.SignError(vm.SnapshotUnread)
	}
	if _, ofStore := errors.AsType[storeError](err); ofStore {
		return fmt.Errorf("its host cannot store the disk: %w", Cause(err))
	} else if err != nil {
		return err
	}
	return s.Store.Commit(spec.ID, "")
}

// save writes a file as a copy from another host is written: sparsely, with few dirty pages, and reading each chunk back.
func save(ctx context.Context, flat *diskfile.Flat, path string) error {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return storeError{err}
	}
	defer file.Close()
	from, to := io.Pipe()
	var writing sync.WaitGroup
	defer writing.Wait()
	defer from.Close()
	writing.Go(func() {
		_, err := flat.WriteTo(to)
		to.CloseWithError(err)
	})
	var next uint32
	r := receiver{file: file, progress: func(int64, int64) {}}
	return r.take(ctx, flat.Length(), func(c *chunk) error {
		c.frame = frame{Chunk: next}
		next++
		if c.offset() >= flat.Length() {
			c.Chunk = lastFrame
			return nil
		}
		n, err := io.ReadFull(from, c.data[:min(chunkBytes, flat.Length()-c.offset())])
		clear(c.data[n:])
		c.Sum = xxhash.Sum64(c.data)
		c.findBlocks()
		return err
	})
}
