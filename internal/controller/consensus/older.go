package consensus

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"

	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// storeFolders are all that a data folder holds of a replica. The log comes last, since it tells whose they are.
var storeFolders = []string{"snapshots", "log"}

// OlderFormat is that of a data folder's log if an earlier release has written it, or else zero. Open reports a log that cannot be read.
func OlderFormat(dataDir string) int {
	dir := filepath.Join(dataDir, "log")
	segments, _ := fileutil.ReadDir(dir, fileutil.WithExt(".wal"))
	if len(segments) == 0 {
		return 0
	}
	file, err := os.Open(filepath.Join(dir, segments[0]))
	if err != nil {
		return 0
	}
	defer file.Close()
	decoder := wal.NewDecoder(fileutil.NewFileReader(file))
	for record := new(walpb.Record); decoder.Decode(record) == nil; {
		switch record.GetType() {
		case wal.CrcType:
			decoder.UpdateCRC(record.GetCrc())
		case wal.MetadataType:
			var found label
			if cbor.Unmarshal(record.GetData(), &found) != nil || found.Format >= storeFormat {
				return 0
			}
			return found.Format
		}
	}
	return 0
}

// HasSnapshot reports whether a data folder has any. It checks none.
func HasSnapshot(dataDir string) bool {
	names, _ := os.ReadDir(snapshotsOf(dataDir).dir) // Open reports any damage.
	return slices.ContainsFunc(names, func(name os.DirEntry) bool { return filepath.Ext(name.Name()) == ".snapshot" })
}

// Move takes a stopped replica's log and snapshots to another folder on the same disk. After a crash it can be run again.
func Move(dataDir, to string) error {
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	for _, name := range storeFolders {
		if err := os.Rename(filepath.Join(dataDir, name), filepath.Join(to, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := errors.Join(fsync.Dir(to), fsync.Dir(dataDir)); err != nil {
			return err
		}
	}
	return nil
}

// Unseed deletes what a Seed has left that may have been cut short.
func Unseed(dataDir string) (err error) {
	for _, name := range storeFolders {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dataDir, name)))
	}
	return err
}
