package transfer

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A lane that was answered before its offer had counted it could be overtaken by the next, and the link would break off.
func TestNoLaneIsAnsweredBeforeItsOfferHasTakenIt(t *testing.T) {
	const original, staged = 1, 3
	from, to := newHost(t), newHost(t)
	source := orderCopy(from, original, to, staged, false)
	from.Assign([]vm.DiskSpec{{ID: original, Reader: to.key, Departure: vm.Departure{Offer: staged}}})
	idle := &offer{make(chan arrivedLane), make(chan struct{})}
	defer close(idle.ended)
	from.mu.Lock()
	from.offers[staged] = idle
	from.mu.Unlock()
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if have, err := to.connect(ctx, source, staged); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the target got %d lanes, and %v", len(have), err)
	}
}
