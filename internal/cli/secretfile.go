package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
)

// IsForeign comes before a file of keys is written. It reports whether the path holds anything that the caller does not recognise as its own.
// That may be the only key to another cluster, or to its snapshots, and must not be replaced.
func IsForeign(path string, own func(content []byte) bool) (bool, error) {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case err != nil:
		return false, err
	case !info.Mode().IsRegular() || info.Size() == 0:
		return false, nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return false, fmt.Errorf("it cannot be told whether %s may be replaced: %w", path, err)
	}
	return !own(content), nil
}

// SetAsideForeign moves such a file to a dated name beside it.
func SetAsideForeign(cmd *cobra.Command, path string, own func(content []byte) bool) error {
	if foreign, err := IsForeign(path, own); !foreign {
		return err
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	aside := target + time.Now().Format(".20060102-150405.000")
	if err := os.Rename(target, aside); err != nil {
		return err
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Moved the old %s to %s, since it may be another cluster's.\n", path, aside)
	return nil
}
