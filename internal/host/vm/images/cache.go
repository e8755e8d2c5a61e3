// Package images keeps a host's copies of the images that guests boot from.
//
// An image is stored as a qcow2 file, under the checksum of the file that was published, whatever form that had.
// Each disk holds a hard link to its image, so an image with one link is unused.
package images

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	// retryAfter keeps a host from fetching a bad image over and over.
	retryAfter = time.Minute
	// keepUnused is how long an image stays after its last disk has gone, unless its room is needed.
	keepUnused = 7 * 24 * time.Hour
	tidyEvery  = time.Minute
)

var checksumPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

// ErrNotCached is the error for an image that the host lacks, and that has no URL.
var ErrNotCached = errors.New("the host has no copy of the image")

// Config describes a cache.
type Config struct {
	// Dir is made when it is first needed, but its parent never is.
	Dir string
	// Spare returns the free bytes of the store that are promised to no disk. The cache takes no others.
	Spare func() int64
	Log   *slog.Logger
}

// Cache is safe for concurrent use.
type Cache struct {
	cfg  Config
	room *diskfile.Room
	ctx  context.Context // downloads outlast the calls that began them
	stop context.CancelFunc
	work sync.WaitGroup

	mu      sync.Mutex
	fetches map[vm.Image]*fetch // under way, or failed less than retryAfter ago
	wanted  map[string]int      // how many calls are about to link each checksum
}

type fetch struct {
	done   chan struct{}
	err    error
	cancel context.CancelCauseFunc
}

// movedError ends a download whose image has a new URL.
type movedError struct{ to vm.Image }

func (movedError) Error() string { return "the image has a new URL" }

// Base describes an image that is ready for use.
type Base struct {
	// Size is that of the disk that a guest sees, and Length that of the file.
	Size, Length int64
}

// Open returns a cache, which drops unused images until Close.
func Open(cfg Config) *Cache {
	c := &Cache{cfg: cfg, fetches: map[vm.Image]*fetch{}, wanted: map[string]int{}}
	c.room = &diskfile.Room{Spare: cfg.Spare, Reclaim: c.Evict}
	c.ctx, c.stop = context.WithCancel(context.Background())
	// Even the removal of nothing would wait for a store that hangs. There is no folder until the first download.
	if left, _ := os.ReadDir(c.partialDir()); len(left) > 0 {
		if err := os.RemoveAll(c.partialDir()); err != nil {
			cfg.Log.Error("cannot tidy the cache of images", "err", err)
		}
	}
	c.work.Go(func() {
		for pause.For(c.ctx, tidyEvery) == nil {
			c.drop(func(_ string, unusedFor time.Duration) bool { return unusedFor > keepUnused })
		}
	})
	return c
}

// Close ends the downloads.
func (c *Cache) Close() {
	c.mu.Lock()
	c.stop()
	c.mu.Unlock()
	c.work.Wait()
}

// Room is the store's spare room, which others that unpack files there must share with the cache.
func (c *Cache) Room() *diskfile.Room { return c.room }

func (c *Cache) partialDir() string     { return filepath.Join(c.cfg.Dir, "partial") }
func (c *Cache) path(sum string) string { return filepath.Join(c.cfg.Dir, sum) }

// sealTime is the modification time of a file that has been verified. Any write or truncation, through any link, changes it.
var sealTime = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// Get fetches an image unless the host has a sound copy. The download goes on if ctx ends, until Follow ends it.
func (c *Cache) Get(ctx context.Context, image vm.Image) (Base, error) {
	return c.use(ctx, image, func() error { return nil })
}

// Link is Get, and then makes path a hard link to the image, in place of any file there. The caller syncs that folder.
func (c *Cache) Link(ctx context.Context, image vm.Image, path string) (Base, error) {
	return c.use(ctx, image, func() error {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return os.Link(c.path(image.SHA256), path)
	})
}

// use keeps the image from being dropped until do has run.
func (c *Cache) use(ctx context.Context, image vm.Image, do func() error) (Base, error) {
	if !checksumPattern.MatchString(image.SHA256) {
		return Base{}, fmt.Errorf("%.80q is not a SHA-256 checksum", image.SHA256)
	}
	c.want(image.SHA256, +1)
	defer c.want(image.SHA256, -1)
	base, err := c.inspect(image.SHA256)
	if err != nil {
		if err := c.await(ctx, image); err != nil {
			return Base{}, err
		}
		base, err = c.inspect(image.SHA256)
	}
	if err != nil {
		return Base{}, err
	}
	return base, do()
}

// await fetches an image, from whichever URL it comes to have.
func (c *Cache) await(ctx context.Context, image vm.Image) error {
	for {
		f := c.begin(image)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-f.done:
		}
		moved, hasMoved := errors.AsType[movedError](f.err)
		if hasMoved {
			image = moved.to
		} else if !errors.Is(f.err, errUnwanted) {
			return f.err
		}
	}
}

// errUnwanted ends a download that nothing needs. A call that joins it as it ends starts another.
var errUnwanted = errors.New("nothing needs the image")

// Follow ends the downloads that the host's VMs no longer ask for, which gives their room back.
// One whose image has a new URL starts again from there, since a slow server is a common reason for the change.
func (c *Cache) Follow(specs []vm.Spec) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for image, f := range c.fetches {
		asked := imagesOf(specs)
		if image.URL == "" || slices.Contains(asked, image) {
			continue
		}
		same := slices.IndexFunc(asked, func(other vm.Image) bool { return other.SHA256 == image.SHA256 && other.URL != "" })
		if same >= 0 {
			f.cancel(movedError{asked[same]})
		} else if c.wanted[image.SHA256] == 0 {
			f.cancel(errUnwanted)
		}
	}
}

func imagesOf(specs []vm.Spec) (images []vm.Image) {
	for i := range specs {
		if own := specs[i].Image; own != nil {
			images = append(images, *own)
		}
		if rescue := specs[i].Rescue; rescue != nil {
			images = append(images, rescue.Image)
		}
	}
	return images
}

func (c *Cache) want(sum string, by int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wanted[sum] += by
	if c.wanted[sum] == 0 {
		delete(c.wanted, sum)
	}
}

// inspect fails unless the cache has a sound copy of an image.
func (c *Cache) inspect(sum string) (Base, error) {
	info, err := os.Stat(c.path(sum))
	if err != nil {
		return Base{}, err
	}
	if !Verified(info) {
		return Base{}, errors.New("the host's copy of the image has been written to")
	}
	size, err := diskfile.Check(c.path(sum))
	return Base{Size: size, Length: info.Size()}, err
}

// begin joins the download of an image, or starts it.
func (c *Cache) begin(image vm.Image) *fetch {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f := c.fetches[image]; f != nil {
		return f
	}
	f := &fetch{done: make(chan struct{}), err: c.ctx.Err()}
	if f.err != nil {
		close(f.done)
		return f
	}
	ctx, cancel := context.WithCancelCause(c.ctx)
	c.fetches[image], f.cancel = f, cancel
	c.work.Go(func() {
		defer cancel(nil)
		f.err = c.obtain(ctx, image)
		calledOff := context.Cause(ctx)
		if f.err != nil && calledOff != nil {
			f.err = calledOff
		}
		if f.err != nil && calledOff == nil && image.URL != "" {
			close(f.done)
			_ = pause.For(c.ctx, retryAfter)
		} else {
			defer close(f.done)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.fetches, image)
	})
	return f
}

// Verified reports whether a file is a link to an image that a cache has verified, and that nothing has written to since.
func Verified(info fs.FileInfo) bool { return info.ModTime().Equal(sealTime) }

// Offer lets the cache share an image that came from another host. Unless it was Verified there, it must have the checksum to be used.
// A failure only means that the next disk on that image brings a copy of its own.
func (c *Cache) Offer(sum, path string, verified bool) {
	if verified {
		_ = os.Chtimes(path, time.Time{}, sealTime)
	}
	if checksumPattern.MatchString(sum) && c.makeDirs() == nil {
		_ = os.Link(path, c.path(sum))
	}
}

func (c *Cache) makeDirs() error {
	for _, dir := range []string{c.cfg.Dir, c.partialDir()} {
		if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// Paths has the file of each image in the cache, by its checksum.
func (c *Cache) Paths() map[string]string {
	entries, _ := os.ReadDir(c.cfg.Dir) // There is no folder until the first image.
	paths := map[string]string{}
	for _, e := range entries {
		if checksumPattern.MatchString(e.Name()) {
			paths[e.Name()] = c.path(e.Name())
		}
	}
	return paths
}

// Forget drops those of the images that no disk uses.
func (c *Cache) Forget(sums [][32]byte) {
	if len(sums) > 0 {
		c.drop(func(cached string, _ time.Duration) bool {
			return slices.ContainsFunc(sums, func(sum [32]byte) bool { return hex.EncodeToString(sum[:]) == cached })
		})
	}
}

// Evict drops every image that no disk uses.
func (c *Cache) Evict() { c.drop(func(string, time.Duration) bool { return true }) }

// drop deletes the unused images that are due. Making or removing a link sets a file's ctime.
func (c *Cache) drop(due func(sum string, unusedFor time.Duration) bool) {
	entries, _ := os.ReadDir(c.cfg.Dir)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range entries {
		var st unix.Stat_t
		sum := e.Name()
		if !checksumPattern.MatchString(sum) || c.wanted[sum] > 0 || unix.Stat(c.path(sum), &st) != nil {
			continue
		}
		if st.Nlink > 1 || !due(sum, time.Since(time.Unix(st.Ctim.Unix()))) {
			continue
		}
		if err := os.Remove(c.path(sum)); err != nil {
			c.cfg.Log.Warn("cannot drop an unused image", "err", err)
		}
	}
}
