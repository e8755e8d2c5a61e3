package transfer

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
	"github.com/palisade-cloud/palisade/internal/node/disktest"
)

// The layer lies on a Btrfs, on whose device some blocks of it no longer match their checksums.
// The later ones are where the kernel has come to read ahead in large folios.
func TestASalvageExportsAllThatCanBeRead(t *testing.T) {
	t.Parallel()
	h, home := newHost(t), t.TempDir()
	places := []string{"72k", "1000k", "2084k", "3900k", "7000k"}
	var mark, zero string
	for i, at := range places {
		mark += fmt.Sprintf(" -c 'write -q -P %d %s 4k'", 0xa0+i, at)
		zero += fmt.Sprintf(" -c 'write -q -z %s 4k'", at)
	}
	d := h.give(1, "", "qemu-img create -q -f qcow2 incoming.qcow2 12M; qemu-io -c 'write -q -P 1 0 8M'"+mark+" incoming.qcow2")
	disktest.MountShared(t, home, "mount -t tmpfs tmpfs $1 && cd $1 && mkdir volume && truncate -s 128M image && mkfs.btrfs -q image && mount -o loop image volume")
	diskfiletest.Shell(t, home, "cp "+d.Path(store.LayerFile)+" volume/layer; sync -f volume; cp volume/layer expected; qemu-io"+zero+" expected")
	image, err := os.OpenFile(filepath.Join(home, "image"), os.O_RDWR, 0)
	must(t, err)
	defer image.Close()
	content, err := io.ReadAll(image)
	must(t, err)
	for i := range places {
		_, err = image.WriteAt([]byte("changed"), int64(bytes.Index(content, bytes.Repeat([]byte{byte(0xa0 + i)}, 4096))))
		must(t, err)
	}
	diskfiletest.Shell(t, home, "dd if=volume/layer iflag=nocache count=0 status=none; ln -sf $PWD/volume/layer "+d.Path(store.LayerFile))

	export := func(salvage bool) ([]byte, error) {
		resp, err := h.asController().Open(t.Context(), bulk.ExportPath, bulk.DiskRequest{Disk: 1, Salvage: salvage}, nil)
		if err != nil {
			return nil, err
		}
		defer resp.Body.Close()
		return io.ReadAll(resp.Body)
	}
	if _, err := export(false); err == nil {
		t.Fatal("a plain export hides the damage")
	}
	salvaged, err := export(true)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(home, "salvaged"), salvaged, 0o600))
	same(t, filepath.Join(home, "expected"), filepath.Join(home, "salvaged"))
}
