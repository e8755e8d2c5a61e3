package store

import (
	"os"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// heirLink holds a folder's Heir, in the way of its verdict.
const heirLink = "heir"

func readHeir(dir string) (id.Disk, error) {
	text, err := readLink(dir, heirLink)
	heir, _ := id.ParseDisk(text)
	return heir, err
}

// NoteHeir returns once a disk's Heir would survive a power cut. With zero it forgets that.
func (s *Store) NoteHeir(disk, heir id.Disk) error {
	d, err := s.Find(disk)
	if err != nil || d.Heir == heir {
		return err
	}
	if err := os.RemoveAll(d.Path(heirLink)); err != nil || heir == 0 {
		return err
	}
	if err := os.Symlink(heir.String(), d.Path(heirLink)); err != nil {
		return err
	}
	return s.syncDir(d.Dir)
}
