package pulls

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// flight is the cold turns that have been sent, and that their hosts have yet to answer. It is bounded, so a fleet
// that boots is served no faster than it takes its answers in. Nothing then piles up ahead of the updates and leases
// of hosts that share a link or a processor with it, and each answer is still fresh when its host has it whole.
type flight []flown

type flown struct {
	*transfer
	bytes int
}

const (
	// coldWindow is the most bytes in flight. It is several of the pace's windows, since hosts also take time to decode.
	coldWindow = 4 * window
	// leastFlown stands for what any answer costs a host that boots.
	leastFlown = coldWindow / 128
	// growingTurns is how many a host takes to reach its largest window.
	growingTurns = 2
)

// add counts a turn of so many bytes. The first ones are small, so they count for what is about to follow them.
// So does any that a neighbour's copies may follow.
func (f *flight) add(t *transfer, sent int) {
	if t.turn.number <= growingTurns || len(t.copies) > 0 {
		sent = min(t.answer.size(), wire.MaxWindow*wire.PartSize)
	}
	*f = append(*f, flown{t, max(sent, leastFlown)})
}

// full first forgets the turns that were answered, and those whose hosts have fallen silent.
func (f *flight) full(now time.Time) bool {
	*f = slices.DeleteFunc(*f, func(t flown) bool { return t.closed || t.queued || now.Sub(t.sentAt) > timing.Renew })
	bytes := 0
	for _, t := range *f {
		bytes += t.bytes
	}
	return bytes >= coldWindow
}
