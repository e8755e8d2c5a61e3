package repository

import (
	"context"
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

// folder is a Backend in a file system. It keeps to the folder that it has opened, so it never writes beneath a mount that has gone since.
type folder struct {
	*mount
	root *os.Root
	// durable has the folders whose own names have been synced.
	durable sync.Map
}

func openFolder(ctx context.Context, dir string) (Backend, error) {
	on := mountAt(dir)
	root, err := abandonable(ctx, on, func() (*os.Root, error) { return os.OpenRoot(dir) })
	return &folder{mount: on, root: root}, err
}

func (f *folder) Close() error {
	go f.root.Close() // Even this can hang.
	return nil
}

func (f *folder) Put(ctx context.Context, key string, data []byte) error {
	_, err := abandonable(ctx, f.mount, func() (any, error) { return nil, f.put(key, data) })
	return err
}

func (f *folder) put(key string, data []byte) error {
	partial := key + "." + rand.Text()
	f.writes.Store(partial, true)
	defer f.writes.Delete(partial)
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
func (f *folder) create(name string) (file *os.File, err error) {
	for range 4 {
		file, err = f.root.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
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
func (f *folder) syncPath(dir string) error {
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

func (f *folder) Get(ctx context.Context, key string, into []byte) (int, error) {
	return abandonable(ctx, f.mount, func() (int, error) {
		file, err := f.root.Open(key)
		if err != nil {
			return 0, err
		}
		defer file.Close()
		defer uncache(file)
		n, err := file.ReadAt(into, 0)
		if errors.Is(err, io.EOF) {
			return n, nil
		}
		return n, err
	})
}

func (f *folder) List(ctx context.Context, dir string) ([]string, error) {
	return abandonable(ctx, f.mount, func() (names []string, _ error) {
		entries, err := fs.ReadDir(f.root.FS(), dir)
		for _, entry := range entries {
			names = append(names, entry.Name())
		}
		return names, unlessGone(err)
	})
}

func (f *folder) Delete(ctx context.Context, key string) error {
	_, err := abandonable(ctx, f.mount, func() (any, error) {
		err := f.root.Remove(key)
		for dir := path.Dir(key); dir != "." && f.root.Remove(dir) == nil; { // Only an empty folder goes.
			dir = path.Dir(dir)
		}
		return nil, unlessGone(err)
	})
	return err
}

// Remains syncs the folder, or the one from which that has been removed, since a power cut would otherwise undo deletions.
func (f *folder) Remains(ctx context.Context, dir string) ([]string, error) {
	if f.isWriting(dir) {
		return nil, cause("it has yet to answer a write that was given up, and may still store that")
	}
	names, err := f.List(ctx, dir)
	if err != nil {
		return nil, err
	}
	return abandonable(ctx, f.mount, func() ([]string, error) {
		for ; ; dir = path.Dir(dir) {
			if err := syncFolder(f.root, dir); !errors.Is(err, fs.ErrNotExist) || dir == "." {
				return names, err
			}
		}
	})
}

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
