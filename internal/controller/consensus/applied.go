package consensus

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

// appliedFile keeps the last entry that a replica has applied, outside the data folder, so that an old copy of that
// folder is known for one. It is not synced: a power cut can only leave an earlier entry, or none, and that is still true.
type appliedFile struct {
	*os.File
	cluster string
	last    core.Position
}

func openApplied(path, cluster string) (*appliedFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	f := &appliedFile{File: file, cluster: cluster}
	content, err := io.ReadAll(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	var at core.Position
	if _, short := binary.Decode(content, binary.BigEndian, &at); short == nil && string(f.encode(at)) == string(content) {
		f.last = at
	}
	return f, nil
}

func (f *appliedFile) encode(at core.Position) []byte {
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, at.Index), at.Term)
	return binary.BigEndian.AppendUint32(b, crc32.Update(crc32.Checksum(b, castagnoli), castagnoli, []byte(f.cluster)))
}

// reach must come before anyone learns of a committed entry from this replica.
func (f *appliedFile) reach(at core.Position) error {
	if at.Index <= f.last.Index {
		return nil
	}
	f.last = at
	_, err := f.WriteAt(f.encode(at), 0)
	return err
}
