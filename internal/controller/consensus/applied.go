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
	content, err := io.ReadAll(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &appliedFile{file, cluster, decodeApplied(content, cluster)}, nil
}

// decodeApplied returns zero for content that is damaged, or another cluster's.
func decodeApplied(content []byte, cluster string) (at core.Position) {
	if _, short := binary.Decode(content, binary.BigEndian, &at); short != nil || string(encodeApplied(at, cluster)) != string(content) {
		return core.Position{}
	}
	return at
}

func encodeApplied(at core.Position, cluster string) []byte {
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, at.Index), at.Term)
	return binary.BigEndian.AppendUint32(b, crc32.Update(crc32.Checksum(b, castagnoli), castagnoli, []byte(cluster)))
}

// reach must come before anyone learns of a committed entry from this replica.
func (f *appliedFile) reach(at core.Position) error {
	if at.Index <= f.last.Index {
		return nil
	}
	f.last = at
	_, err := f.WriteAt(encodeApplied(at, f.cluster), 0)
	return err
}
