package qemu

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// serve offers content as an image, and counts the requests for it.
func serve(t *testing.T, content []byte) (vm.Image, *atomic.Int32) {
	requests := new(atomic.Int32)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		switch r.URL.Path {
		case "/image":
			_, _ = w.Write(content)
		case "/huge":
			w.Header().Set("Content-Length", fmt.Sprint(maxImageBytes+1))
		case "/cut":
			w.Header().Set("Content-Length", "99")
		case "/redirect":
			w.Header().Set("Location", "http://127.0.0.1/%zz?"+r.URL.RawQuery)
			w.WriteHeader(http.StatusFound)
		case "/hang-up":
			panic(http.ErrAbortHandler)
		default:
			http.NotFound(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return vm.Image{URL: server.URL + "/image", SHA256: fmt.Sprintf("%x", sha256.Sum256(content))}, requests
}

func TestAnImageIsFetchedOnceAndKeptWhileInUse(t *testing.T) {
	content := bytes.Repeat([]byte("disk"), 1<<19)
	image, requests := serve(t, content)
	dir := t.TempDir()
	cache, err := openImageCache(t.Context(), filepath.Join(dir, "images"))
	must(t, err)
	var links errgroup.Group
	for _, name := range []string{"a", "b"} {
		links.Go(func() error { return cache.link(t.Context(), image, filepath.Join(dir, name)) })
	}
	must(t, links.Wait())
	if got, err := os.ReadFile(filepath.Join(dir, "b")); err != nil || !bytes.Equal(got, content) || requests.Load() != 1 {
		t.Fatalf("read %d bytes after %d requests: %v", len(got), requests.Load(), err)
	}

	cachedAt := func(now time.Time) bool {
		must(t, cache.prune(now))
		_, err := os.Stat(filepath.Join(cache.dir, image.SHA256))
		return err == nil
	}
	later := time.Now().Add(keepUnused + time.Hour)
	must(t, os.Remove(filepath.Join(dir, "a")))
	if !cachedAt(later) {
		t.Error("an image in use was removed")
	}
	must(t, os.Remove(filepath.Join(dir, "b")))
	if !cachedAt(time.Now()) || cachedAt(later) {
		t.Error("an unused image should stay for a while, and no longer")
	}
}

func TestABadDownloadLeavesNothing(t *testing.T) {
	good, requests := serve(t, []byte("disk"))
	at := func(path string) vm.Image {
		return vm.Image{URL: strings.Replace(good.URL, "/image", path+"?key=hush", 1), SHA256: good.SHA256}
	}
	dir := t.TempDir()
	cache, err := openImageCache(t.Context(), dir)
	must(t, err)
	for want, image := range map[string]vm.Image{
		"registered with": {URL: good.URL, SHA256: strings.Repeat("0", 64)},
		"not a SHA-256":   {URL: good.URL, SHA256: "../guests"},
		"404 Not Found":   at("/missing"),
		"over the limit":  at("/huge"),
		"unexpected EOF":  at("/cut"),
		"redirect":        at("/redirect"),
		"fetching":        at("/hang-up"),
	} {
		err := cache.link(t.Context(), image, filepath.Join(dir, "base"))
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hush") {
			t.Errorf("got %v, want %q and no URL", err, want)
		}
		before := requests.Load()
		if cache.link(t.Context(), image, filepath.Join(dir, "base")) == nil || requests.Load() != before {
			t.Errorf("%s: it was fetched again at once", want)
		}
	}
	top, _ := filepath.Glob(dir + "/*")
	partial, _ := os.ReadDir(cache.partialDir())
	if len(top) != 1 || len(partial) != 0 {
		t.Errorf("left behind: %v %v", top, partial)
	}
}

func TestAnUnusedImageGoesWhileNothingElseHappens(t *testing.T) {
	cache, err := openImageCache(t.Context(), t.TempDir())
	must(t, err)
	image, ticks := filepath.Join(cache.dir, "image"), make(chan time.Time)
	must(t, os.WriteFile(image, nil, 0o600))
	go cache.keepTidy(ticks, slog.New(slog.DiscardHandler))
	for range 2 { // the second is taken once the first is done
		ticks <- time.Now().Add(keepUnused + time.Hour)
	}
	if !missing(image) {
		t.Error("the image is still there")
	}
}

func TestImagesThatNameAFileAreRefused(t *testing.T) {
	plain := qcow2Header{Magic: [4]byte{'Q', 'F', 'I', 0xfb}, Version: 3, Size: 1 << 30}
	inspect := func(edit func(*qcow2Header)) (imageFormat, error) {
		h, path := plain, filepath.Join(t.TempDir(), "image")
		edit(&h)
		b, err := binary.Append(nil, binary.BigEndian, h)
		must(t, err)
		must(t, os.WriteFile(path, b, 0o600))
		return inspectImage(path)
	}
	if got, err := inspect(func(*qcow2Header) {}); err != nil || got != (imageFormat{qcow2: true, size: 1 << 30}) {
		t.Errorf("a plain qcow2 image gave %+v, %v", got, err)
	}
	// VMDK can name files too, but nothing ever reads an image as VMDK.
	if got, err := inspect(func(h *qcow2Header) { copy(h.Magic[:], "KDMV") }); err != nil || got != (imageFormat{size: 80}) {
		t.Errorf("another format gave %+v, %v", got, err)
	}
	for want, edit := range map[string]func(*qcow2Header){
		"backing":   func(h *qcow2Header) { h.BackingFileOffset = 512 },
		"data file": func(h *qcow2Header) { h.IncompatibleFeatures = qcow2ExternalData },
		"encrypted": func(h *qcow2Header) { h.CryptMethod = 2 },
		"limit":     func(h *qcow2Header) { h.Size = 1 << 60 },
	} {
		if _, err := inspect(edit); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
