package repository

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// files does a folder's work, in its worker. It keeps to the folder that it has opened, so it never writes beneath a mount that has gone since.
type files struct {
	root *os.Root
	// durable has the folders whose own names have been synced.
	durable sync.Map
}

// Do is called by package rpc.
func (f *files) Do(c fileCall, a *fileAnswer) error {
	var err error
	switch c.Task {
	case openRoot:
		f.root, err = os.OpenRoot(c.Path)
	case putFile:
		err = f.put(c.Path, c.Data)
	case getFile:
		a.Data, err = f.get(c.Path, c.Limit)
	case listFolder:
		a.Names, err = f.list(c.Path)
	case deleteFile:
		err = f.delete(c.Path)
	case listRemains:
		a.Names, err = f.remains(c.Path)
	}
	a.Failure = sendable(err)
	return nil
}

func (f *files) put(key string, data []byte) error {
	partial := key + "." + rand.Text()
	file, err := f.create(partial)
	if err != nil {
		return err
	}
	err = errors.Join(writeChecked(file, data), file.Close())
	if err == nil {
		err = f.root.Rename(partial, key)
	}
	if err != nil {
		return errors.Join(err, f.root.Remove(partial))
	}
	return f.syncPath(path.Dir(key))
}

// create makes the file's folders too. It tries again if a sweep has removed one for being empty.
func (f *files) create(name string) (file *os.File, err error) {
	for range 4 {
		file, err = f.root.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
		f.durable.Clear() // A folder that is made again has a new name to sync.
		if err := f.root.MkdirAll(path.Dir(name), 0o700); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return file, err
}

// writeChecked syncs the data, and reads it back from the disk or the server.
func writeChecked(file *os.File, data []byte) error {
	if _, err := file.Write(data); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	uncache(file)
	defer uncache(file)
	sum := xxhash.New()
	if _, err := io.Copy(sum, io.NewSectionReader(file, 0, int64(len(data)))); err != nil {
		return err
	}
	if sum.Sum64() != xxhash.Sum64(data) {
		return cause("it gives back other bytes than it was given")
	}
	return nil
}

func uncache(file *os.File) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // It fails only for a pipe.
}

// syncFolder is a variable so that a test can see what a power cut would leave.
var syncFolder = func(root *os.Root, dir string) error {
	file, err := root.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// syncPath makes a folder's entries durable, and the first time also the way to it.
func (f *files) syncPath(dir string) error {
	if err := syncFolder(f.root, dir); err != nil {
		return err
	}
	if _, known := f.durable.Load(dir); known || dir == "." {
		return nil
	}
	if err := f.syncPath(path.Dir(dir)); err != nil {
		return err
	}
	f.durable.Store(dir, true)
	return nil
}

func (f *files) get(key string, limit int) ([]byte, error) {
	file, err := f.root.Open(key)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	defer uncache(file)
	data := make([]byte, limit)
	n, err := file.ReadAt(data, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:n], err
}

func (f *files) list(dir string) (names []string, _ error) {
	entries, err := fs.ReadDir(f.root.FS(), dir)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, unlessGone(err)
}

func (f *files) delete(key string) error {
	err := f.root.Remove(key)
	for dir := path.Dir(key); dir != "." && f.root.Remove(dir) == nil; { // Only an empty folder goes.
		dir = path.Dir(dir)
	}
	return unlessGone(err)
}

// remains syncs the folder, or the one from which that has been removed, since a power cut would otherwise undo deletions.
func (f *files) remains(dir string) ([]string, error) {
	names, err := f.list(dir)
	if err != nil {
		return nil, err
	}
	for ; ; dir = path.Dir(dir) {
		if err := syncFolder(f.root, dir); !errors.Is(err, fs.ErrNotExist) || dir == "." {
			return names, err
		}
	}
}

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
