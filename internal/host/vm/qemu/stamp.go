package qemu

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"slices"
)

// A disk means nothing on any image but the one that it was made on. It is stamped with that image's checksum,
// in an extension of its qcow2 header, which QEMU keeps and any copy of the file carries.
//
// Disks of 0.3.0 have no stamp. One of those gets a note of the image whose spare the host links its folder to.
// That shows whether a link is its own, or that of a disk that it was copied over. It binds the disk to no image.

// extension is a type of header extension that holds a checksum.
type extension uint32

const (
	stampExtension extension = 0x50414c49 // "PALI"
	noteExtension  extension = 0x50414c4c // "PALL"

	extensionHead = 8
)

var errNoPlace = errors.New("its header has no place for a checksum")

// findExtension returns the place of the first header extension of a type, or of the mark that ends them, and what follows its head.
func findExtension(disk *os.File, wanted extension) (at int64, found bool, data []byte, _ error) {
	const headerLengthAt, scanned = 100, 4096
	start := make([]byte, scanned)
	if _, err := disk.ReadAt(start, 0); err != nil && !errors.Is(err, io.EOF) {
		return 0, false, nil, err
	}
	if string(start[:len(qcow2Magic)]) == qcow2Magic && binary.BigEndian.Uint32(start[len(qcow2Magic):]) >= 3 {
		for at = int64(binary.BigEndian.Uint32(start[headerLengthAt:])); at+2*extensionHead+sha256.Size <= scanned; {
			kind, length := extension(binary.BigEndian.Uint32(start[at:])), int64(binary.BigEndian.Uint32(start[at+4:]))
			if kind == wanted || kind == 0 {
				return at, kind == wanted, start[at+extensionHead:], nil
			}
			at += extensionHead + (length+7)&^7
		}
	}
	return 0, false, nil, errNoPlace
}

// write adds an extension only over zeros, which then also end the list. The name of a backing file may be in the way.
func (e extension) write(disk *os.File, sum string) error {
	at, found, after, err := findExtension(disk, e)
	if err != nil {
		return err
	}
	if !found && !bytes.HasPrefix(after, make([]byte, sha256.Size+extensionHead)) {
		return errNoPlace
	}
	data, err := hex.DecodeString(sum)
	if err != nil {
		return err
	}
	_, err = disk.WriteAt(slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(e)), binary.BigEndian.AppendUint32(nil, sha256.Size), data), at)
	return err
}

// of is empty for a disk that lacks the extension, or a header. checkQcow2 says what is wrong with that.
func (e extension) of(path string) string {
	disk, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer disk.Close()
	if _, found, data, _ := findExtension(disk, e); found {
		return hex.EncodeToString(data[:sha256.Size])
	}
	return ""
}

// noteLink may write under a QEMU, which leaves that part of the header alone. A disk with no place for it goes without.
func noteLink(path, sum string) error {
	if missing(path) || stampExtension.of(path) != "" || noteExtension.of(path) == sum {
		return nil
	}
	disk, err := openUnseen(path, "noting")
	if err != nil {
		return err
	}
	defer disk.Close()
	if err := noteExtension.write(disk, sum); err != nil && !errors.Is(err, errNoPlace) {
		return err
	}
	return disk.Sync()
}
