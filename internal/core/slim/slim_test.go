package slim

import (
	"reflect"
	"testing"
)

func TestADrainedQueueIsCopiedAFewTimesAndKeepsItsRest(t *testing.T) {
	const long = 100_000
	m, s, peak, copies := map[int]int{}, make([]int, long), 0, 0
	for i := range long {
		m[i], s[i] = i, i
	}
	for i := long - 1; i > 7; i-- {
		delete(m, i)
		was := reflect.ValueOf(m).Pointer()
		if m, s = Map(m, &peak), Slice(s[:i]); reflect.ValueOf(m).Pointer() != was {
			copies++
		}
	}
	if copies != 4 || len(m) != 8 || m[7] != 7 || len(s) != 8 || s[7] != 7 || cap(s) >= small {
		t.Errorf("after %d copies there are %v, and %v in an array of %d", copies, m, s, cap(s))
	}
}
