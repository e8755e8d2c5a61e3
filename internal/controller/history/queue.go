package history

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

const (
	flushEvery = time.Second
	// flushBytes bring a flush forward. They take a few milliseconds to write, and the records are still in the processor's cache.
	flushBytes = 1 << 20
	// maxQueued is about how many bytes wait for a disk that hangs or fails. Past that they are given up, and leave a gap.
	maxQueued = 256 << 20
	// stallTime is how long records may wait before that is reported.
	stallTime = 10 * time.Second
)

// run is all records of a range of versions.
type run struct {
	after, through id.Version
	records        []*model.Record
}

// queue stands between the log's applier and the disk. Its lock is never held over I/O.
type queue struct {
	mu      sync.Mutex
	runs    []run
	bytes   int
	applied id.Version
	// loaded is the version of the last snapshot. Until that is written, the gap before it is not known.
	loaded id.Version
	// Sync waits for settled, up to which records are durable or given up, to reach wanted.
	settled, wanted id.Version
	// waiting is since when the disk has owed some records.
	waiting time.Time
}

// weigh estimates what so many commands keep in memory, here and in the log, until their records are written.
func weigh(commands id.Version, records []*model.Record) int {
	bytes := 128*int(min(commands, maxQueued)) + 512*len(records)
	for i := range records {
		bytes += 192*len(records[i].VMs) + 64*records[i].Details()
		for _, g := range records[i].Groups {
			for _, rules := range [...][]model.NamedRule{g.Added, g.Removed, g.Described} {
				for j := range rules {
					bytes += len(rules[j].Description)
				}
			}
		}
	}
	return bytes
}

func (q *queue) newest() id.Version {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.applied
}

func (q *queue) lastLoaded() id.Version {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.loaded
}

func (q *queue) stalled() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return !q.waiting.IsZero() && time.Since(q.waiting) > stallTime
}

// Add takes the records of all commands since the last call, up to a version. They must not change afterwards. It never waits for the disk.
func (s *Store) Add(through id.Version, lists ...[]model.Record) {
	q := &s.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes > maxQueued {
		q.runs, q.bytes, q.settled = nil, 0, q.applied
	}
	if len(q.runs) == 0 {
		q.runs = append(q.runs, run{after: q.applied})
	}
	if q.waiting.IsZero() {
		q.waiting = time.Now()
	}
	last := &q.runs[len(q.runs)-1]
	before := len(last.records)
	for _, records := range lists {
		last.records = appendEach(last.records, records)
	}
	q.bytes += weigh(through-q.applied, last.records[before:])
	if through > q.applied {
		s.feed.offer(run{q.applied, through, last.records[before:]})
	}
	last.through, q.applied = through, through
	if q.bytes > flushBytes {
		s.flushSoon()
	}
}

// appendEach refers to the records where they are, since they are large and the applier would have to copy them.
func appendEach(to []*model.Record, records []model.Record) []*model.Record {
	for i := range records {
		to = append(to, &records[i])
	}
	return to
}

// Loaded says that the state has gone to a version by a snapshot. It never waits for the disk.
func (s *Store) Loaded(version id.Version) {
	q := &s.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	q.runs, q.applied, q.loaded = append(q.runs, run{after: version, through: version}), version, version
	s.feed.offer(run{after: version, through: version})
	s.flushSoon()
}

// flushSoon has one goroutine at most wait for the disk.
func (s *Store) flushSoon() {
	if s.flushing.CompareAndSwap(false, true) {
		go func() {
			defer s.flushing.Store(false)
			s.mu.Lock()
			defer s.unlock()
			if !s.closed && time.Since(s.failed) > flushEvery {
				_ = s.flush() // it is logged, and tried again
			}
		}()
	}
}

// Flush writes what has been added.
func (s *Store) Flush() {
	s.mu.Lock()
	defer s.unlock()
	_ = s.flush() // it is logged, and tried again
}

// flush keeps what it cannot write, since a controller must not stop for its history.
func (s *Store) flush() (err error) {
	defer func() {
		if err != nil {
			s.failed = time.Now()
			s.log.Error("cannot write the history", "error", err)
		}
	}()
	if err := s.writeRuns(); err != nil {
		return err
	}
	q := &s.queue
	q.mu.Lock()
	s.unwritten, q.runs, q.bytes = q.runs, nil, 0
	through, durably := q.applied, q.wanted > q.settled
	q.mu.Unlock()
	if err := s.writeRuns(); err != nil {
		return err
	}
	s.keepReserve()
	if durably && s.open != nil {
		if err := s.open.sync(); err != nil {
			return err
		}
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = (time.Time{})
	if len(q.runs) > 0 {
		q.waiting = time.Now()
	}
	if durably {
		q.settled = max(q.settled, through)
	}
	return nil
}

func (s *Store) writeRuns() error {
	for ; len(s.unwritten) > 0; s.unwritten = s.unwritten[1:] {
		r := &s.unwritten[0]
		if r.through <= s.reached { // a restart applies the log's end again
			continue
		}
		if r.after > s.reached || s.open != nil && (s.open.Old || s.open.spared > 0) {
			if err := s.sealOpen(); err != nil {
				return err
			}
			s.reached = max(s.reached, r.after)
		}
		for r.through > s.reached {
			if err := s.write(s.nextOf(r)); err != nil {
				return errors.Join(err, s.sealOpen()) // another file may do better
			}
			if s.open.size() >= s.fullSegment() {
				if err := s.sealOpen(); err != nil {
					return err
				}
			}
		}
	}
	s.unwritten = nil
	if s.open != nil && s.open.Old {
		return s.sealOpen()
	}
	return nil
}

// nextOf returns as much of a run as is to be written at once, so that a backlog makes segments of the usual size.
func (s *Store) nextOf(r *run) ([]*model.Record, id.Version) {
	fresh, _ := slices.BinarySearchFunc(r.records, s.reached+1, func(r *model.Record, v id.Version) int { return cmp.Compare(r.Version, v) })
	records, bytes := r.records[fresh:], 0
	for i := 1; i < len(records); i++ {
		bytes += weigh(0, records[i-1:i])
		if int64(bytes) > s.fullSegment() && records[i].Version > records[i-1].Version {
			return records[:i], records[i].Version - 1
		}
	}
	return records, r.through
}

func (s *Store) write(records []*model.Record, through id.Version) error {
	if s.open == nil {
		file, err := s.create(fmt.Sprintf(openName, s.reached))
		if err != nil {
			return err
		}
		if s.open, err = openWriter(file, s.reached, s.log); err != nil {
			return err
		}
		if n := len(s.sealed); n > 0 {
			s.open.reserve(int(min(s.sealed[n-1].Postings, s.fullSegment()/8)))
		}
		if err := fsync.Dir(s.dir); err != nil {
			return err
		}
	}
	if err := s.open.append(records, through); err != nil {
		return err
	}
	s.reached = through
	return nil
}

// create keeps what a file holds. It makes the folder too, which may have been deleted for room.
func (s *Store) create(name string) (*os.File, error) {
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return nil, err
	}
	return os.OpenFile(filepath.Join(s.dir, name), os.O_RDWR|os.O_CREATE, 0o600)
}

// Sync returns once all that has been added is durable, or has been given up. It must come before the log
// gives up those commands: until then a restart makes their records again.
func (s *Store) Sync() error {
	q := &s.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	through := q.applied
	for q.wanted = max(q.wanted, through); q.settled < through; q.mu.Lock() {
		if s.stopped.Load() {
			return errors.New("the controller stopped before its history was written")
		}
		q.mu.Unlock()
		s.flushSoon()
		time.Sleep(2 * time.Millisecond)
	}
	return nil
}
