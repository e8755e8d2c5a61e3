package transfer

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

func TestKnownALayerPassesForADiskOnAHostThatLacksItsImage(t *testing.T) {
	h := newHost(t)
	layer := made(t, "qemu-img create -q -f qcow2 -F raw -b disk.raw out; qemu-io -c 'write -q 1k 512' out; qemu-img rebase -u -b '' out")
	known.Issue(t, h.importFile(layer, bulk.UploadRequest{MaxSize: 1 << 30}) == nil)
}
