package core

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// timeTurn has a turn's first part come now, and each further one after a gap. It returns when the last came.
func (g *gauge) timeTurn(now time.Time, gaps ...time.Duration) time.Time {
	var t transfer
	for i, gap := range append([]time.Duration{0}, gaps...) {
		now = now.Add(gap)
		t.take(now, &wire.Parts{Size: (len(gaps) + 1) * wire.PartSize, First: i, Bytes: make([]byte, wire.PartSize)})
		g.time(&t.turn)
	}
	return now
}

func TestOneStallMarksNoLinkAsSlow(t *testing.T) {
	var g gauge
	if g.timeTurn(time.Unix(100, 0), time.Millisecond, timing.Renew, time.Millisecond); g.slow() {
		t.Error("the link is called slow")
	}
}

func TestALinkIsSlowOnlyWhilePullsFindItSo(t *testing.T) {
	c := unanswered()
	c.holder.Due = time.Unix(200, 0)
	g := &c.pulls.gauge
	first := g.timeTurn(time.Unix(100, 0), 2*slowPart, 2*slowPart)
	again := g.timeTurn(first.Add(timing.Fence), 2*slowPart, 2*slowPart)
	if c.Tick(again.Add(timing.Fence)); !g.slow() {
		t.Error("the mark has ended within a lease of a slow turn")
	}
	if c.Tick(again.Add(timing.Lease + timing.Renew)); g.slow() {
		t.Error("the mark lasts though no pull has confirmed it")
	}
}
