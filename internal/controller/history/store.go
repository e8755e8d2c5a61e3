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
	"sync/atomic"
	"syscall"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// Store is one replica's history. Add and Loaded are for one goroutine at a time, and take only results that count; the rest is for any.
type Store struct {
	dir  string
	keep Retention
	log  *slog.Logger

	queue             queue
	feed              feed
	flushing, stopped atomic.Bool
	// summary is for those who must not wait for mu.
	summary atomic.Pointer[summary]
	// sought has the gaps of which the others were last found to have nothing.
	sought atomic.Pointer[[]Gap]
	// tried has those that a round of the others last left as they were, even if some did not answer.
	tried atomic.Pointer[[]Gap]
	// spare is the room that was last found, and needed the size of the last copy that did not fit in it.
	spare, needed atomic.Int64
	thinnings     atomic.Int64

	// rewriting is held to replace or remove a sealed file. It comes before mu.
	rewriting sync.Mutex
	ages      ages
	accounts  accounts
	// flood is the sweep of a tenant that has over half.
	sweep, flood sweep
	scrubber     scrubber

	// mu is held while the open segment is written, and so for as long as the disk hangs.
	mu     sync.Mutex
	sealed []span // in order, and replaced whole
	open   *writer
	// reached is the version up to which records have been written, or given up.
	reached id.Version
	// unwritten is what has left the queue, and waits for another try at failed plus flushEvery.
	unwritten []run
	failed    time.Time
	closed    bool
	// pruned is the version up to which the retention has deleted.
	pruned id.Version
}

type summary struct {
	gaps    []Gap
	thinned []span
	bytes   int64
	pruned  id.Version
	reached id.Version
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
	defer s.room() // to note it
	s.mu.Lock()
	defer s.unlock()
	for _, file := range files { // in the order of their first versions
		path := filepath.Join(dir, file.Name())
		switch after, isOpen := openAfter(file.Name()); {
		case filepath.Ext(path) == ".part":
			err = os.Remove(path)
		case filepath.Ext(path) == ".history":
			err = s.adopt(path)
		case isOpen:
			err = s.reopen(path, after)
		}
		if err != nil {
			return nil, fmt.Errorf("opening the history: %w", err)
		}
	}
	s.ages.load(dir)
	return s, nil
}

func openAfter(name string) (after id.Version, isOpen bool) {
	_, err := fmt.Sscanf(name, openName, &after)
	return after, err == nil && filepath.Ext(name) == ".open"
}

func (s *Store) adopt(path string) error {
	found, err := readSpan(path)
	if damaged(err) {
		found, err = sealAgain(path)
	}
	if err != nil {
		s.setAside(path, err)
		return nil
	}
	// A crash may leave a thinned segment beside those that it was made from.
	if found.Through <= s.reached {
		return os.Remove(path)
	}
	s.closeOpen()
	if n := len(s.sealed); n > 0 && s.sealed[n-1].After == found.After {
		s.remove(&s.sealed[n-1])
	} else if found.After < s.reached {
		return os.Remove(path)
	}
	s.sealed, s.reached = append(s.sealed, found), found.Through
	return nil
}

func (s *Store) reopen(path string, after id.Version) error {
	if after < s.reached {
		return os.Remove(path)
	}
	s.closeOpen()
	file, err := s.create(filepath.Base(path))
	if err != nil {
		return err
	}
	if s.open, err = openWriter(file, after, s.log); err == nil {
		s.reached = s.open.Through
		if s.open.Old {
			s.closeOpen()
		}
	} else if damaged(err) {
		s.setAside(path, err)
		return nil
	}
	return err
}

// unlock publishes what was done under mu.
func (s *Store) unlock() {
	var thinned []span
	for i := range s.sealed {
		if !s.sealed[i].lacks.empty() {
			thinned = append(thinned, s.sealed[i])
		}
	}
	s.summary.Store(&summary{gapsIn(s.spans(), s.reached), thinned, s.bytes(), s.pruned, s.reached})
	s.mu.Unlock()
}

// sealOpen fails only on a full disk, and then leaves the segment open. Other trouble with its file leaves a gap.
func (s *Store) sealOpen() error {
	w := s.open
	if w == nil {
		return nil
	}
	if w.Through == w.After && w.spared > 0 {
		_ = os.Rename(w.file.Name(), w.file.Name()+".damaged") // else the next write finds it again
	} else if w.Through == w.After {
		_ = os.Remove(w.file.Name())
	} else if sealed, err := w.seal(s.dir); diskFull(err) {
		return err
	} else if err != nil {
		s.log.Error("cannot seal a file of the history", "error", err)
	} else {
		s.sealed = append(slices.Clip(s.sealed), sealed)
		_ = fsync.Dir(s.dir) // it opens under either name
	}
	s.open, _ = nil, w.file.Close()
	return nil
}

// closeOpen is sealOpen for a segment that must end here. On a full disk it is a gap until the next start.
func (s *Store) closeOpen() {
	if err := s.sealOpen(); err != nil {
		s.log.Error("cannot seal a file of the history", "error", err)
		s.open, _ = nil, s.open.file.Close()
	}
}

func diskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// Close writes what is left.
func (s *Store) Close() error {
	s.mu.Lock()
	defer s.unlock()
	s.closed = true
	err := s.flush()
	if s.open != nil {
		s.open, err = nil, errors.Join(err, s.open.sync(), s.open.file.Close())
	}
	return err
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
	Since, Until   model.Time
	// Old says that they are from a release before 0.3.0: some may be there, but with no details.
	Old bool
	// thinned says that only a tenant that was short of room lacks them.
	thinned bool
	// thinnings tells a thinned gap from one of the same versions that has since been thinned further.
	thinnings int64
}

// Thinned reports whether only some tenants lack the versions.
func (g Gap) Thinned() bool { return g.thinned }

// Undone reports whether the versions are only those that a restore took back or skipped. Nothing is then missing.
func (g Gap) Undone(l *rollout.Ledger) bool { return l.UndoneAll(g.After+1, g.Through) }

// Status returns, in order, the gaps that concern all tenants, and the size on disk.
func (s *Store) Status() (gaps []Gap, bytes int64) {
	now := s.summary.Load()
	return slices.Clone(now.gaps), now.bytes
}

func gapsIn(spans []span, reached id.Version) (gaps []Gap) {
	var last span
	dated := 0
	for _, next := range append(slices.Clip(spans), span{head: head{After: reached, Through: reached}}) {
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
