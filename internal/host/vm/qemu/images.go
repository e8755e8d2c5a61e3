package qemu

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	maxImageBytes = 64 << 30
	fetchTimeout  = time.Hour
	// stallTimeout ends a download from which nothing comes.
	stallTimeout = time.Minute
	// retryAfter keeps a host from fetching a bad image over and over.
	retryAfter = time.Minute
	// keepUnused is how long an image stays after its last guest has gone.
	keepUnused = 7 * 24 * time.Hour
)

var checksumPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

// imageCache holds images under their checksums. A file gets that name only
// once it has been verified. Each guest holds a hard link to its image's spare,
// whose link count says whether the image is in use.
type imageCache struct {
	ctx context.Context // downloads outlast the Start that began them
	dir string

	mending sync.Mutex // held while a spare is written
	noting  sync.Mutex // held while a disk gets its note

	mu      sync.Mutex
	fetches map[vm.Image]*fetch // under way, or failed less than retryAfter ago
}

type fetch struct {
	done chan struct{}
	err  error
}

// openImageCache returns a cache that can be used even if it could not be tidied.
func openImageCache(ctx context.Context, dir string) (*imageCache, error) {
	c := &imageCache{ctx: ctx, dir: dir, fetches: map[vm.Image]*fetch{}}
	return c, errors.Join(os.RemoveAll(c.partialDir()), os.MkdirAll(c.partialDir(), 0o700), c.prune(time.Now()))
}

func (c *imageCache) partialDir() string { return filepath.Join(c.dir, "partial") }

// link makes path a name of the image's spare, which it fetches if need be.
func (c *imageCache) link(ctx context.Context, image vm.Image, path string) error {
	if !checksumPattern.MatchString(image.SHA256) {
		return fmt.Errorf("%.80q is not a SHA-256 checksum", image.SHA256)
	}
	if c.spareIsSound(image.SHA256) {
		return c.linkSpare(image.SHA256, path)
	}
	f := c.begin(image)
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-f.done:
	}
	if f.err != nil {
		return f.err
	}
	return c.linkSpare(image.SHA256, path)
}

// begin joins the download of an image, or starts it.
func (c *imageCache) begin(image vm.Image) *fetch {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f := c.fetches[image]; f != nil {
		return f
	}
	f := &fetch{done: make(chan struct{})}
	c.fetches[image] = f
	go func() {
		f.err = c.obtain(image)
		close(f.done)
		if f.err != nil {
			_ = pause.For(c.ctx, retryAfter)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.fetches, image)
	}()
	return f
}

// obtain downloads an image only if the host has no sound original.
func (c *imageCache) obtain(image vm.Image) error {
	if missing(c.original(image.SHA256)) {
		if err := c.download(image); err != nil {
			return err
		}
	}
	err := c.mendSpare(image.SHA256)
	if errors.Is(err, errImageDamaged) && c.download(image) == nil {
		return c.mendSpare(image.SHA256)
	}
	return err
}

func (c *imageCache) download(image vm.Image) error {
	if err := os.MkdirAll(c.partialDir(), 0o700); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(c.original(image.SHA256), renameio.WithTempDir(c.partialDir()), renameio.WithPermissions(0o400))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	sum := sha256.New()
	if err := get(c.ctx, image.URL, io.MultiWriter(file, sum)); err != nil {
		return fmt.Errorf("fetching the image: %w", err)
	}
	if got := hex.EncodeToString(sum.Sum(nil)); got != image.SHA256 {
		return fmt.Errorf("the image has the checksum %s, but was registered with %s", got, image.SHA256)
	}
	return file.CloseAtomicallyReplace()
}

func get(ctx context.Context, address string, to io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	stalled := time.AfterFunc(stallTimeout, cancel)
	defer stalled.Stop()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return withoutURL(err)
	}
	// The checksum is of the file's bytes, so the client must not unpack them.
	req.Header.Set("Accept-Encoding", "identity")
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return withoutURL(err)
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("the server answered %d %s", resp.StatusCode, http.StatusText(resp.StatusCode))
	}
	for total := int64(0); max(total, resp.ContentLength) <= maxImageBytes; stalled.Reset(stallTimeout) {
		n, err := io.CopyN(to, resp.Body, 1<<20)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		total += n
	}
	return fmt.Errorf("it is over the limit of %d GiB", maxImageBytes>>30)
}

// withoutURL keeps of a request's error only what cannot quote a URL. Tenants see it, and
// the image's URL, or one that the server redirects to, may hold a credential.
func withoutURL(err error) error {
	if network, ok := errors.AsType[*net.OpError](err); ok {
		return network
	}
	if certificate, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return certificate
	}
	if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() || errors.Is(err, context.Canceled) {
		return errors.New("the server did not answer in time")
	}
	return errors.New("the server hung up, gave a malformed answer, or a redirect that cannot be followed")
}

// keepTidy works at each tick, since an image falls due, or its spare is written to, while no guest comes or goes.
func (c *imageCache) keepTidy(ticks <-chan time.Time, log *slog.Logger) {
	for now := time.Now(); c.ctx.Err() == nil; {
		if err := errors.Join(c.prune(now), c.tend()); err != nil && c.ctx.Err() == nil {
			log.Warn("cannot tidy the cache of images", "err", err)
		}
		select {
		case now = <-ticks:
		case <-c.ctx.Done():
		}
	}
}

// prune removes the images that no guest has used for keepUnused. Making or removing a link sets a file's ctime.
func (c *imageCache) prune(now time.Time) error {
	unused := func(path string) bool {
		var st unix.Stat_t
		return missing(path) || unix.Stat(path, &st) == nil && st.Nlink == 1 && now.Sub(time.Unix(st.Ctim.Unix())) > keepUnused
	}
	sums, err := c.cached()
	spares, _ := os.ReadDir(c.spare(""))
	for _, e := range spares {
		sums = append(sums, e.Name())
	}
	for _, sum := range sums {
		if unused(c.spare(sum)) && unused(c.original(sum)) {
			err = errors.Join(err, os.RemoveAll(c.spare(sum)), os.RemoveAll(c.original(sum)))
		}
	}
	return err
}
