package controller

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestWaitersBehindABarrierAreNotTested(t *testing.T) {
	var ws waiters
	for _, from := range []id.Version{9, 5, 0, 7, 5, 8} {
		ws.add(1, &waiter{from: from})
	}
	var tested, left []id.Version
	ws.drop(1, 7, func(w *waiter) bool {
		tested = append(tested, w.from)
		return w.from == 5
	})
	ws.remove(1, ws.byTenant[1][2])
	for _, w := range ws.byTenant[1] {
		left = append(left, w.from)
	}
	if !slices.Equal(tested, []id.Version{0, 5, 5, 7}) || !slices.Equal(left, []id.Version{0, 7, 9}) {
		t.Errorf("tested %v, and left %v", tested, left)
	}
}
