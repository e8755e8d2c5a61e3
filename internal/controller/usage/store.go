package usage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// leftFree is the room that usage leaves to the log. History leaves more, and so makes way first.
const leftFree = 256 << 20

// Store is one controller's sheets. It is safe for concurrent use.
type Store struct {
	dir string
	log *slog.Logger

	verifying singleflight.Group
	// verified is when verifyAll last found each sheet sound.
	verified map[sheet]time.Time
}

// Open clears away what a writer left unfinished. The folder need not exist.
func Open(dir string, log *slog.Logger) *Store {
	s := &Store{dir: dir, log: log}
	entries, _ := os.ReadDir(dir) // Its first use reports any error.
	for _, e := range entries {
		if unfinished, _ := filepath.Match(".*.sheet*", e.Name()); unfinished {
			_ = os.Remove(filepath.Join(dir, e.Name()))
		}
	}
	return s
}

func (s *Store) path(of sheet) string { return filepath.Join(s.dir, of.name()) }

// list asks the folder each time, so an operator may copy sheets into it.
func (s *Store) list() ([]sheet, error) {
	dir, err := os.Open(s.dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	return parseSheets(names), err
}

// reading opens some sheets for a while. One that proves damaged is set aside, so that it is copied again.
func (s *Store) reading(sheets []sheet, read func([]*file) error) error {
	files := make([]*file, len(sheets))
	for i, one := range sheets {
		opened, err := os.Open(s.path(one))
		if err != nil {
			return err
		}
		defer opened.Close()
		files[i] = readFile(one, opened)
	}
	err := read(files)
	for _, f := range files {
		if errors.Is(f.err, errDamaged) {
			s.log.Error("setting a damaged file of usage aside", "file", f.Name(), "err", os.Rename(f.Name(), f.Name()+".damaged"))
		}
		if err == nil {
			err = f.err
		}
	}
	return err
}

// put gives a sheet its name once it is durable, and has been read back whole.
func (s *Store) put(one sheet, fill func(io.Writer) error) error {
	var disk unix.Statfs_t
	if err := errors.Join(os.MkdirAll(s.dir, 0o700), unix.Statfs(s.dir, &disk)); err != nil {
		return err
	}
	if disk.Bavail*uint64(disk.Bsize) < leftFree {
		return fmt.Errorf("the disk of %s has under %d MiB free", s.dir, leftFree>>20)
	}
	pending, err := renameio.NewPendingFile(s.path(one), renameio.WithTempDir(s.dir))
	if err != nil {
		return err
	}
	defer func() { _ = pending.Cleanup() }() // Open clears up after it.
	if err := fill(&steadyWriter{file: pending.File}); err != nil {
		return err
	}
	if err := readFile(one, pending.File).verify(); err != nil {
		return err
	}
	if err := pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return fsync.Dir(s.dir)
}

// steadyWriter syncs as it goes. The log shares the disk, and one of its syncs would otherwise wait for a gigabyte.
type steadyWriter struct {
	file     *os.File
	unsynced int
}

func (w *steadyWriter) Write(b []byte) (int, error) {
	n, err := w.file.Write(b)
	w.unsynced += n
	if err == nil && w.unsynced >= 1<<20 {
		w.unsynced, err = 0, w.file.Sync()
	}
	return n, err
}

func (s *Store) write(one sheet, gaps []Period, h handover, rows func(add func(*row)) error) error {
	return s.put(one, func(w io.Writer) error { return writeFile(w, one, gaps, h, rows) })
}

// tidy deletes the sheets that are replaced or past the retention, and then does one merge if any is due.
// So the parts of that stay until the next call, for the readers that have just listed them.
func (s *Store) tidy(ctx context.Context, now Second, mayMerge bool) error {
	own, err := s.list()
	if err != nil {
		return err
	}
	counted := tile(own)
	oldest, settled := horizon(counted), newest(counted, now).To-settling
	for _, one := range own {
		replaced := one.To <= settled && !slices.Contains(counted, one) && len(holes(counted, one.Period)) == 0
		if replaced || one.To <= oldest {
			err = errors.Join(err, os.Remove(s.path(one)))
		}
	}
	if parts := nextMerge(counted, settled); mayMerge && parts != nil {
		err = errors.Join(err, s.merge(ctx, parts))
	}
	return err
}
