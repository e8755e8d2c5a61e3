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
	// These are offsets in the header.
	versionAt, sizeAt, headerLengthAt = 4, 24, 100
	// headerScanned is more than the extensions of any layer that QEMU has made.
	headerScanned = 4096

	markExtension = diskfile.MarkExtension
	extensionHead = 8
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
	bytes []byte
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
	h.size = be.Uint64(h.bytes[sizeAt:])
	if data := h.extension(markExtension, markLength); data != nil {
		h.mark = mark{id.Disk(be.Uint64(data)), vm.Generation(be.Uint64(data[8:]))}
	}
	return h, nil
}

// locate returns the offset of the first extension of a type, or else of the entry that ends them. It is zero if there is neither.
func (h header) locate(wanted uint32) (at int64, found bool) {
	if be.Uint32(h.bytes[versionAt:]) < 3 {
		return 0, false
	}
	for at = int64(be.Uint32(h.bytes[headerLengthAt:])); at+extensionHead <= headerScanned; {
		kind, length := be.Uint32(h.bytes[at:]), int64(be.Uint32(h.bytes[at+4:]))
		if kind == wanted || kind == 0 {
			return at, kind == wanted
		}
		at += extensionHead + (length+7)&^7
	}
	return 0, false
}

// extension returns nil if the header has none of that type.
func (h header) extension(kind uint32, length int64) []byte {
	at, found := h.locate(kind)
	if !found || at+extensionHead+length > headerScanned {
		return nil
	}
	return h.bytes[at+extensionHead:][:length]
}

// writeMark returns once the mark, and all else in the file, would survive a power cut. No QEMU may have the file open.
//
// A new extension goes only over zeros, which then also end the list. Its head is synced first, since it may lie in
// another sector than its data, and a head with no data reads as no mark.
func writeMark(path string, m mark) error {
	h, err := readHeader(path)
	if err != nil {
		return err
	}
	const taken = extensionHead + markLength + extensionHead
	at, found := h.locate(markExtension)
	if at == 0 || !found && !bytes.HasPrefix(h.bytes[at:], make([]byte, taken)) {
		return errNoPlace
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	put := func(data []byte, at int64) error {
		_, err := file.WriteAt(data, at)
		return errors.Join(err, file.Sync())
	}
	if !found {
		if err := put(be.AppendUint32(be.AppendUint32(nil, markExtension), markLength), at); err != nil {
			return err
		}
	}
	return put(be.AppendUint64(be.AppendUint64(nil, uint64(m.disk)), uint64(m.generation)), at+extensionHead)
}
