package store

import (
	"slices"
	"strconv"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/cow"
)

func TestAPageThatFewObjectsMatchEndsEarlyAndMissesNone(t *testing.T) {
	var index cow.Sorted[int, struct{}]
	gen, want := cow.Next(), []int{7, mostPassedOver + 1, mostPassedOver + 2, 3*mostPassedOver + 50}
	for key := range 4 * mostPassedOver {
		index.Set(gen, 1+key, struct{}{})
	}
	var found []int
	for after := 0; ; {
		looks := 0
		p := page(&index, after, 100, strconv.Itoa, func(key int, _ struct{}) (int, bool) {
			looks++
			return key, slices.Contains(want, key)
		})
		equal(t, "the page's looks are bounded", looks <= mostPassedOver+100, true)
		found = append(found, p.Items...)
		if p.Next == "" {
			break
		}
		after = must(strconv.Atoi(p.Next))
	}
	equal(t, "all are found", slices.Equal(found, want), true)
}
