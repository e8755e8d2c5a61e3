package qemu

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// A guest's folder has its image, so that a copy of the folder is the whole disk. To save room, that is a hard link.
// Whoever copies a folder back may write through the link, so it leads to a spare of the image, which no QEMU reads.

var (
	errImageDamaged = errors.New("the host's copy of the image was damaged")
	errNoRoom       = errors.New("the host's disk has too little room for its second copy of the image")
)

const spareMargin = 1 << 30

func (c *imageCache) original(sum string) string { return filepath.Join(c.dir, sum) }
func (c *imageCache) spare(sum string) string    { return filepath.Join(c.dir, "spares", sum) }

// cached lists the checksums of the originals.
func (c *imageCache) cached() (sums []string, err error) {
	entries, err := os.ReadDir(c.dir)
	for _, e := range entries {
		if !e.IsDir() {
			sums = append(sums, e.Name())
		}
	}
	return sums, err
}

func sameFile(a, b string) bool {
	x, errX := os.Stat(a)
	y, errY := os.Stat(b)
	return errX == nil && errY == nil && os.SameFile(x, y)
}

// linkedTo returns the image of the cache that a base is a link to, if any, and whether that is to its spare.
func (c *imageCache) linkedTo(base string) (sum string, spare bool) {
	sums, _ := c.cached()
	for _, sum := range sums {
		if spare := sameFile(base, c.spare(sum)); spare || sameFile(base, c.original(sum)) {
			return sum, spare
		}
	}
	return "", false
}

// source returns the file that QEMU reads for a folder's base: the original of a spare, or else the base itself.
func (c *imageCache) source(base string) string {
	if sum, spare := c.linkedTo(base); spare {
		return c.original(sum)
	}
	return base
}

// spareIsSound relies on copySpare, whose last step gives the spare the original's time. Any write changes that.
func (c *imageCache) spareIsSound(sum string) bool {
	original, errOriginal := os.Stat(c.original(sum))
	spare, errSpare := os.Stat(c.spare(sum))
	return errOriginal == nil && errSpare == nil && spare.Size() == original.Size() && spare.ModTime().Equal(original.ModTime())
}

// mendSpare makes or mends a spare. It drops an original that is damaged, which is then fetched again.
func (c *imageCache) mendSpare(sum string) error {
	c.mending.Lock()
	defer c.mending.Unlock()
	if c.spareIsSound(sum) {
		return nil
	}
	if err := c.checkRoom(sum); err != nil {
		return err
	}
	if err := c.checkOriginal(sum); err != nil {
		return err
	}
	err := c.copySpare(sum)
	if err != nil && links(c.spare(sum)) == 1 {
		_ = os.Remove(c.spare(sum)) // it may have filled the disk
	}
	return err
}

// checkOriginal drops an original that is damaged.
func (c *imageCache) checkOriginal(sum string) error {
	got, err := checksum(c.ctx, c.original(sum))
	if err == nil && got != sum {
		return errors.Join(errImageDamaged, os.Remove(c.original(sum)))
	}
	return err
}

// checkSource drops the original behind a base if it is damaged. It reads one only if that differs from its spare.
func (c *imageCache) checkSource(base string) error {
	sum, spare := c.linkedTo(base)
	if !spare || c.spareIsSound(sum) {
		return nil
	}
	if err := c.checkOriginal(sum); !errors.Is(err, errImageDamaged) || !missing(c.original(sum)) {
		return err
	}
	return nil
}

// checkRoom refuses a spare that would leave less than its own size free, or than spareMargin. Guests crash if the disk fills.
func (c *imageCache) checkRoom(sum string) error {
	var image, spare unix.Stat_t
	var disk unix.Statfs_t
	if err := errors.Join(unix.Stat(c.original(sum), &image), unix.Statfs(c.dir, &disk)); err != nil {
		return err
	}
	_ = unix.Stat(c.spare(sum), &spare)
	if lacks := image.Size - spare.Size; lacks > 0 && disk.Bavail*uint64(disk.Bsize) < uint64(lacks+min(lacks, spareMargin)) {
		return fmt.Errorf("%w %s", errNoRoom, sum)
	}
	return nil
}

// copySpare writes in place, which mends every folder at once.
func (c *imageCache) copySpare(sum string) error {
	from, err := os.Open(c.original(sum))
	if err != nil {
		return err
	}
	defer from.Close()
	info, err := from.Stat()
	if err != nil {
		return err
	}
	path := c.spare(sum)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	to, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer to.Close()
	if err := copyAll(c.ctx, to, from); err != nil {
		return err
	}
	if err := errors.Join(to.Truncate(info.Size()), to.Sync(), fsync.Dir(filepath.Dir(path)), fsync.Dir(c.dir)); err != nil {
		return err
	}
	return os.Chtimes(path, time.Time{}, info.ModTime())
}

// tend mends the spares, and gives them to the folders of releases before 0.3.1, which link to originals.
func (c *imageCache) tend() error {
	sums, err := c.cached()
	for _, sum := range sums {
		if links(c.original(sum)) > 1 {
			err = errors.Join(err, c.relink(sum))
		} else if links(c.spare(sum)) > 1 {
			err = errors.Join(err, c.mendSpare(sum))
		}
	}
	return err
}

func (c *imageCache) relink(sum string) error {
	if err := c.mendSpare(sum); err != nil {
		return err
	}
	// Those in guests/ and in kept/.
	root := filepath.Dir(c.dir)
	bases, err := fs.Glob(os.DirFS(root), "*/*/"+baseFile)
	for _, base := range bases {
		if base = filepath.Join(root, base); sameFile(base, c.original(sum)) {
			err = errors.Join(err, c.linkSpare(sum, base))
		}
	}
	return err
}

// takeIn gives a spare to a folder that shares its base in some other way, as those do that one tar has put back.
func (c *imageCache) takeIn(ctx context.Context, sum, base string) error {
	if links(base) < 2 || c.source(base) != base || sameFile(base, c.original(sum)) {
		return nil
	}
	if got, err := checksum(ctx, base); err != nil || got != sum {
		return err
	}
	if sameFile(base, c.spare(sum)) { // whose original is gone
		if err := os.Remove(c.spare(sum)); err != nil {
			return err
		}
	}
	if err := errors.Join(os.MkdirAll(c.dir, 0o700), os.Link(base, c.original(sum))); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := c.relink(sum); err != nil {
		return err
	}
	return c.linkSpare(sum, base)
}

// linkSpare replaces a folder's base in one step.
func (c *imageCache) linkSpare(sum, path string) error {
	c.noting.Lock()
	err := noteLink(filepath.Join(filepath.Dir(path), diskFile), sum)
	if c.noting.Unlock(); err != nil {
		return err
	}
	link := filepath.Join(c.partialDir(), rand.Text())
	if err := errors.Join(os.MkdirAll(c.partialDir(), 0o700), os.Link(c.spare(sum), link)); err != nil {
		return err
	}
	defer os.Remove(link) // a rename onto the same file leaves it
	return os.Rename(link, path)
}

// links is zero for a file that is missing.
func links(path string) uint64 {
	var st unix.Stat_t
	_ = unix.Stat(path, &st)
	return uint64(st.Nlink) //nolint:unconvert // it is narrower on arm64
}

func checksum(ctx context.Context, path string) (string, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	sum := sha256.New()
	err = copyAll(ctx, sum, f)
	return hex.EncodeToString(sum.Sum(nil)), err
}

func copyAll(ctx context.Context, to io.Writer, from io.Reader) error {
	for ctx.Err() == nil {
		if _, err := io.CopyN(to, from, 64<<20); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return ctx.Err()
}
