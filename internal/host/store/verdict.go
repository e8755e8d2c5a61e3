package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// A folder's vm.Verdict is the text of a symbolic link. That lies in the inode, so a full store has room for it, and one sync makes it durable.
const (
	verdictLink              = "handover"
	leftPrefix, stayedPrefix = "left-for-", "kept-from-"
)

// IsGivenUp is vm.Folder.GivenUp, for a folder that may be hidden from its store.
func IsGivenUp(dir string) (bool, error) {
	verdict, err := readVerdict(dir)
	if err != nil || !verdict.Left {
		return false, err
	}
	var m manifest
	err = settings.Read(filepath.Join(dir, manifestFile), format, &m)
	return err == nil && m.Disk != verdict.On.String(), err
}

// readLink is empty if there is no such link.
func readLink(dir, name string) (string, error) {
	text, err := os.Readlink(filepath.Join(dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return text, err
}

func readVerdict(dir string) (verdict vm.Verdict, _ error) {
	text, err := readLink(dir, verdictLink)
	text, verdict.Left = strings.CutPrefix(text, leftPrefix)
	verdict.On, _ = id.ParseDisk(strings.TrimPrefix(text, stayedPrefix))
	return verdict, err
}

// Decide returns once a disk's verdict would survive a power cut. After an error it may stand all the same.
func (s *Store) Decide(d *Disk, verdict vm.Verdict) error {
	prefix, next := stayedPrefix, d.Path(verdictLink+".new")
	if verdict.Left {
		prefix = leftPrefix
	}
	if err := errors.Join(os.RemoveAll(next), os.Symlink(prefix+verdict.On.String(), next)); err != nil {
		return err
	}
	s.mu.Lock() // No survey may report the verdict before it is durable.
	defer s.mu.Unlock()
	return errors.Join(os.Rename(next, d.Path(verdictLink)), s.syncDir(d.Dir))
}
