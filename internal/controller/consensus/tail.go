package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"google.golang.org/protobuf/proto"

	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// syncTail makes the last segment durable, since the replica will act on all that it reads there.
// The last run may have ended before its sync, or because that failed.
func syncTail(dir string) error {
	names, err := fileutil.ReadDir(dir, fileutil.WithExt(".wal"))
	if err != nil || len(names) == 0 {
		return err
	}
	file, err := os.OpenFile(filepath.Join(dir, names[len(names)-1]), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	return errors.Join(new(fsync.Mender).Again(file), file.Close())
}

// checkTail fails if the log's last segment is unreadable before its last write. The library would take a
// zeroed sector or a damaged length anywhere in that segment for a torn tail, and drop all that follows.
// Every sync covers at most one state record, so two past the damage prove that it was once synced.
func checkTail(path string, end int64) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if countStates(content[end:]) >= 2 {
		return fmt.Errorf("%s is unreadable at byte %d, before its end", filepath.Base(path), end)
	}
	return nil
}

// cutTail drops a write that was cut short. The library's repair first copies the segment, which a full disk has no room for.
func cutTail(path string, end int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(end), file.Sync(), file.Close())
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
