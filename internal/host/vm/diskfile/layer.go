package diskfile

import (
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

// extensions returns the data of a qcow2 header's extensions, by their types.
func extensions(head []byte) map[uint32][]byte {
	const versionAt, headerLengthAt, extensionHead = 4, 100, 8
	be, found := binary.BigEndian, map[uint32][]byte{}
	if len(head) < headerLengthAt+4 || be.Uint32(head[versionAt:]) < 3 {
		return found
	}
	for at := int(be.Uint32(head[headerLengthAt:])); at+extensionHead <= len(head); {
		kind, length := be.Uint32(head[at:]), int(be.Uint32(head[at+4:]))
		at += extensionHead
		if kind == 0 || at+length > len(head) {
			break
		}
		found[kind] = head[at : at+length]
		at += (length + 7) &^ 7
	}
	return found
}

// checkLayer holds a file to what its sender has said of it. image is empty for one that is said to be a whole disk.
func checkLayer(file *os.File, form format, image string) error {
	if form != qcow2 {
		if image != "" {
			return errors.New("the file is not qcow2, so it is a whole disk and lies on no image")
		}
		return nil
	}
	head, err := readAt(file, 0, headBytes)
	if err != nil {
		return err
	}
	found := extensions(head)
	madeOn := hex.EncodeToString(found[StampExtension])
	switch {
	case madeOn != "" && image == "":
		return fmt.Errorf("the file is only the layer of a disk: name the image that it was made on, which has the checksum %.64s", madeOn)
	case madeOn != "" && madeOn != image:
		return fmt.Errorf("the file is a layer that was made on another image, which has the checksum %.64s", madeOn)
	case image == "" && (found[MarkExtension] != nil || found[NoteExtension] != nil):
		return errors.New("the file was copied out of a host's store, and may be only the layer of a disk: name the image that it was made on, " +
			"or if it had none, " + adviceConvert)
	}
	return nil
}
