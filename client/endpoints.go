package client

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// suspectAfter is how long a call takes before the client compares the controllers. It may only be
	// waiting for hosts, so the call itself is no evidence.
	suspectAfter = 100 * time.Millisecond
	// leftBehind is how long a controller may say nothing after another was found ready, before it loses its calls.
	leftBehind = 3 * suspectAfter
	// spread is how many times as long as the quickest a controller may take when all are busy.
	spread = 8
	// recheckEvery is the gap between comparisons while a controller is left out.
	recheckEvery = 2 * time.Second
)

// standing orders endpoints, best first.
type standing = int32

const (
	working standing = iota
	slow
	failed
)

type endpoint struct {
	base       string
	standing   atomic.Int32
	answeredAt atomic.Int64 // as a time.Duration since the pool began
	// answers counts those to calls, since the last comparison began.
	answers atomic.Int64
	// lagMs is what its last answer said in LagHeader.
	lagMs atomic.Int64
	// sounding says that it is being asked for a sign of life.
	sounding atomic.Bool
	// lateBefore says that it was late in the last comparison. Once is no reason to leave it out.
	lateBefore bool
	// calls ends when the endpoint is found silent, and is then replaced.
	calls atomic.Pointer[cancellable]
}

type cancellable struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func (e *endpoint) dropCalls() {
	ctx, cancel := context.WithCancel(context.Background())
	if old := e.calls.Swap(&cancellable{ctx, cancel}); old != nil {
		old.cancel()
	}
}

// pick takes the best endpoints in turn, from the first, but none of those that last failed the call, until all have.
func (c *Client) pick(failures []*endpoint) *endpoint {
	avoided := failures[max(0, len(failures)-len(c.endpoints)+1):]
	best, choices := failed, make([]*endpoint, 0, 8)
	for _, e := range c.endpoints {
		s := e.standing.Load()
		if s != working {
			c.compareEvery(recheckEvery)
		}
		switch {
		case slices.Contains(avoided, e):
		case s < best:
			best, choices = s, append(choices[:0], e)
		case s == best:
			choices = append(choices, e)
		}
	}
	choices = c.withoutLaggards(choices)
	return choices[(c.turn.Add(1)-1)%uint64(len(choices))]
}

// maxScouts is how many calls go on trying while every endpoint fails. If all did, an outage's backlog would fill the processors.
const maxScouts = 8

func (c *Client) anyWorks() bool {
	return slices.ContainsFunc(c.endpoints, func(e *endpoint) bool { return e.standing.Load() != failed })
}

// scout waits until an endpoint is not known to fail, or the call may try one that is, or the time is up.
// If it returns true, the caller must take from c.scouts once it has an answer or gives up.
func (c *Client) scout(ctx context.Context, giveUp time.Time) bool {
	c.parked.Add(1)
	defer c.parked.Add(-1)
	ctx, cancel := context.WithDeadline(ctx, giveUp)
	defer cancel()
	select {
	case c.scouts <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	if c.anyWorks() {
		c.awaitOthers()
		<-c.scouts // which lets the next call find that out
		return false
	}
	return true
}

// suspect follows a call's wait for an endpoint. If that was answering many calls and has stopped, earlier comparisons are no reason to put the next off.
func (c *Client) suspect(e *endpoint) {
	if e.answers.Load() >= spread && time.Since(c.began)-time.Duration(e.answeredAt.Load()) >= suspectAfter && !c.overloaded() {
		c.compareGap.Store(0)
	}
	c.compareEvery(suspectAfter)
}

// sound asks for a sign of life in the background, unless the endpoint has given one within a time.
func (c *Client) sound(e *endpoint, within time.Duration) {
	if time.Since(c.began)-time.Duration(e.answeredAt.Load()) < within || !e.sounding.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer e.sounding.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), within)
		defer cancel()
		c.ready(ctx, e)
	}()
}

// compareEvery starts a comparison in the background, unless one is under way or ended too lately. Comparisons that
// find nothing, or that find all busy, grow rarer: behind a dead host or in an overload they would outnumber the calls.
func (c *Client) compareEvery(least time.Duration) {
	since, gap := time.Since(c.began)-time.Duration(c.comparedAt.Load()), time.Duration(c.compareGap.Load())
	if len(c.endpoints) == 1 || since < max(least, gap) || !c.comparing.CompareAndSwap(false, true) {
		return
	}
	go func() {
		quickest, alike := c.compare()
		if !alike || since > recheckEvery {
			gap = 0
		}
		c.compareGap.Store(int64(min(max(2*gap, spread*quickest, suspectAfter), recheckEvery/2)))
		c.comparedAt.Store(int64(time.Since(c.began)))
		c.comparing.Store(false)
	}()
}

// compare asks every controller whether it is ready, which takes it a linearizable read, and ranks them by the quickest.
// It returns that one's time, and whether all were ready and timely.
func (c *Client) compare() (quickest time.Duration, alike bool) {
	ctx, cancel := context.WithTimeout(context.Background(), c.cfg.AttemptTimeout)
	defer cancel()
	type answer struct {
		from  *endpoint
		ready bool
		took  time.Duration
	}
	began, answers, silent := time.Now(), make(chan answer, len(c.endpoints)), map[*endpoint]bool{}
	for _, e := range c.endpoints {
		silent[e] = true
		e.answers.Store(0)
		go func() { answers <- answer{e, c.ready(ctx, e), time.Since(began)} }()
	}
	var timely time.Duration
	alike = true
	for enough := (<-chan time.Time)(nil); len(silent) > 0; {
		select {
		case a := <-answers:
			delete(silent, a.from)
			if a.ready && enough == nil {
				quickest = c.usualTime(ctx, a.from, a.took)
				timely = a.took + min(2*quickest, suspectAfter) + suspectAfter/2
				// Silence during an election counts, since whoever lives answers as it ends.
				election := a.took - quickest
				enough = time.After(timely - a.took + max(leftBehind-election, suspectAfter/2, spread*quickest))
			}
			a.from.rank(a.ready, a.took > timely)
			alike = alike && a.ready && a.took <= timely
		case <-enough:
			for e := range silent {
				e.rank(true, true)
				if time.Duration(e.answeredAt.Load()) < began.Add(timely).Sub(c.began) && !c.overloaded() {
					e.standing.Store(failed)
					e.dropCalls()
				}
			}
			return quickest, false
		}
	}
	return quickest, alike
}

// usualTime is how long a ready controller takes to say so. If it took long it is asked again, since it may only have waited for an election.
func (c *Client) usualTime(ctx context.Context, e *endpoint, took time.Duration) time.Duration {
	if began := time.Now(); took > suspectAfter/2 && c.ready(ctx, e) {
		return min(took, time.Since(began))
	}
	return took
}

// overloaded reports a recent 429. A silent controller is then likelier busy than dead, and its calls would be refused elsewhere.
func (c *Client) overloaded() bool {
	return time.Since(c.began) < time.Duration(c.overloadedUntil.Load())
}

func (e *endpoint) rank(ready, late bool) {
	switch {
	case !ready:
		e.standing.Store(failed)
	case !late:
		e.standing.Store(working)
	case e.lateBefore:
		e.standing.Store(slow)
	}
	e.lateBefore = late
}

func (c *Client) ready(ctx context.Context, e *endpoint) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, e.base+"/readyz", http.NoBody)
	if err != nil {
		return false
	}
	response, err := c.http.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return false
	}
	e.answeredAt.Store(int64(time.Since(c.began)))
	e.noteLag(response.Header)
	return true
}
