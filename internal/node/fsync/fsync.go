// Package fsync makes changes to a folder durable.
package fsync

import (
	"errors"
	"os"
)

// Dir returns once the files that were made, renamed or removed in a folder would survive a power cut.
func Dir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
