package consensus

import (
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

const segmentName = "%016x-%016x.wal" // sequence number, first index

// pruneSegments deletes the segments that end before a snapshot, which the log must have recorded.
// The library's purger would instead delete whatever is not locked, which is everything while the log is being reopened.
func pruneSegments(dir string, snapshot uint64) error {
	names, err := fileutil.ReadDir(dir, fileutil.WithExt(".wal"))
	if err != nil {
		return err
	}
	for ; len(names) > 1; names = names[1:] {
		var sequence, next uint64
		if _, err := fmt.Sscanf(names[1], segmentName, &sequence, &next); err != nil || next >= snapshot {
			return err
		}
		if err := os.Remove(filepath.Join(dir, names[0])); err != nil {
			return err
		}
		if err := fsync.Dir(dir); err != nil { // A power cut must leave no gap among the segments.
			return err
		}
	}
	return nil
}
