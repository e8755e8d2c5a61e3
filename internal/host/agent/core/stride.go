package core

import (
	"cmp"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// stride is how much of one tenant's changes the host applies at once. The core answers nobody while its filter works,
// so a host that is short of CPU takes short strides, and does not look dead.
type stride struct {
	// large and small are the last updates of each kind to be timed. The small one shows what an update costs whatever its size.
	large, small sample
	// last is the update that began at began, which is zero once the next Tick has timed it.
	last  sample
	began time.Time
	// endedAt is when the last large one ended.
	endedAt time.Time
}

type sample struct {
	size int // of its edits
	took time.Duration
}

const (
	shortestStride, longestStride = wire.MaxUpdate, 32 * wire.MaxUpdate
	largeSample                   = shortestStride / 8
	// strideTime is about how long a stride should take.
	strideTime = timing.MaxRetry
)

func (c *Core) strideBytes() int {
	return min(c.stride.bytes(), cmp.Or(c.LongestStride, longestStride))
}

func (s *stride) bytes() int {
	forEdits := s.large.took - s.small.took
	if forEdits <= 0 {
		return longestStride
	}
	return min(max(int(time.Duration(s.large.size)*strideTime/forEdits), shortestStride), longestStride)
}

// begin is called as the filter is given some edits. A host that is quick enough times only its large updates.
func (s *stride) begin(now time.Time, edits []policy.Edit) {
	size := 0
	for i := range edits {
		size += len(edits[i].Ops)
	}
	if size >= largeSample || s.large.took > timing.Step {
		s.last, s.began = sample{size: size}, now
	}
}

// rested reports whether the host has had time to answer since its last stride. Several updates may be waiting, and it must not be silent for a stride of each.
func (s *stride) rested(now time.Time) bool {
	return s.began.IsZero() && now.Sub(s.endedAt) >= max(timing.Retry, s.large.took)
}

// endStride times the last update.
func (c *Core) endStride(now time.Time) {
	s := &c.stride
	if s.began.IsZero() {
		return
	}
	s.last.took, s.began = now.Sub(s.began), time.Time{}
	if s.last.size < largeSample {
		s.small = s.last
		return
	}
	s.large, s.endedAt = s.last, now
	if s.large.took > strideTime && len(c.behind) > 0 { // the host must hear whether it is overdue before it falls silent again
		c.holder.Hurry()
		c.pulls.due = now.Add(timing.Retry)
	}
}
