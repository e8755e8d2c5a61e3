package transfer

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

// importFile uploads a file, and fills disk 7 from it.
func (h *host) importFile(path string, request bulk.UploadRequest) error {
	file, err := os.Open(path)
	must(h.t, err)
	defer file.Close()
	request.Upload = 1
	if err := h.asController().Call(h.t.Context(), bulk.UploadPath, request, file, new(bulk.Uploaded)); err != nil {
		return err
	}
	h.Assign([]vm.DiskSpec{{ID: 7, Tenant: 1, VM: 1, State: vm.DiskStaged, Source: &vm.Source{Upload: 1}}})
	return h.Fill(h.t.Context(), 7)
}

func TestAnExportImportsAsTheSameBytesWithNoImage(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	d := h.give(1, "", onImage)
	resp, err := h.asController().Open(t.Context(), bulk.ExportPath, bulk.DiskRequest{Disk: 1, SizeMiB: 1500}, nil)
	must(t, err)
	defer resp.Body.Close()
	exported, err := io.ReadAll(resp.Body)
	must(t, err)
	path := filepath.Join(t.TempDir(), "export")
	must(t, os.WriteFile(path, exported, 0o600))
	same(t, chain(d), path)
	must(t, h.importFile(path, bulk.UploadRequest{MaxSize: 2 << 30}))
	if got := h.disk(7); !got.Standalone() || got.SizeMiB != 1500 {
		t.Errorf("the imported disk has %d MiB, and stands alone: %v", got.SizeMiB, got.Standalone())
	}
	same(t, chain(d), chain(h.disk(7)))
}

func TestAnExportBreaksOffIfItsGuestStarts(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	d := h.give(1, "", onImage+"; qemu-io -c 'write -q 100M 100M' incoming.qcow2")
	resp, err := h.asController().Open(t.Context(), bulk.ExportPath, bulk.DiskRequest{Disk: 1}, nil)
	must(t, err)
	defer resp.Body.Close()
	must(t, d.Advance())
	if n, err := io.Copy(io.Discard, resp.Body); err == nil {
		t.Errorf("all %d bytes came", n)
	}
	hold(t, d)
	if err := h.asController().Call(t.Context(), bulk.ExportPath, bulk.DiskRequest{Disk: 1}, nil, nil); bulk.StatusOf(err) != http.StatusConflict {
		t.Errorf("under a guest it gave %v", err)
	}
}

func TestALayerIsImportedOnlyOnTheImageThatIsNamed(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	d := h.give(1, "", onImage)
	base, err := os.ReadFile(d.Path(store.BaseFile))
	must(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(base) }))
	defer server.Close()
	sum := sha256.Sum256(base)
	image, other := &vm.Image{URL: server.URL, SHA256: fmt.Sprintf("%x", sum)}, &vm.Image{SHA256: strings.Repeat("a", 64)}

	// This is a layer as release 0.3.1 stamped it.
	stamped, err := os.ReadFile(d.Path(store.LayerFile))
	must(t, err)
	be := binary.BigEndian
	copy(stamped[be.Uint32(stamped[100:]):], append(append(be.AppendUint32(be.AppendUint32(nil, diskfile.StampExtension), 32), sum[:]...), make([]byte, 8)...))
	old := filepath.Join(t.TempDir(), "old")
	must(t, os.WriteFile(old, stamped, 0o600))

	for _, c := range []struct {
		path, want string
		on         *vm.Image
	}{{d.Path(store.LayerFile), "name the image", nil}, {old, image.SHA256, nil}, {old, "another image", other}, {made(t, "cp disk.raw out"), "whole disk", image}} {
		if err := h.importFile(c.path, bulk.UploadRequest{MaxSize: 1 << 30, LayerOn: c.on}); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
	must(t, h.importFile(old, bulk.UploadRequest{MaxSize: 1 << 30, LayerOn: image}))
	same(t, chain(d), chain(h.disk(7)))
}

func TestALayerThatNothingMarksDoesNotPassForAWholeDisk(t *testing.T) {
	t.Parallel()
	const layer = "qemu-img create -q -f qcow2 -F raw -b disk.raw out; qemu-io -c 'write -q %s 512' out; qemu-img rebase -u -b '' out"
	const otherDisk = "head -c 1M disk.raw | tr '\\1' x >other; truncate -s 4M other; qemu-img convert %s -O qcow2 other out"
	for script, want := range map[string]string{
		fmt.Sprintf(layer, "1M"):                      "lacks the first sector",
		fmt.Sprintf(layer, "1k"):                      "has holes",
		fmt.Sprintf(layer, "0"):                       "unproved: true <nil>",
		fmt.Sprintf(otherDisk, ""):                    "unproved: true <nil>",
		fmt.Sprintf(otherDisk, "-c"):                  "unproved: false <nil>",
		"qemu-img convert -S 0 -O qcow2 disk.raw out": "unproved: false <nil>",
		"cp disk.raw out":                             "unproved: false <nil>",
	} {
		h := newHost(t)
		h.Images.Offer(strings.Repeat("a", 64), made(t, "qemu-img convert -O qcow2 disk.raw out"), true) // Its size alone must not count against a file.
		file, err := os.ReadFile(made(t, script))
		must(t, err)
		var answer bulk.Uploaded
		err = h.asController().Call(t.Context(), bulk.UploadPath, bulk.UploadRequest{Upload: 1, MaxSize: 1 << 30}, bytes.NewReader(file), &answer)
		if got := fmt.Sprint("unproved: ", answer.Unproved, err); !strings.Contains(got, want) {
			t.Errorf("%s: got %q, want %q", script, got, want)
		}
	}
}

func TestARefusedUploadLeavesNothing(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	for _, c := range []struct {
		script string
		spare  int64
		want   int
	}{
		{"qemu-img create -q -f qcow2 out 9M; truncate -s 200M out", 1 << 30, http.StatusRequestEntityTooLarge},
		{"head -c 1M disk.raw >out", 1 << 30, http.StatusUnprocessableEntity},
		{"gzip <disk.raw >out", 1 << 20, http.StatusInsufficientStorage},
	} {
		h.spare.Store(c.spare)
		err := h.importFile(made(t, c.script), bulk.UploadRequest{MaxSize: 8 << 20})
		if left, _ := os.ReadDir(h.UploadsDir); bulk.StatusOf(err) != c.want || len(left) > 0 {
			t.Errorf("%s: got %v, and left %v", c.script, err, left)
		}
	}
}

// The driver assigns no disk while the store is not the log's.
func TestNoDiskIsExportedThatTheHostIsNotAssigned(t *testing.T) {
	h := newHost(t)
	h.give(1, "", "qemu-img create -q -f qcow2 incoming.qcow2 1M")
	h.Assign(nil)
	if resp, err := h.asController().Open(t.Context(), bulk.ExportPath, bulk.DiskRequest{Disk: 1}, nil); err == nil {
		resp.Body.Close()
		t.Error("it was exported")
	}
}
