package qemu

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"os"
	"slices"
)

// A disk means nothing on any image but the one that it was made on. It is stamped with that image's checksum,
// in an extension of its qcow2 header, which QEMU keeps and any copy of the file carries. Disks of 0.3.0 have none.

const stampExtension = 0x50414c49 // "PALI"

// findExtension returns the place of the first header extension of a type, or of the mark that ends them, and what follows its head.
func findExtension(disk *os.File, wanted uint32) (at int64, found bool, data []byte, _ error) {
	const headerLengthAt, head, scanned = 100, 8, 4096
	start := make([]byte, scanned)
	if _, err := disk.ReadAt(start, 0); err != nil {
		return 0, false, nil, err
	}
	if string(start[:len(qcow2Magic)]) == qcow2Magic && binary.BigEndian.Uint32(start[len(qcow2Magic):]) >= 3 {
		for at = int64(binary.BigEndian.Uint32(start[headerLengthAt:])); at+head+sha256.Size <= scanned; {
			kind, length := binary.BigEndian.Uint32(start[at:]), int64(binary.BigEndian.Uint32(start[at+4:]))
			if kind == wanted || kind == 0 {
				return at, kind == wanted, start[at+head:], nil
			}
			at += head + (length+7)&^7
		}
	}
	return 0, false, nil, errors.New("it has no header of qcow2 version 3")
}

// stamp writes to a new disk, whose first cluster has only zeros after its extensions.
func stamp(disk *os.File, sum string) error {
	at, _, _, err := findExtension(disk, stampExtension)
	if err != nil {
		return err
	}
	data, err := hex.DecodeString(sum)
	if err != nil {
		return err
	}
	_, err = disk.WriteAt(slices.Concat(binary.BigEndian.AppendUint32(nil, stampExtension), binary.BigEndian.AppendUint32(nil, sha256.Size), data), at)
	return err
}

// stampOf is empty for a disk that has no stamp, or no header. checkQcow2 says what is wrong with that.
func stampOf(path string) string {
	disk, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer disk.Close()
	if _, found, data, _ := findExtension(disk, stampExtension); found {
		return hex.EncodeToString(data[:sha256.Size])
	}
	return ""
}
