// Package node keeps the folder of a controller or a host: its settings, its credentials and, apart
// from both, its data.
//
// The data subfolder may be lost or replaced by an older copy at any time, and the cluster recovers.
// The rest may not: it says who the node is and, on a controller, who may vote.
package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// format is the version of the settings files.
const format = 1

const (
	authorityFile    = "ca.crt"
	authorityKeyFile = "ca.key"
	lockFile         = "lock"
)

// DataDir is the subfolder of a node's folder that the cluster can rebuild.
func DataDir(dir string) string { return filepath.Join(dir, "data") }

// A folder is a directory that this process alone may use, until Close or its death.
type folder struct {
	dir  string
	lock *flock.Flock
}

func lockFolder(dir string) (folder, error) {
	lock := flock.New(filepath.Join(dir, lockFile))
	switch got, err := lock.TryLock(); {
	case err != nil:
		return folder{}, err
	case !got:
		return folder{}, fmt.Errorf("%s is in use by another palisade process; stop that one first", dir)
	}
	return folder{dir, lock}, nil
}

// createFolder claims dir for a new node. The settings file is what makes a folder a node's, so it is
// written last, and a creation that fails half way can be run again.
func createFolder(dir, settingsFile string) (folder, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return folder{}, err
	}
	f, err := lockFolder(dir)
	if err != nil {
		return folder{}, err
	}
	if _, err := os.Stat(f.path(settingsFile)); err == nil {
		f.Close()
		return folder{}, fmt.Errorf("%s is already set up; choose another folder, or remove this one to start afresh", dir)
	}
	return f, nil
}

// openFolder claims an existing node's dir and reads its settings. remedy says how one is made.
func openFolder(dir, settingsFile, remedy string, into any) (folder, error) {
	if err := settings.Read(filepath.Join(dir, settingsFile), format, into); errors.Is(err, fs.ErrNotExist) {
		return folder{}, fmt.Errorf("%s has no %s; run %s first", dir, settingsFile, remedy)
	} else if err != nil {
		return folder{}, err
	}
	if err := os.MkdirAll(DataDir(dir), 0o700); err != nil {
		return folder{}, err
	}
	return lockFolder(dir)
}

// Close lets another process have the folder.
func (f folder) Close() error { return f.lock.Close() }

// DataDir is the subfolder that the cluster can rebuild.
func (f folder) DataDir() string { return DataDir(f.dir) }

func (f folder) path(name string) string { return filepath.Join(f.dir, name) }

func (f folder) write(name string, data []byte) error { return settings.WriteFile(f.path(name), data) }

func (f folder) read(names ...string) ([][]byte, error) {
	files := make([][]byte, len(names))
	for i, name := range names {
		var err error
		if files[i], err = os.ReadFile(f.path(name)); err != nil {
			return nil, err
		}
	}
	return files, nil
}
