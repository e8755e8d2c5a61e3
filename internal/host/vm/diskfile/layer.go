package diskfile

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
)

// Palisade's layers name no backing file, so only these extensions of the qcow2 header tell one from a whole disk.
const (
	// MarkExtension holds a disk's id and generation.
	MarkExtension = 0x50414c44 // "PALD"
	// StampExtension holds the checksum of the image on which release 0.3.1 made the layer.
	StampExtension = 0x50414c49 // "PALI"
	// NoteExtension holds the checksum of the image to which release 0.3.1 found an older layer linked.
	NoteExtension = 0x50414c4c // "PALL"
)

// ExtensionHead is the length of an extension's type and length, which come before its data.
const ExtensionHead = 8

// Head is the start of a qcow2 file.
type Head []byte

// Locate returns the offset of the first extension of a type, or else of the entry that ends them. It is zero if there is neither.
func (h Head) Locate(wanted uint32) (at int, found bool) {
	const versionAt, headerLengthAt = 4, 100
	be := binary.BigEndian
	if len(h) < headerLengthAt+4 || be.Uint32(h[versionAt:]) < 3 {
		return 0, false
	}
	for at = int(be.Uint32(h[headerLengthAt:])); at+ExtensionHead <= len(h); {
		kind, length := be.Uint32(h[at:]), int(be.Uint32(h[at+4:]))
		if kind == wanted || kind == 0 {
			return at, kind == wanted
		}
		at += ExtensionHead + (length+7)&^7
	}
	return 0, false
}

// Extension returns the data of the first extension of a type, or nil if there is none.
func (h Head) Extension(kind uint32) []byte {
	at, found := h.Locate(kind)
	if !found {
		return nil
	}
	data, length := h[at+ExtensionHead:], int(binary.BigEndian.Uint32(h[at+4:]))
	if length > len(data) {
		return nil
	}
	return data[:length]
}

// checkLayer holds a file to what its sender has said of it. image is empty for one that is said to be a whole disk.
func checkLayer(file *os.File, form format, image string) error {
	if form != qcow2 {
		if image != "" {
			return errors.New("the file is not qcow2, so it is a whole disk and lies on no image")
		}
		return nil
	}
	start, err := readAt(file, 0, headBytes)
	if err != nil {
		return err
	}
	head := Head(start)
	madeOn := hex.EncodeToString(head.Extension(StampExtension))
	switch {
	case madeOn != "" && image == "":
		return fmt.Errorf("the file is only the layer of a disk: name the image that it was made on, which has the checksum %.64s", madeOn)
	case madeOn != "" && madeOn != image:
		return fmt.Errorf("the file is a layer that was made on another image, which has the checksum %.64s", madeOn)
	case image == "" && (head.Extension(MarkExtension) != nil || head.Extension(NoteExtension) != nil):
		return errors.New("the file was copied out of a host's store, and may be only the layer of a disk: name the image that it was made on, " +
			"or if it had none, " + adviceConvert)
	}
	return nil
}

const adviceLayer = "if it is the layer of a disk, name the image that it was made on; if it is a whole disk, convert it with qemu-img convert -c -O qcow2"

// mayBeLayer reports whether a file could be a layer of release 0.3.0 or earlier. Nothing marks one: it is laid out as qemu-img creates
// a file and a guest fills it, with holes wherever that has not written. A whole disk that has holes for its zeros can be the very same bytes.
// An export has another layout. A file with a hole for its first sector is refused, since it could not boot if it were whole.
func mayBeLayer(file *os.File) (bool, error) {
	disk, err := openImage(file)
	if err != nil || disk.Version != 3 || disk.cluster() != flatCluster || disk.RefcountTableOffset != flatCluster || disk.has(qcow2Subclusters) {
		return false, err
	}
	firstHole := disk.Size
	for at := uint64(0); at < disk.Size; {
		e, err := disk.locate(at, disk.Size-at)
		if err != nil || e.compressed != 0 {
			return false, err
		}
		if e.in == nil {
			firstHole = min(firstHole, at)
		}
		at += e.length
	}
	if firstHole == 0 {
		return true, errors.New("the file lacks the first sector of its disk: " + adviceLayer)
	}
	return firstHole < disk.Size, nil
}

// checkLiesOnNone refuses a file that mayBeLayer, and is plainly one of some image: it has that image's size and first sector, with its
// partition table, and holes for nearly all else that the image has. A whole disk that began as the image still has much of that.
func checkLiesOnNone(file *os.File, images []*os.File) error {
	const lackedPerShared = 20
	disk, err := openImage(file)
	if err != nil {
		return err
	}
	ours, theirs := make([]byte, flatCluster), make([]byte, flatCluster)
	for _, file := range images {
		image, err := openImage(file)
		if err != nil || divideUp(image.Size, 1<<20) != divideUp(disk.Size, 1<<20) { // A damaged image is no fault of this file's.
			continue
		}
		if cmp.Or(disk.read(ours, 0), image.read(theirs, 0)) != nil || !bytes.Equal(ours[:sectorBytes], theirs[:sectorBytes]) {
			continue
		}
		if lacked, shared, err := compare(disk, image); err == nil && lacked > lackedPerShared*shared {
			return errors.New("the file has the size and the first sector of an image, and has holes where that has its data: " + adviceLayer)
		}
	}
	return nil
}

// compare counts the clusters of an image's data for which a disk has none, and those of which it has the same.
func compare(disk, image *layer) (lacked, shared int, _ error) {
	ours, theirs, zeros := make([]byte, flatCluster), make([]byte, flatCluster), make([]byte, flatCluster)
	for at := uint64(0); at < image.Size; at += flatCluster {
		e, errDisk := disk.locate(at, flatCluster)
		if err := cmp.Or(errDisk, image.read(theirs, at)); err != nil {
			return 0, 0, err
		}
		switch {
		case bytes.Equal(theirs, zeros):
		case e.in == nil:
			lacked++
		case disk.read(ours, at) == nil && bytes.Equal(ours, theirs):
			shared++
		}
	}
	return lacked, shared, nil
}
