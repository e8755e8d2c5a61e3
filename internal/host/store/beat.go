package store

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// A snapshot of a whole device has the very files that the store had, so no run's link exposes it. The beat does: it is a count that rises
// with each trial while guests run. It is synced in the store first, and then beside it. No power cut leaves the store behind,
// so one that is behind has been rolled back, and every unended run in there counts as a copy. Each store has a note of its own.

const beatFile, beatSuffix = "beat", "-beat-"

// readBeat is zero if there is no count.
func readBeat(path string) (uint64, error) {
	count, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return 0, err
	}
	if len(count) != 8 {
		return 0, nil
	}
	return be.Uint64(count), nil
}

// isBehind reads the note first, since that is written last.
func (s *Store) isBehind() bool {
	noted, _ := readBeat(s.beatNote) // Without it, nothing shows.
	own, err := readBeat(filepath.Join(s.dir, beatFile))
	return err == nil && own < noted
}

// beat takes a lock, lest the late write of an earlier agent's trial take the count back.
func beat(dir, note string) error {
	return whileLocked(dir, func() error { return writeBeat(dir, note) })
}

func writeBeat(dir, note string) error {
	path := filepath.Join(dir, beatFile)
	noted, _ := readBeat(note)
	own, err := readBeat(path)
	if err != nil {
		return err
	}
	count := be.AppendUint64(nil, max(own, noted)+1)
	if err := writeInPlace(path, count); err != nil {
		return err
	}
	if err := fsync.Dir(dir); err != nil {
		return err
	}
	return writeInPlace(note, count)
}

// catchUp lets a store that is behind have runs again. The caller holds the lock.
func (s *Store) catchUp() error {
	if !s.behind || !s.admitted {
		return nil
	}
	disks, err := s.listAll()
	if err == nil {
		err = s.condemn(disks, func(d *Disk) bool { return d.CopiedInRun })
	}
	if err != nil {
		return err
	}
	err = beat(s.dir, s.beatNote)
	s.behind = s.isBehind()
	if !s.behind {
		return nil // The note may be on a disk that is full.
	}
	return err
}
