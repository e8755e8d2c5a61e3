package images

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// host is a cache in a store of some capacity, and a server of images.
type host struct {
	*Cache
	t        *testing.T
	dir      string
	capacity int64
	requests atomic.Int32
}

func newHost(t *testing.T) *host {
	diskfiletest.Needs(t)
	t.Parallel()
	h := &host{t: t, dir: t.TempDir(), capacity: 1 << 30}
	h.Cache = Open(Config{Dir: filepath.Join(h.dir, "images"), Log: slog.New(slog.DiscardHandler), Spare: func() int64 { return h.capacity - h.used() }})
	t.Cleanup(h.Close)
	return h
}

func (h *host) used() (bytes int64) {
	_, _ = fmt.Sscan(diskfiletest.Shell(h.t, h.dir, "find images -type f -printf '%s\n' | awk '{n += $1} END {print n}'"), &bytes)
	return bytes
}

func (h *host) serve(content []byte) vm.Image {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h.requests.Add(1)
		switch r.URL.Path {
		case "/image":
			_, _ = w.Write(content)
		case "/huge":
			w.Header().Set("Content-Length", fmt.Sprint(maxDownload+1))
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
	h.t.Cleanup(server.Close)
	return vm.Image{URL: server.URL + "/image", SHA256: fmt.Sprintf("%x", sha256.Sum256(content))}
}

func (h *host) link(image vm.Image, name string) error {
	_, err := h.Link(h.t.Context(), image, filepath.Join(h.dir, name))
	return err
}

// holds fails unless a link is to a qcow2 file with these bytes.
func (h *host) holds(name string, disk []byte) {
	h.t.Helper()
	must(h.t, os.WriteFile(filepath.Join(h.dir, "want"), disk, 0o600))
	diskfiletest.Shell(h.t, h.dir, "qemu-img compare -f raw -F qcow2 want "+name)
}

func gzipped(content []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(content)
	w.Close()
	return packed.Bytes()
}

var disk = diskfiletest.Raw(1, 2<<20)

func TestAnImageIsFetchedOnceAndKeptWhileInUse(t *testing.T) {
	h := newHost(t)
	image := h.serve(gzipped(disk))
	var links errgroup.Group
	for _, name := range []string{"a", "b"} {
		links.Go(func() error { return h.link(image, name) })
	}
	must(t, links.Wait())
	h.holds("b", disk)
	must(t, os.Remove(filepath.Join(h.dir, "a")))
	h.Evict()
	base, err := h.Get(t.Context(), image)
	if err != nil || base != (Base{Size: int64(len(disk)), Length: h.used()}) || h.requests.Load() != 1 {
		t.Fatalf("got %+v after %d requests: %v", base, h.requests.Load(), err)
	}
	must(t, os.Remove(filepath.Join(h.dir, "b")))
	h.Forget([][32]byte{{1}})
	if h.used() == 0 {
		t.Error("another image's removal dropped this one")
	}
	h.Forget([][32]byte{sha256.Sum256(gzipped(disk))})
	if h.used() != 0 {
		t.Error("an image that is removed and unused has stayed")
	}
}

func TestAnUnusedImageGoesWhileNothingElseHappens(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, strings.Repeat("a", 64))
	must(t, os.WriteFile(path, nil, 0o600))
	written := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(written))
		defer Open(Config{Dir: dir}).Close()
		for _, wantGone := range []bool{false, true} {
			time.Sleep(keepUnused - time.Hour)
			if _, err := os.Stat(path); (err != nil) != wantGone {
				t.Errorf("after %v: %v", time.Since(written), err)
			}
		}
	})
}

func TestABadDownloadLeavesNothing(t *testing.T) {
	h := newHost(t)
	good := h.serve(disk)
	at := func(path string) vm.Image {
		return vm.Image{URL: strings.Replace(good.URL, "/image", path+"?key=hush", 1), SHA256: good.SHA256}
	}
	for want, image := range map[string]vm.Image{
		"registered with": {URL: good.URL, SHA256: strings.Repeat("0", 64)},
		"not a SHA-256":   {URL: good.URL, SHA256: "../guests"},
		"no copy":         {SHA256: good.SHA256},
		"cut short":       h.serve(disk[:1<<20]),
		"404 Not Found":   at("/missing"),
		"over the limit":  at("/huge"),
		"after 0 bytes":   at("/cut"),
		"redirect":        at("/redirect"),
		"hung up":         at("/hang-up"),
	} {
		err := h.link(image, "base")
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hush") {
			t.Errorf("got %v, want %q and no URL", err, want)
		}
		before := h.requests.Load()
		if h.link(image, "base") == nil || h.requests.Load() != before {
			t.Errorf("%s: it was fetched again at once", want)
		}
	}
	if h.used() != 0 {
		t.Errorf("%d bytes are left", h.used())
	}
	// A new URL for the same checksum need not wait.
	must(t, h.link(good, "base"))
}

func TestADamagedCopyIsFetchedAgain(t *testing.T) {
	h := newHost(t)
	image := h.serve(disk)
	for _, damage := range []string{":", "truncate -s 1M base", "touch -r base time; truncate -s 1M base; touch -r time base", "echo oops | dd of=base bs=1M seek=1 conv=notrunc"} {
		diskfiletest.Shell(t, h.dir, damage)
		must(t, h.link(image, "base"))
		h.holds("base", disk)
	}
}

func TestFilesOfEarlierReleasesAndOtherHostsNeedNoURL(t *testing.T) {
	h := newHost(t)
	noBootSector := disk[512:]
	for _, c := range []struct{ published, disk []byte }{{gzipped(disk), disk}, {noBootSector, noBootSector}} {
		image, path := vm.Image{SHA256: h.serve(c.published).SHA256}, filepath.Join(t.TempDir(), "file")
		must(t, os.WriteFile(path, c.published, 0o600))
		h.Offer(image.SHA256, path, false)
		must(t, h.link(image, "base"))
		h.holds("base", c.disk)
	}
	other := strings.Repeat("0", 64)
	h.Offer(other, filepath.Join(h.dir, "want"), false)
	if err := h.link(vm.Image{SHA256: other}, "base"); !errors.Is(err, ErrNotCached) {
		t.Errorf("a file with another checksum gave %v", err)
	}
}

func TestImagesTakeOnlySpareRoomAndUnusedOnesGiveWay(t *testing.T) {
	h := newHost(t)
	h.capacity = 5 << 20
	must(t, h.link(h.serve(disk), "a"))
	before, second := h.used(), diskfiletest.Raw(2, len(disk))
	if err := h.link(h.serve(second), "b"); !errors.Is(err, diskfile.ErrNoRoom) || h.used() != before {
		t.Fatalf("got %v, and the cache grew by %d", err, h.used()-before)
	}
	must(t, os.Remove(filepath.Join(h.dir, "a")))
	must(t, h.link(h.serve(second), "b"))
	h.holds("b", second)
}

// trickle gives one byte after each of its pauses.
type trickle struct {
	ctx    context.Context
	pauses []time.Duration
}

func (r *trickle) Read([]byte) (int, error) {
	if len(r.pauses) == 0 {
		return 0, io.EOF
	}
	select {
	case <-time.After(r.pauses[0]):
		r.pauses = r.pauses[1:]
		return 1, nil
	case <-r.ctx.Done():
		return 0, r.ctx.Err()
	}
}

func (r *trickle) RoundTrip(req *http.Request) (*http.Response, error) {
	r.ctx = req.Context()
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(r)}, nil
}

func TestAnyProgressKeepsADownloadAlive(t *testing.T) {
	server := new(trickle)
	http.DefaultClient.Transport = server
	defer func() { http.DefaultClient.Transport = nil }()
	synctest.Test(t, func(t *testing.T) {
		for range 200 {
			server.pauses = append(server.pauses, stallTimeout-time.Second)
		}
		server.pauses = append(server.pauses, stallTimeout+time.Second)
		body, err := download(t.Context(), "http://images.invalid/")
		must(t, err)
		defer body.Close()
		time.Sleep(2 * stallTimeout) // a slow reader is not the server's fault
		if n, err := io.Copy(io.Discard, body); n != 200 || !errors.Is(err, errStalled) {
			t.Errorf("read %d bytes: %v", n, err)
		}
	})
}

func TestAnImageWithNothingToBootIsRefused(t *testing.T) {
	h := newHost(t)
	uefi, bare := bytes.Clone(disk), make([]byte, len(disk))
	clear(uefi[:440])
	copy(bare, "XFSB")
	for want, content := range map[string][]byte{"UEFI": uefi, "bare XFS": bare, "no boot sector": make([]byte, len(disk))} {
		must(t, os.WriteFile(filepath.Join(h.dir, "raw"), content, 0o600))
		for _, format := range []string{"qcow2", "vmdk"} {
			file := diskfiletest.Shell(t, h.dir, "qemu-img convert -f raw -O "+format+" raw out; cat out")
			if err := h.link(h.serve([]byte(file)), "base"); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%s: got %v, want %q", format, err, want)
			}
		}
	}
}

// serveSlowly sends most of a disk and then nothing. It tells of each request once that much is sent, and again when the request ends.
func (h *host) serveSlowly() (_ vm.Image, events <-chan struct{}) {
	told := make(chan struct{}, 2)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = w.Write(disk[:len(disk)-1])
		told <- struct{}{}
		<-r.Context().Done()
		told <- struct{}{}
	}))
	h.t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return vm.Image{URL: server.URL, SHA256: fmt.Sprintf("%x", sha256.Sum256(disk))}, told
}

func TestASlowDownloadGivesWayToANewURL(t *testing.T) {
	for name, toRescue := range map[string]bool{"a disk's image": false, "a rescue's image": true} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			slow, events := h.serveSlowly()
			linked := make(chan error, 1)
			go func() { linked <- h.link(slow, "base") }()
			<-events
			spec := vm.Spec{Image: new(h.serve(disk))}
			if toRescue {
				spec = vm.Spec{Rescue: &vm.Rescue{Image: *spec.Image}}
			}
			h.Follow([]vm.Spec{{}, spec})
			must(t, <-linked)
			h.holds("base", disk)
		})
	}
}

func TestADownloadThatNothingNeedsEndsAndGivesItsRoomBack(t *testing.T) {
	h := newHost(t)
	slow, events := h.serveSlowly()
	ctx, giveUp := context.WithCancel(t.Context())
	go func() { <-events; giveUp() }()
	_, _ = h.Get(ctx, slow)
	f := h.begin(slow)
	h.Follow([]vm.Spec{{Image: &slow}})
	select {
	case <-events:
		t.Fatal("the download for a stopped VM has ended")
	case <-time.After(100 * time.Millisecond):
	}
	h.Follow(nil)
	<-f.done
	if !errors.Is(f.err, errUnwanted) || h.used() != 0 {
		t.Errorf("it ended with %v, and left %d bytes", f.err, h.used())
	}
}
