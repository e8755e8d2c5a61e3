package controller

import (
	"context"
	"slices"
	"testing"
	"time"
)

func TestAPumpsRoundCutsOffASilentHost(t *testing.T) {
	began := time.Now()
	p, _ := admitHost(t, func() time.Time { return began })
	ctx, lastRound := context.WithCancel(t.Context())
	defer lastRound()
	p.Now = func() time.Time {
		lastRound()
		return began.Add(silenceTimeout + time.Millisecond)
	}
	if err := p.run(ctx); err != nil || p.hosts.count() != 0 {
		t.Errorf("%d hosts are connected, and the error is %v", p.hosts.count(), err)
	}
	if rest := p.rest(); rest > sweepEvery {
		t.Errorf("an idle pump rests for %v", rest)
	}
}

func TestABusyConnectionTakesOneTurnAtItsEarliestTime(t *testing.T) {
	var p pump
	busy, quiet, now := new(hostConn), new(hostConn), time.Now()
	p.schedule(busy, now.Add(time.Second))
	for range 2 * updatesPerRound {
		p.schedule(busy, now)
	}
	p.schedule(busy, now.Add(time.Second))
	p.schedule(quiet, now)
	if p.takeDue(now); !slices.Equal(p.ready, []*hostConn{busy, quiet}) || len(p.waiting) > 0 {
		t.Errorf("%d connections are ready, and %d still wait", len(p.ready), len(p.waiting))
	}
	if p.schedule(busy, now); len(p.waiting) != 1 {
		t.Error("a connection that has had its turn gets no other")
	}
}
