package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// A folder's vm.Verdict is the text of a symbolic link. That lies in the inode, so a full store has room for it, and one sync makes it durable.
const (
	verdictLink              = "handover"
	leftPrefix, stayedPrefix = "left-for-", "kept-from-"
	// versionBase keeps the text within the 59 bytes that an inode of ext4 holds.
	versionBase = 36
	// heirLink holds a folder's Heir. Only releases before 0.6.0 made it.
	heirLink = "heir"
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

func readHeir(dir string) (id.Disk, error) {
	text, err := readLink(dir, heirLink)
	heir, _ := id.ParseDisk(text)
	return heir, err
}

func readVerdict(dir string) (verdict vm.Verdict, _ error) {
	text, err := readLink(dir, verdictLink)
	text, verdict.Left = strings.CutPrefix(text, leftPrefix)
	if parts := strings.Fields(text); len(parts) == 3 { // Releases before 0.6.0 gave only the disk.
		at, _ := strconv.ParseUint(parts[2], versionBase, 64)
		text, verdict.At = parts[0], id.Version(at)
		verdict.To, _ = id.ParseHost(parts[1])
	}
	verdict.On, _ = id.ParseDisk(strings.TrimPrefix(text, stayedPrefix))
	return verdict, err
}

// Decide returns once a disk's verdict would survive a power cut. After an error it may stand all the same.
func (s *Store) Decide(d *Disk, verdict vm.Verdict) error {
	text, next := stayedPrefix+verdict.On.String(), d.Path(verdictLink+".new")
	if verdict.Left {
		text = fmt.Sprint(leftPrefix+verdict.On.String(), " ", verdict.To, " ", strconv.FormatUint(uint64(verdict.At), versionBase))
	}
	if err := errors.Join(os.RemoveAll(next), os.Symlink(text, next)); err != nil {
		return err
	}
	s.mu.Lock() // No survey may report the verdict before it is durable.
	defer s.mu.Unlock()
	return errors.Join(os.Rename(next, d.Path(verdictLink)), s.syncDir(d.Dir))
}
