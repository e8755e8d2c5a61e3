package agent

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
	// limit is zero until a long update has been timed.
	limit int
	// timed is the size of the last update, which began at began, until the next Tick has timed it.
	timed int
	began time.Time
}

const (
	shortestStride, longestStride = wire.MaxUpdate, 32 * wire.MaxUpdate
	// strideTime is about how long a stride should take.
	strideTime = timing.MaxRetry
)

func (c *Core) strideBytes() int {
	longest := cmp.Or(c.LongestStride, longestStride)
	return min(cmp.Or(c.stride.limit, longest), longest)
}

// begin is called as the filter is given some edits. A few would show only the fixed cost of an update.
func (s *stride) begin(now time.Time, edits []policy.Edit) {
	size := 0
	for i := range edits {
		size += len(edits[i].Ops)
	}
	if size >= shortestStride/8 {
		s.timed, s.began = size, now
	}
}

// endStride sets the next stride by the time that the last one took.
func (c *Core) endStride(now time.Time) {
	s := &c.stride
	if s.timed == 0 {
		return
	}
	took := max(now.Sub(s.began), 1)
	s.limit, s.timed = max(int(time.Duration(s.timed)*strideTime/took), shortestStride), 0
	if took > strideTime && len(c.behind) > 0 { // the host must hear whether it is overdue before it falls silent again
		c.holder.Hurry()
		c.pulls.due = now.Add(timing.Retry)
	}
}
