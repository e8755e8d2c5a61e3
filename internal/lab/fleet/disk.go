package fleet

import (
	"os"

	"github.com/palisade-cloud/palisade/internal/lab/fault"
)

const savedSuffix = ".saved"

// saveDisk copies a node's data folder, for a rollback.
func saveDisk(dir string) error { return os.CopyFS(dir+savedSuffix, os.DirFS(dir)) }

// loseDisk swaps the data folder of a node that is down, if it is to lose more than it has.
func loseDisk(dir string, lost, loses fault.Loss) error {
	if loses <= lost || loses < fault.RecentDisk {
		return nil
	}
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	if loses == fault.WholeDisk {
		return os.Mkdir(dir, 0o700)
	}
	return os.CopyFS(dir, os.DirFS(dir+savedSuffix))
}
