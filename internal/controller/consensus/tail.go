package consensus

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"google.golang.org/protobuf/proto"
)

// checkTail fails if the log's last segment is unreadable before its last write. The library would take a
// zeroed sector or a damaged length anywhere in that segment for a torn tail, and drop all that follows.
// Every sync covers at most one state record, so two past the damage prove that it was once synced.
func checkTail(dir string) error {
	names, err := fileutil.ReadDir(dir, fileutil.WithExt(".wal"))
	if err != nil {
		return err
	}
	file, err := os.Open(filepath.Join(dir, slices.Max(names)))
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := wal.NewDecoder(fileutil.NewFileReader(file))
	for record := new(walpb.Record); decoder.Decode(record) == nil; {
		if record.GetType() == wal.CrcType {
			decoder.UpdateCRC(record.GetCrc())
		}
	}
	content, err := os.ReadFile(file.Name())
	if err != nil {
		return err
	}
	if end := decoder.LastOffset() &^ 7; countStates(content[end:]) >= 2 {
		return fmt.Errorf("%s is unreadable at byte %d, before its end", filepath.Base(file.Name()), end)
	}
	return nil
}

// countStates finds state records. A frame starts at a multiple of 8, with its length in the low 7 of 8 bytes.
func countStates(rest []byte) (n int) {
	const maxState = 64
	for ; len(rest) >= 8; rest = rest[8:] {
		size := binary.LittleEndian.Uint64(rest) << 8 >> 8
		if size == 0 || size > uint64(min(maxState, len(rest)-8)) {
			continue
		}
		if record := new(walpb.Record); proto.Unmarshal(rest[8:8+size], record) == nil && record.GetType() == wal.StateType {
			n++
		}
	}
	return n
}
