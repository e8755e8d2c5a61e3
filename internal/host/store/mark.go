package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile"
)

// A layer carries its disk's id and generation in an extension of its qcow2 header, which QEMU keeps and any copy of the
// file takes along. So a file that is put in a disk's place shows whether it is that disk, and how old it is.

const (
	qcow2Magic = "QFI\xfb"
	// These are where the header has the size of a cluster, and of the disk.
	clusterBitsAt, sizeAt = 20, 24
	// headerScanned is more than the extensions of any layer that QEMU has made.
	headerScanned = 4096

	markExtension = diskfile.MarkExtension
	extensionHead = diskfile.ExtensionHead
	markLength    = 16
)

var (
	be          = binary.BigEndian
	errNotQcow2 = errors.New("it has no qcow2 header")
	errNoPlace  = errors.New("its header has no place for a mark")
)

type mark struct {
	disk       id.Disk
	generation vm.Generation
}

// header is the start of a qcow2 file.
type header struct {
	bytes diskfile.Head
	size  uint64 // as a guest sees it
	mark  mark
}

func readHeader(path string) (header, error) {
	file, err := os.Open(path)
	if err != nil {
		return header{}, err
	}
	defer file.Close()
	h := header{bytes: make([]byte, headerScanned)}
	if _, err := file.ReadAt(h.bytes, 0); err != nil && !errors.Is(err, io.EOF) {
		return header{}, err
	}
	if !bytes.HasPrefix(h.bytes, []byte(qcow2Magic)) {
		return header{}, errNotQcow2
	}
	h.bytes = h.bytes[:min(headerScanned, 1<<min(max(be.Uint32(h.bytes[clusterBitsAt:]), 9), 21))] // Extensions lie in the first cluster.
	h.size = be.Uint64(h.bytes[sizeAt:])
	if data := h.bytes.Extension(markExtension); len(data) == markLength {
		h.mark = mark{id.Disk(be.Uint64(data)), vm.Generation(be.Uint64(data[8:]))}
	}
	return h, nil
}

// writeMark returns once the mark, and all else in the file, would survive a power cut. No guest may be writing to the file.
// All else is synced first, since the mark vouches for that.
func writeMark(path string, m mark) error {
	if err := syncFile(path); err != nil {
		return err
	}
	return putMark(path, m)
}

// putMark syncs only the mark.
func putMark(path string, m mark) error {
	return writeExtension(path, os.O_SYNC, markExtension, be.AppendUint64(be.AppendUint64(nil, uint64(m.disk)), uint64(m.generation)))
}

// writeExtension opens the file with the flags, and gives its header an extension or new data for one.
//
// A new extension goes only over zeros, which then also end the list. Its head is written first, since it may lie in
// another sector than its data, and a head with no data reads as none.
func writeExtension(path string, flags int, kind uint32, data []byte) error {
	h, err := readHeader(path)
	if err != nil {
		return err
	}
	at, found := h.bytes.Locate(kind)
	if at == 0 || !found && !bytes.HasPrefix(h.bytes[at:], make([]byte, extensionHead+len(data)+extensionHead)) {
		return errNoPlace
	}
	file, err := os.OpenFile(path, os.O_WRONLY|flags, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if !found {
		if _, err := file.WriteAt(be.AppendUint32(be.AppendUint32(nil, kind), uint32(len(data))), int64(at)); err != nil {
			return err
		}
	}
	_, err = file.WriteAt(data, int64(at+extensionHead))
	return err
}
