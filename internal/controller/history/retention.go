package history

import (
	"bufio"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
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

// Prune deletes what is past the retention. Short of room, it takes the oldest records of a tenant
// that has over half of all, or else the oldest of all. One call runs at a time.
func (s *Store) Prune(now time.Time) {
	for {
		crowded, found := s.deleteOldest(now)
		if !found {
			return
		}
		if err := s.thin(&crowded); err != nil {
			s.mu.Lock()
			s.log.Error("cannot thin a file of the history, so all of it goes", "file", crowded.path(s.dir), "error", err)
			s.remove(&crowded)
			s.mu.Unlock()
		}
	}
}

// deleteOldest goes on until all fits, or else returns a segment to thin.
func (s *Store) deleteOldest(now time.Time) (crowded span, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open != nil && s.open.records > 0 && now.Sub(s.open.Earliest.Time()) > min(segmentTime, s.keep.Period) {
		s.sealOpen()
	}
	for len(s.sealed) > 0 {
		// A segment with no record has no time, and goes with the next that has.
		dated := slices.IndexFunc(s.sealed, func(segment span) bool { return segment.Latest != 0 })
		if dated < 0 || now.Sub(s.sealed[dated].Latest.Time()) <= s.keep.Period {
			if s.room() >= 0 {
				break
			}
			if hog := s.hog(); hog != id.Fleet {
				return s.sealed[slices.IndexFunc(s.sealed, func(segment span) bool { return segment.Heaviest == hog })], true
			}
		}
		s.remove(&s.sealed[0])
	}
	return span{}, false
}

// hog returns the tenant that has over half of the history, or id.Fleet.
func (s *Store) hog() id.Tenant {
	held, half := map[id.Tenant]int64{}, s.bytes()/2
	for _, segment := range s.sealed {
		if held[segment.Heaviest] += segment.HeaviestBytes; held[segment.Heaviest] > half {
			return segment.Heaviest
		}
	}
	return id.Fleet
}

// thin replaces a segment with one that lacks its heaviest tenant.
func (s *Store) thin(crowded *span) error {
	file, err := os.Open(crowded.path(s.dir))
	if err != nil {
		return err
	}
	defer file.Close()
	want := *crowded
	want.Without = crowded.Heaviest
	thinned, err := s.copySegment("thinned.part", bufio.NewReader(file), &want)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.remove(crowded)
	s.insert(thinned)
	return nil
}

func (s *Store) remove(segment *span) {
	if err := os.Remove(segment.path(s.dir)); err != nil {
		s.log.Error("cannot prune the history", "error", err)
	}
	s.forget(segment)
}

// room is how many more bytes may be kept.
func (s *Store) room() int64 {
	used, most := s.bytes(), s.keep.Bytes
	var disk syscall.Statfs_t
	if syscall.Statfs(s.dir, &disk) == nil {
		most = min(most, max(used+int64(disk.Bavail)*int64(disk.Bsize)-spareBytes, leastBytes)) //nolint:unconvert // its type varies
	}
	return most - used
}

// bytes counts a thinned segment as no less than a part of a full one, so that their number is bounded too.
func (s *Store) bytes() (n int64) {
	for _, segment := range s.spans() {
		if segment.Without != 0 {
			n += max(segment.size(), s.fullSegment()/32)
		} else {
			n += segment.size()
		}
	}
	return n
}
