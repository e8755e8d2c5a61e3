package images

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// obtain gives the cache a sound copy of an image.
func (c *Cache) obtain(ctx context.Context, image vm.Image) error {
	if err := c.makeDirs(); err != nil {
		return err
	}
	if c.holdsPublished(ctx, image.SHA256) {
		return c.takeIn(ctx, image.SHA256)
	}
	if image.URL == "" {
		return ErrNotCached
	}
	body, err := download(ctx, image.URL)
	if err != nil {
		return fmt.Errorf("fetching the image: %w", err)
	}
	defer body.Close()
	if err := c.ingest(ctx, image.SHA256, body, false); err != nil {
		return fmt.Errorf("fetching the image: %w", err)
	}
	return nil
}

// holdsPublished reports whether the cache has the very file that was published. Earlier releases left those, and other hosts bring them.
func (c *Cache) holdsPublished(ctx context.Context, sum string) bool {
	file, err := os.Open(c.path(sum))
	if err != nil {
		return false
	}
	defer file.Close()
	got, err := checksum(ctx, file)
	return err == nil && got == sum
}

// takeIn makes a published file ready. It may have been booted as a raw disk before, so it needs no boot sector.
func (c *Cache) takeIn(ctx context.Context, sum string) error {
	if _, err := diskfile.Check(c.path(sum)); err == nil {
		return os.Chtimes(c.path(sum), time.Time{}, sealTime)
	}
	file, err := os.Open(c.path(sum))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := c.ingest(ctx, sum, file, true); err != nil {
		return fmt.Errorf("unpacking the image: %w", err)
	}
	return nil
}

func (c *Cache) ingest(ctx context.Context, sum string, published io.Reader, anyRaw bool) error {
	reserve, release := c.room.Share()
	defer release()
	partial := filepath.Join(c.partialDir(), rand.Text())
	defer os.Remove(partial)
	checked := &verifier{from: published, hash: sha256.New(), want: sum}
	_, err := diskfile.Ingest(ctx, checked, partial, diskfile.Options{MaxSize: diskfile.MaxSize, Reserve: reserve, KeepQcow2: true, AnyRaw: anyRaw, MustBoot: !anyRaw})
	if err != nil {
		return err
	}
	// The checksum is compared at the stream's end, which an unpacker need not have reached.
	if _, err := io.Copy(io.Discard, checked); err != nil {
		return err
	}
	if err := os.Chtimes(partial, time.Time{}, sealTime); err != nil {
		return err
	}
	if err := os.Rename(partial, c.path(sum)); err != nil {
		return err
	}
	return fsync.Dir(c.cfg.Dir)
}

// verifier ends a stream with an error if its checksum is wrong.
type verifier struct {
	from io.Reader
	hash hash.Hash
	want string
}

func (v *verifier) Read(p []byte) (int, error) {
	n, err := v.from.Read(p)
	v.hash.Write(p[:n])
	if errors.Is(err, io.EOF) {
		if got := hex.EncodeToString(v.hash.Sum(nil)); got != v.want {
			return n, fmt.Errorf("the file has the checksum %s, but was registered with %s", got, v.want)
		}
	}
	return n, err
}

func checksum(ctx context.Context, file io.ReaderAt) (string, error) {
	const step = 64 << 20
	sum := sha256.New()
	for at := int64(0); ctx.Err() == nil; at += step {
		n, err := io.Copy(sum, io.NewSectionReader(file, at, step))
		if err != nil || n < step {
			return hex.EncodeToString(sum.Sum(nil)), err
		}
	}
	return "", ctx.Err()
}
