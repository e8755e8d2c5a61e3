package controller

import (
	"context"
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
