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

// Format is the version of the settings files.
const Format = 1

// AuthorityFile holds the certificate of the cluster's authority.
const AuthorityFile = "ca.crt"

const lockFile = "lock"

// DataDir is the subfolder of a node's folder that the cluster can rebuild.
func DataDir(dir string) string { return filepath.Join(dir, "data") }

// A Folder is a directory that this process alone may use, until Close or its death.
type Folder struct {
	dir, dataDir string
	lock         *flock.Flock
}

// Held is a folder that the process which runs this one has claimed, and whose data may have moved. It is not to be closed.
func Held(dir, dataDir string) Folder { return Folder{dir: dir, dataDir: dataDir} }

// LockFolder takes a folder without reading it.
func LockFolder(dir string) (Folder, error) {
	lock := flock.New(filepath.Join(dir, lockFile))
	switch got, err := lock.TryLock(); {
	case err != nil:
		return Folder{}, err
	case !got:
		return Folder{}, fmt.Errorf("%s is in use by another palisade process; stop that one first", dir)
	}
	return Folder{dir, DataDir(dir), lock}, nil
}

// CreateFolder claims dir for a new node. The settings file is what makes a folder a node's, so it is
// written last, and a creation that fails half way can be run again.
func CreateFolder(dir, settingsFile string) (Folder, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return Folder{}, err
	}
	f, err := LockFolder(dir)
	if err != nil {
		return Folder{}, err
	}
	if _, err := os.Stat(f.Path(settingsFile)); err == nil {
		f.Close()
		return Folder{}, fmt.Errorf("%s is already set up; choose another folder, or remove this one to start afresh", dir)
	}
	return f, nil
}

// OpenFolder claims an existing node's dir and reads its settings. remedy says how one is made.
func OpenFolder(dir, settingsFile, remedy string, into any) (Folder, error) {
	if err := settings.Read(filepath.Join(dir, settingsFile), Format, into); errors.Is(err, fs.ErrNotExist) {
		return Folder{}, fmt.Errorf("%s has no %s; run %s first", dir, settingsFile, remedy)
	} else if err != nil {
		return Folder{}, err
	}
	if err := os.MkdirAll(DataDir(dir), 0o700); err != nil {
		return Folder{}, err
	}
	return LockFolder(dir)
}

// Close lets another process have the folder.
func (f Folder) Close() error { return f.lock.Close() }

// DataDir is the subfolder that the cluster can rebuild.
func (f Folder) DataDir() string { return f.dataDir }

// Path names a file in the folder.
func (f Folder) Path(name string) string { return filepath.Join(f.dir, name) }

// WriteFile replaces a private file at once.
func (f Folder) WriteFile(name string, data []byte) error {
	return settings.WriteFile(f.Path(name), data)
}

// ReadFiles reads each of the named files.
func (f Folder) ReadFiles(names ...string) ([][]byte, error) {
	files := make([][]byte, len(names))
	for i, name := range names {
		var err error
		if files[i], err = os.ReadFile(f.Path(name)); err != nil {
			return nil, err
		}
	}
	return files, nil
}
