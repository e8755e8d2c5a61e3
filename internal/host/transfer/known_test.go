package transfer

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

func TestKnownALayerPassesForADiskOnAHostThatLacksItsImage(t *testing.T) {
	h := newHost(t)
	layer := made(t, "qemu-img create -q -f qcow2 -F raw -b disk.raw out; qemu-io -c 'write -q 1k 512' out; qemu-img rebase -u -b '' out")
	known.Issue(t, h.importFile(layer, bulk.UploadRequest{MaxSize: 1 << 30}) == nil)
}

func TestKnownAWholeDiskOfAnImagesSizeIsRefused(t *testing.T) {
	h := newHost(t)
	h.Images.Offer(strings.Repeat("a", 64), made(t, "qemu-img convert -O qcow2 disk.raw out"), true)
	whole := made(t, "head -c 1M disk.raw | tr '\\1' x >other; truncate -s 4M other; qemu-img convert -O qcow2 other out")
	known.Issue(t, h.importFile(whole, bulk.UploadRequest{MaxSize: 1 << 30}) != nil)
}
