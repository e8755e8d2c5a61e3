package policy

import (
	"testing"
)

func TestAQueueThatIsNeverEmptyGivesBackTheRoomOfABurst(t *testing.T) {
	const burst, left = 10_000, 10
	var q queue[uint32]
	for n := range uint32(burst) {
		q.push(n)
	}
	q.popWhile(func(n uint32, _ *uint32) bool { return n < burst-left })
	if last := q.at(burst - 1); cap(q.items) > keptChanges || last == nil || *last != burst-1 {
		t.Errorf("it keeps room for %d changes, and its last is %v", cap(q.items), last)
	}
}
