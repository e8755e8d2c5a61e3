// Package fsync makes files, and changes to a folder, durable.
package fsync

import (
	"errors"
	"os"
)

// Dir returns once the files that were made, renamed or removed in a folder would survive a power cut.
func Dir(path string) error { return syncAndClose(os.Open(path)) }

// Root is Dir for a folder that is open.
func Root(root *os.Root) error { return syncAndClose(root.Open(".")) }

func syncAndClose(dir *os.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
