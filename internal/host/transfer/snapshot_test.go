package transfer

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/repository"
	"github.com/palisade-cloud/palisade/internal/host/repository/repositorytest"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

// controlledAt has the host's requests answered as by a controller that allows all.
func (h *host) controlledAt(at vm.Location) {
	h.Repository.Sign = func(_ context.Context, r signing.Request) (signing.Answer, error) {
		if r.Keys != nil {
			return signing.Answer{Keys: signing.RootKey{}.For(*r.Keys)}, nil
		}
		return signing.Sign(at, vm.RepositoryRights{Read: []string{""}, Write: []string{""}}, r), nil
	}
}

// Capture and Restore are the service's, under such a controller.
func (h *host) Capture(ctx context.Context, to vm.Repository, order vm.SnapshotOrder, hold func(context.Context, *store.Disk, Reading) error) (vm.Stored, error) {
	h.controlledAt(to.Location)
	return h.Service.Capture(ctx, to, order, hold)
}

func (h *host) Restore(ctx context.Context, from vm.Repository, spec vm.DiskSpec) error {
	h.controlledAt(from.Location)
	return h.Service.Restore(ctx, from, spec)
}

func marked(t testing.TB, at vm.Location) vm.Repository {
	r, err := repository.Open(t.Context(), at, nil)
	must(t, err)
	must(t, errors.Join(r.Mark(t.Context(), 1), r.Close()))
	return vm.Repository{Location: at, Mark: 1}
}

// capture takes a snapshot of disk 1, as the next of a series.
func (h *host) capture(to vm.Repository, parent vm.Object, hold func(context.Context, *store.Disk, Reading) error) (vm.SnapshotRef, error) {
	order := vm.SnapshotOrder{Series: vm.Series{Tenant: 1, First: 1}, Writer: parent.Writer + 1, Disk: 1, Parent: parent}
	stored, err := h.Capture(h.t.Context(), to, order, hold)
	return vm.SnapshotRef{Series: order.Series, Manifest: vm.Object{Writer: order.Writer, Sum: stored.Sum}}, err
}

const diskOnImage = `head -c 5000000 /dev/urandom >raw; truncate -s 8M raw; qemu-img convert -c -O qcow2 raw base; rm raw
qemu-img create -q -f qcow2 incoming.qcow2 3G; qemu-io -c 'write -q -P 7 1000k 100k' -c 'write -q -z 2M 1M' -c 'write -q -P 8 3071M 1M' incoming.qcow2`

func TestARestoredDiskIsItsSnapshotsEvenAfterAnAttemptThatBrokeOff(t *testing.T) {
	from, to, dir := newHost(t), newHost(t), t.TempDir()
	original, place := from.give(1, "", diskOnImage), marked(t, vm.Location{Address: dir})
	ref, err := from.capture(place, vm.Object{}, ReadStill)
	must(t, err)
	spec := vm.DiskSpec{ID: 2, Tenant: 1, VM: 1, SizeMiB: 4096, Snapshot: &ref}

	chunks, _ := filepath.Glob(filepath.Join(dir, "*/*/0/*"))
	for _, chunk := range chunks {
		must(t, os.Rename(chunk, filepath.Join(dir, "away")))
		if err := to.Restore(t.Context(), place, spec); vm.SignsOf(err) != vm.SnapshotDamaged || !to.disk(2).Blank {
			t.Fatalf("without %s the restore gave %v, and left %+v", chunk, err, to.disk(2))
		}
		must(t, os.Rename(filepath.Join(dir, "away"), chunk))
	}
	diskfiletest.Shell(t, to.disk(2).Dir, "head -c 20M /dev/urandom >incoming.qcow2")
	must(t, to.Restore(t.Context(), place, spec))
	same(t, chain(original), chain(to.disk(2)))
	diskfiletest.Shell(t, to.disk(2).Dir, "qemu-img check -q disk.qcow2")
	if restored := to.disk(2); restored.SizeMiB != 4096 || !restored.Standalone() {
		t.Errorf("the disk is %+v", restored)
	}
}

func TestARestoreBlamesItsSnapshotOnlyIfTheRestOfTheRepositoryAnswers(t *testing.T) {
	h, bucket := newHost(t), repositorytest.NewBucket(t)
	h.give(1, "", diskOnImage)
	place := marked(t, bucket.Location)
	ref, err := h.capture(place, vm.Object{}, ReadStill)
	must(t, err)
	for _, spreads := range []bool{false, true} {
		var down bool
		bucket.Fail(func(w http.ResponseWriter, r *http.Request) bool {
			down = down && spreads || strings.Contains(r.URL.Path, "/0/")
			if down {
				repositorytest.Refuse(w, http.StatusForbidden, "InvalidObjectState")
			}
			return down
		})
		err := h.Restore(t.Context(), place, vm.DiskSpec{ID: 2, Tenant: 1, VM: 1, Snapshot: &ref})
		if err == nil || spreads == (vm.SignsOf(err) == vm.SnapshotUnread) {
			t.Errorf("with a fault that spreads (%v), the restore gives %v", spreads, err)
		}
	}
}

func TestAnOutageThatEndsAsAReadGivesUpPutsNoSnapshotInDoubt(t *testing.T) {
	h, bucket := newHost(t), repositorytest.NewBucket(t)
	h.give(1, "", diskOnImage)
	place := marked(t, bucket.Location)
	ref, err := h.capture(place, vm.Object{}, ReadStill)
	must(t, err)
	failOneRead := func() {
		var over atomic.Bool
		bucket.Fail(func(w http.ResponseWriter, r *http.Request) bool {
			down := strings.Contains(r.URL.Path, "/0/") && !over.Swap(true)
			if down {
				repositorytest.Refuse(w, http.StatusForbidden, "AccessDenied") // This is not sat out.
			}
			return down
		})
	}

	failOneRead()
	order := vm.SnapshotOrder{Series: ref.Series, Writer: 2, Disk: 1, Parent: ref.Manifest}
	if stored, err := h.Capture(t.Context(), place, order, ReadStill); err != nil || stored.SentBytes == 0 || stored.ParentUnread || stored.ParentDamaged {
		t.Errorf("the snapshot gives %+v and %v", stored, err)
	}
	failOneRead()
	if err := h.Restore(t.Context(), place, vm.DiskSpec{ID: 2, Tenant: 1, VM: 1, Snapshot: &ref}); !errors.Is(err, repository.ErrUnread) {
		t.Errorf("the restore gives %v", err)
	}
}

func TestASnapshotFailsIfItsDiskOrItsRepositoryChangesUnderIt(t *testing.T) {
	h := newHost(t)
	h.give(1, "", diskOnImage)
	for says, change := range map[string]func(d *store.Disk, dir string) error{
		"guest was started":         func(d *store.Disk, _ string) error { return os.Truncate(d.Path(store.LayerFile), 100<<20) },
		"lacks this cluster's mark": func(_ *store.Disk, dir string) error { return os.RemoveAll(filepath.Join(dir, "marks")) },
	} {
		dir := t.TempDir()
		_, err := h.capture(marked(t, vm.Location{Address: dir}), vm.Object{}, func(ctx context.Context, d *store.Disk, read Reading) error {
			return ReadStill(ctx, d, func(ctx context.Context, disk repository.Instant) error {
				return errors.Join(change(d, dir), read(ctx, disk))
			})
		})
		if !strings.Contains(fmt.Sprint(err), says) {
			t.Errorf("got %v, want %q", err, says)
		}
	}
}

func TestAFileThatCannotBeReadIsNamedWithoutItsFolder(t *testing.T) {
	for cause, script := range map[string]string{"read base: is a directory": "mkdir base", "open base: too many levels of symbolic links": "ln -s base base"} {
		h := newHost(t)
		diskfiletest.Shell(t, h.give(1, strings.Repeat("a", 64), diskOnImage).Dir, "rm base; "+script)
		errs := []error{h.asController().Call(t.Context(), bulk.ExportPath, bulk.DiskRequest{Disk: 1}, nil, nil), nil}
		_, errs[1] = h.capture(marked(t, vm.Location{Address: t.TempDir()}), vm.Object{}, ReadStill)
		if !strings.Contains(fmt.Sprint(errs[0]), cause) || errs[1] == nil || strings.Contains(fmt.Sprint(errs), "/") {
			t.Errorf("an export and a snapshot gave %q, want %q", errs, cause)
		}
	}
}

func TestNoSweepGetsItsTurnWhileAFailedSnapshotsWritesAreOnTheirWay(t *testing.T) {
	h, arrive := newHost(t), make(chan struct{})
	h.give(1, "", diskOnImage)
	ctx, callOff := context.WithCancel(t.Context())
	defer callOff()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			_, _ = io.Copy(io.Discard, r.Body)
			callOff()
			<-arrive
			return
		}
		http.ServeContent(w, r, "", time.Now(), strings.NewReader("A Palisade cluster keeps its snapshots here.\n"))
	}))
	defer server.Close()
	place := vm.Repository{Location: vm.Location{Address: server.URL + "/bucket", Region: "here", AccessKey: "a", SecretKey: "b"}}
	if _, err := h.Capture(ctx, place, vm.SnapshotOrder{Series: vm.Series{Tenant: 1}, Disk: 1}, ReadStill); !errors.Is(err, context.Canceled) {
		t.Errorf("the snapshot ends with %v", err)
	}
	brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, tooEarly := h.snapshots.take(brief, 1)
	close(arrive)
	if tooEarly == nil {
		t.Fatal("a sweep can overtake the writes")
	}
	_, err := h.snapshots.take(t.Context(), 1)
	must(t, err)
}

func TestATenantsBacklogOfSnapshotsHoldsNoOtherTenantUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := turns{all: make(slots, maxSnapshots)}
		for range 10 {
			go func() { _, _ = line.take(t.Context(), 1) }()
		}
		synctest.Wait()
		_, err := line.take(t.Context(), 2)
		must(t, err)
	})
}

var benchBucket = flag.Bool("bucket", false, "have BenchmarkSnapshot use SeaweedFS, and not a folder")

// BenchmarkSnapshot times a first snapshot, a second with no change, and a restore, against a plain copy. The data is random, so none of it shrinks.
func BenchmarkSnapshot(b *testing.B) {
	h, at := newHost(b), vm.Location{Address: b.TempDir()}
	if *benchBucket {
		at = repositorytest.Seaweed(b)
	}
	place, path := marked(b, at), filepath.Join(h.dir, "plain")
	plan, random := diskfile.NewPlan(*benchGiB<<31, 0), rand.NewChaCha8([32]byte{})
	plan.Store(0, *benchGiB<<30)
	must(b, writeSynced(path, plan.Flat(func(cluster []byte, _ int64) error { _, err := random.Read(cluster); return err })))
	layer := h.give(1, "", "mv "+path+" incoming.qcow2").Path(store.LayerFile)
	report := func(name string, do func() error) {
		b.ReportMetric(float64(*benchGiB<<30)/1e6/timedFromDisk(b, layer, do).Seconds(), name+"-MB/s")
	}
	for b.Loop() {
		report("plain", func() error {
			file, err := os.Open(layer)
			must(b, err)
			return errors.Join(writeSynced(path, bufio.NewReaderSize(struct{ io.Reader }{file}, 1<<20)), file.Close())
		})
		must(b, os.Remove(path))
		var ref vm.SnapshotRef
		for _, name := range []string{"first", "second"} {
			report(name, func() (err error) {
				ref, err = h.capture(place, ref.Manifest, ReadStill)
				return err
			})
		}
		report("restore", func() error {
			return h.Restore(b.Context(), place, vm.DiskSpec{ID: 2, Tenant: 1, VM: 1, Snapshot: &ref})
		})
		must(b, h.Store.Delete(2))
	}
	reportPeak(b)
}

func writeSynced(path string, from io.WriterTo) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = from.WriteTo(struct{ io.Writer }{file})
	return errors.Join(err, file.Sync(), file.Close())
}
