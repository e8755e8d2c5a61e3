// Package history keeps what the log's commands did, on disk and outside the state machine, and answers
// questions about the past. Each replica writes its own from the commands that it applies, and copies from
// the others the versions that it skipped by loading a snapshot. It always knows which versions it lacks.
package history

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// maxQueued records make whoever applies the log write them itself. That takes a disk that has stalled.
const maxQueued = 1 << 18

// Store is one replica's history. Add and Loaded are for the one goroutine that applies the log; the rest is for any.
type Store struct {
	dir  string
	keep Retention
	log  *slog.Logger

	queue   sync.Mutex
	queued  []state.Record
	applied id.Version

	mu     sync.Mutex
	sealed []span // in order, and replaced whole
	open   *writer
	// reached is the version up to which records have been written, or given up.
	reached id.Version
	spare   []state.Record
}

// Open opens or makes the history in a folder.
func Open(dir string, keep Retention, log *slog.Logger) (*Store, error) {
	s := &Store{dir: dir, keep: Retention{cmp.Or(keep.Period, DefaultPeriod), cmp.Or(keep.Bytes, DefaultBytes)}, log: cmp.Or(log, slog.Default())}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, file := range files { // in the order of their first versions
		path := filepath.Join(dir, file.Name())
		var after id.Version
		switch _, notOpen := fmt.Sscanf(file.Name(), openName, &after); {
		case filepath.Ext(path) == ".part":
			err = os.Remove(path)
		case filepath.Ext(path) == ".history":
			err = s.adopt(path)
		case notOpen == nil:
			err = s.reopen(path, after)
		}
		if err != nil {
			return nil, fmt.Errorf("opening the history: %w", err)
		}
	}
	return s, nil
}

func (s *Store) adopt(path string) error {
	switch found, err := readSpan(path); {
	case err != nil || path != found.path(s.dir):
		s.setAside(path, cmp.Or(err, errDamaged))
	case found.After < s.reached: // a crash left it beside its thinned copy
		return os.Remove(path)
	default:
		s.sealOpen()
		s.sealed, s.reached = append(s.sealed, found), found.Through
	}
	return nil
}

func (s *Store) reopen(path string, after id.Version) (err error) {
	if after < s.reached {
		return os.Remove(path)
	}
	s.sealOpen()
	if s.open, err = openWriter(path, after); err == nil {
		if s.reached = s.open.Through; s.open.Old {
			s.sealOpen()
		}
	}
	return err
}

// setAside takes a file out of use, so that its versions are fetched again.
func (s *Store) setAside(path string, cause error) {
	s.log.Error("a file of the history is damaged; it will be fetched again if another controller has it", "file", path, "error", cause)
	_ = os.Rename(path, path+".damaged")
}

// Add takes the records of all commands since the last call, up to a version. It does no I/O.
func (s *Store) Add(through id.Version, records []state.Record) {
	s.queue.Lock()
	s.queued, s.applied = append(s.queued, records...), through
	full := len(s.queued) > maxQueued
	s.queue.Unlock()
	if full {
		s.Flush()
	}
}

// Loaded says that the state has gone to a version by a snapshot. oldTrail is that of state.TakeOldTrail.
func (s *Store) Loaded(version id.Version, oldTrail []state.Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flush()
	if version > s.reached {
		s.sealOpen()
		if s.reached == 0 && len(oldTrail) > 0 {
			s.write(oldTrail, version)
			s.sealOpen()
		}
		s.reached = version
	}
	s.Add(version, nil)
}

// Flush writes what has been added, but does not wait for the disk.
func (s *Store) Flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flush()
}

func (s *Store) flush() {
	s.queue.Lock()
	records, through := s.queued, s.applied
	s.queued = s.spare
	s.queue.Unlock()
	if through > s.reached { // a restart applies the log's end again
		fresh, _ := slices.BinarySearchFunc(records, s.reached+1, func(r state.Record, v id.Version) int { return cmp.Compare(r.Version, v) })
		s.write(records[fresh:], through)
	}
	clear(records)
	if s.spare = records[:0]; cap(records) > maxQueued/4 {
		s.spare = nil
	}
	if s.open != nil && s.open.size() >= s.fullSegment() {
		s.sealOpen()
	}
}

// write leaves a gap if the disk fails. That must not stop a controller, and the others can fill it.
func (s *Store) write(records []state.Record, through id.Version) {
	var err error
	if s.open == nil {
		if s.open, err = openWriter(filepath.Join(s.dir, fmt.Sprintf(openName, s.reached)), s.reached); err == nil {
			err = fsync.Dir(s.dir)
		}
	}
	if err == nil {
		err = s.open.append(records, through)
	}
	if s.reached = through; err != nil {
		s.log.Error("cannot write the history", "error", err)
		s.sealOpen()
	}
}

func (s *Store) sealOpen() {
	w := s.open
	if s.open = nil; w == nil {
		return
	}
	if w.Through == w.After {
		_, _ = w.file.Close(), os.Remove(w.file.Name())
	} else if err := w.seal(s.dir); err != nil {
		s.log.Error("cannot seal a file of the history", "error", err)
		_ = w.file.Close()
	} else {
		s.sealed = append(slices.Clip(s.sealed), w.span)
	}
}

// Sync makes all that has been added durable. It must come before the log gives up those commands.
func (s *Store) Sync() {
	s.mu.Lock()
	s.flush()
	w := s.open
	s.mu.Unlock()
	if w != nil {
		if err := w.file.Sync(); err != nil && !errors.Is(err, os.ErrClosed) { // sealing syncs
			s.log.Error("cannot write the history", "error", err)
		}
	}
}

// Close writes what is left.
func (s *Store) Close() {
	s.Sync()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open != nil {
		_ = s.open.file.Close()
		s.open = nil
	}
}

func (s *Store) insert(segment span) {
	i, _ := slices.BinarySearchFunc(s.sealed, segment.After, func(other span, v id.Version) int { return cmp.Compare(other.After, v) })
	s.sealed = slices.Insert(slices.Clone(s.sealed), i, segment)
}

func (s *Store) forget(segment *span) {
	s.sealed = slices.DeleteFunc(slices.Clone(s.sealed), segment.same)
}

// spans describes all segments, the open one last.
func (s *Store) spans() []span {
	if s.open == nil {
		return s.sealed
	}
	return append(slices.Clip(s.sealed), s.open.span)
}

// Gap is a range of versions whose records are missing, from some time between Since and Until. A zero time is unknown.
type Gap struct {
	After, Through id.Version
	Since, Until   state.Time
	// Old says that they are from a release before 0.3.0: some may be there, but with no details.
	Old bool
	// thinned says that only a tenant that was short of room lacks them.
	thinned bool
}

// Status returns, in order, the gaps that concern all tenants, and the size on disk.
func (s *Store) Status() (gaps []Gap, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return gapsIn(s.spans(), s.reached), s.bytes()
}

func gapsIn(spans []span, reached id.Version) (gaps []Gap) {
	var last span
	dated := 0
	for _, next := range append(slices.Clip(spans), span{After: reached, Through: reached}) {
		if next.After > last.Through {
			gaps = append(gaps, Gap{After: last.Through, Through: next.After, Since: last.Latest})
		}
		for ; next.Earliest != 0 && dated < len(gaps); dated++ {
			gaps[dated].Until = next.Earliest
		}
		if next.Old {
			gaps = append(gaps, Gap{After: next.After, Through: next.Through, Until: next.Latest, Old: true})
			dated = len(gaps)
		}
		last.Through, last.Latest = next.Through, cmp.Or(next.Latest, last.Latest)
	}
	return gaps
}
