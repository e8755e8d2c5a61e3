package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// restoringFile says that all that a folder holds was written by a restore that has not finished.
const restoringFile = "restoring"

// contentsOf lists a folder's data, history and usage. Each may be a disk of its own.
func contentsOf(dir string) (paths []string, _ error) {
	for _, sub := range []string{node.DataDir(dir), filepath.Join(dir, historyDir), filepath.Join(dir, usageDir)} {
		files, err := os.ReadDir(sub)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, file := range files {
			if file.Name() != "lost+found" {
				paths = append(paths, filepath.Join(sub, file.Name()))
			}
		}
	}
	return paths, nil
}

// checkUnused refuses a claimed folder with any of those, which may be another cluster's.
func checkUnused(dir string) error {
	if paths, err := contentsOf(dir); err != nil {
		return err
	} else if len(paths) > 0 {
		return fmt.Errorf("%s is not empty: move it aside, or choose another folder", filepath.Dir(paths[0]))
	}
	return nil
}

// beginRestore marks a claimed folder that holds nothing.
func beginRestore(dir string) error {
	return settings.WriteFile(filepath.Join(dir, restoringFile), nil)
}

// endRestore takes the mark away for good, if it is there.
func endRestore(dir string) error {
	mark := filepath.Join(dir, restoringFile)
	if _, err := os.Stat(mark); errors.Is(err, fs.ErrNotExist) { // on a read-only disk, Remove would fail even so
		return nil
	}
	if err := os.Remove(mark); err != nil {
		return err
	}
	return fsync.Dir(dir)
}

// undoRestore deletes what an unfinished restore has left in a claimed folder.
func undoRestore(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, restoringFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	paths, err := contentsOf(dir)
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	if err != nil {
		return err
	}
	return endRestore(dir)
}
