package history

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Retention says what is kept. Zero fields take the defaults.
type Retention struct {
	Period time.Duration
	Bytes  int64
}

// The default retention.
const (
	DefaultPeriod = 90 * 24 * time.Hour
	DefaultBytes  = 16 << 30
)

const (
	// A segment is sealed at this size, or a sixteenth of the retention's, or once it spans a day.
	segmentBytes = 16 << 20
	segmentTime  = 24 * time.Hour
	// History shrinks, down to leastBytes, to leave spareBytes of its disk to the log.
	leastBytes, spareBytes = 256 << 20, 2 << 30
)

func (s *Store) fullSegment() int64 { return min(segmentBytes, s.keep.Bytes/16) }

// Write flushes and prunes until ctx ends. The first clock is the cluster's, and the second this machine's.
func (s *Store) Write(ctx context.Context, now, steady func() time.Time) {
	context.AfterFunc(ctx, func() { s.stopped.Store(true) })
	for last := steady(); pause.For(ctx, flushEvery) == nil; {
		s.flushSoon()
		s.checkFiles()
		ran := steady().Sub(last)
		last = last.Add(ran)
		s.Prune(now(), ran)
		s.migrate(ctx)
	}
}

// Prune deletes what is past the retention's period, and thins the rest until it fits. ran is the time since
// the last call, by a clock that never steps. One call runs at a time.
func (s *Store) Prune(now time.Time, ran time.Duration) {
	s.rewriting.Lock()
	s.expire(now, ran)
	s.rewriting.Unlock()
	for s.room() < 0 && !s.stopped.Load() && s.makeRoom() {
		s.flushSoon() // this may take long
	}
}

// expire deletes only what is old both by its dates and by how long this replica has run with it.
func (s *Store) expire(now time.Time, ran time.Duration) {
	s.mu.Lock()
	defer s.unlock()
	if err := s.ages.advance(s.dir, ran, s.reached, s.keep.Period); err != nil {
		s.log.Error("cannot note the history's age", "error", err)
	}
	if s.open != nil && s.open.records > 0 && s.open.After < s.ages.olderThan(min(segmentTime, s.keep.Period)) {
		_ = s.sealOpen() // else next time
	}
	for ripe := s.ages.olderThan(s.keep.Period); ; s.removeOldest() {
		// A segment with no record has no time, and goes with the next that has.
		dated := slices.IndexFunc(s.sealed, func(segment span) bool { return segment.Latest != 0 })
		if dated < 0 || s.sealed[dated].Through > ripe || now.Sub(s.sealed[dated].Latest.Reading()) <= s.keep.Period {
			return
		}
	}
}

// makeRoom thins one segment, and reports whether it got any further.
func (s *Store) makeRoom() bool {
	s.rewriting.Lock()
	defer s.rewriting.Unlock()
	sealed := s.sealedNow()
	i, losers, err := s.crowded(sealed)
	if losers != nil {
		err = s.thin(sealed[:i+1], losers)
	}
	if err != nil {
		s.log.Error("cannot thin a file of the history", "error", err)
		s.sweep, s.flood = sweep{}, sweep{} // or the next try would pass over these tenants' oldest records
		return false
	}
	if losers != nil {
		return true
	}
	if len(sealed) > 0 { // no tenant has anything to give up
		s.mu.Lock()
		defer s.unlock()
		s.removeOldest()
	}
	return len(sealed) > 0
}

// thin replaces the last of some segments with one that lacks the losers. It joins that to a small
// thinned one before it, so that the files do not grow in number.
func (s *Store) thin(sealed []span, losers []id.Tenant) error {
	last := sealed[len(sealed)-1]
	var lost []lack
	for _, t := range losers {
		lost = append(lost, lack{t, last.Through, last.Latest})
	}
	alone := last
	alone.lacks = furthest(lost, last.lacks.all())
	sources, want := []span{last}, alone
	if n := len(sealed); n > 1 {
		if before := sealed[n-2]; before.Through == want.After && before.Old == want.Old && !before.lacks.empty() && before.size() < s.fullSegment()/4 {
			sources, want.lacks = sealed[n-2:], furthest(want.lacks.all(), before.lacks.all())
			want.After, want.Frames = before.After, before.Frames+want.Frames
			want.Earliest, want.Latest = min(cmp.Or(before.Earliest, want.Earliest), want.Earliest), max(before.Latest, want.Latest)
		}
	}
	for i := range sources {
		s.discount(&sources[i])
	}
	_, err := s.rewrite(sources, &want)
	if diskFull(err) {
		s.spendReserve()
		_, err = s.rewrite([]span{last}, &alone)
	}
	s.thinnings.Add(1)
	return err
}

// furthest has one lack for each tenant.
func furthest(newer, older []lack) lackList {
	lacks := slices.Concat(newer, older)
	slices.SortStableFunc(lacks, func(a, b lack) int { return cmp.Compare(a.Tenant, b.Tenant) })
	return listLacks(slices.CompactFunc(lacks, func(a, b lack) bool { return a.Tenant == b.Tenant }))
}

func (s *Store) removeOldest() {
	s.pruned = max(s.pruned, s.sealed[0].Through)
	s.discount(&s.sealed[0])
	s.remove(&s.sealed[0])
}

func (s *Store) remove(segment *span) {
	if err := os.Remove(segment.path(s.dir)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.log.Error("cannot prune the history", "error", err)
	}
	s.forget(segment)
}

// room is how many more bytes may be kept. It notes that in spare.
func (s *Store) room() int64 {
	used, most := s.summary.Load().bytes, s.keep.Bytes
	if free, err := s.freeBytes(); err == nil {
		most = min(most, max(used+free-spareBytes, leastBytes))
	}
	s.spare.Store(most - used)
	return most - used
}

func (s *Store) bytes() (n int64) {
	for _, segment := range s.spans() {
		n += segment.size()
	}
	return n
}
