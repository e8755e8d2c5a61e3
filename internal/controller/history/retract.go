package history

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// Retract takes back the records after a version, which may be false, so that the next start writes or copies them again.
// It keeps those of earlier runs: if a replay has gone astray, they are the only true ones.
func (s *Store) Retract(after id.Version) {
	s.rewriting.Lock()
	defer s.rewriting.Unlock()
	after = max(after, s.inherited)
	if last, found := s.dropAfter(after); found {
		kept := last
		kept.clip(0, after)
		if _, err := s.rewrite([]span{last}, &kept); err != nil {
			s.mu.Lock()
			s.setAside(last.path(s.dir), err)
			s.forget(&last)
			s.unlock()
		}
	}
	_ = fsync.Dir(s.dir) // There is nothing more to try.
}

// dropAfter removes the segments that begin after a version, and returns the one that reaches across it.
func (s *Store) dropAfter(v id.Version) (across span, found bool) {
	s.mu.Lock()
	defer s.unlock()
	_ = s.flush() // The log has what it cannot write.
	s.queue.mu.Lock()
	s.unwritten, s.queue.runs = nil, nil
	s.queue.mu.Unlock()
	if s.reached <= v {
		return span{}, false
	}
	if err := s.sealOpen(); err != nil {
		s.loseOpen(err)
	}
	s.reached = v
	for _, segment := range slices.Backward(s.sealed) {
		if segment.After < v {
			return segment, segment.Through > v
		}
		s.remove(&segment)
	}
	return span{}, false
}
