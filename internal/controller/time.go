package controller

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/clock"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	clockEvery = 200 * time.Millisecond
	// clockMark begins a message that holds a wall clock's reading. No CBOR does, so it is none of the replicas'.
	clockMark = 0xff
	// expiredAtOnce bounds one command.
	expiredAtOnce = 1000
	// saveDeadlinesEvery is the most that a power cut takes from the time that a block has served.
	saveDeadlinesEvery = time.Minute
)

// Time is the time of day that the controllers agree on.
func (c *controller) Time() time.Time { return c.agreed.Now(c.Wall(), c.Now(), c.votes.Load()) }

// Present is Time for the API.
func (c *controller) Present() state.Present { return state.Present{Time: state.TimeOf(c.Time())} }

func (c *controller) timePassed() (time.Time, bool) { return c.agreed.Passed(c.Wall(), c.Now()) }

func (c *controller) timeForHosts() (time.Time, bool) {
	return c.agreed.ForHosts(c.Wall(), c.Now(), c.votes.Load())
}

// nameSteadyClock gives the same name until the machine reboots, so a restart takes nothing from a rest.
func (c *controller) nameSteadyClock() (state.SteadyClock, error) {
	boot, err := boottime.Boot()
	return state.SteadyClock(fingerprint.Of(&boot).Then(fingerprint.Sum(c.Node.ID))), err
}

// clockLoop has each voter tell the others its wall clock.
func (c *controller) clockLoop(ctx context.Context) {
	for err := ctx.Err(); err == nil; err = pause.For(ctx, clockEvery) {
		var voters []uint64
		for _, m := range c.log.Status().Members {
			if m.Voter {
				voters = append(voters, uint64(m.ID))
			}
		}
		c.agreed.Keep(voters)
		c.votes.Store(slices.Contains(voters, uint64(c.Node.ID)))
		if c.votes.Load() {
			c.broadcast(binary.BigEndian.AppendUint64([]byte{clockMark}, uint64(state.TimeOf(c.Wall()))))
		}
	}
}

// hearClock reports whether a message was a clock's reading.
func (c *controller) hearClock(from consensus.NodeID, payload []byte) bool {
	if len(payload) != 9 || payload[0] != clockMark {
		return false
	}
	c.agreed.Hear(uint64(from), time.UnixMilli(int64(binary.BigEndian.Uint64(payload[1:]))), c.Now())
	return true
}

// Outlived reports whether a token has ended for good, though the time of day may not say so.
func (c *controller) Outlived(t *state.Token) bool {
	return t.Expires != 0 && c.deadlines.Outlived(t, c.Time(), c.Now())
}

// SurelyExpired reports whether a token's end rests on more than half of the clocks, so that it may be deleted.
func (c *controller) SurelyExpired(t *state.Token) bool {
	passed, known := c.timePassed()
	return known && t.Expired(state.TimeOf(passed.Add(clock.Spread))) || c.Outlived(t)
}

func (c *controller) resumeDeadlines() *clock.Deadlines {
	deadlines, err := c.Node.ResumeDeadlines(c.Now())
	if err != nil {
		c.Log.Warn("cannot read how long blocks have lasted, so one that is past its end will stay as long again", "err", err)
		return new(clock.Deadlines)
	}
	return deadlines
}

// expireLoop has the leader delete the tokens that have ended, so that no clock can bring them back.
// It also ends the rest of floating addresses after a restore.
func (c *controller) expireLoop(ctx context.Context) {
	for pause.For(ctx, clockEvery) == nil {
		var tokens []*state.Token
		var rested bool
		c.Peek(func(s *state.State) { tokens, rested = s.ExpiringTokens(), s.FloatingHasRested(state.TimeOf(c.Time())) })
		if rested && c.leadership.Load().leader == c.Node.ID {
			_, _ = c.Submit(ctx, &state.Command{ReturnFloating: &struct{}{}}) // else next time
		}
		var ended []state.TokenID
		for _, t := range tokens {
			if c.Outlived(t) {
				ended = append(ended, t.ID)
			}
		}
		if len(ended) > 0 && c.leadership.Load().leader == c.Node.ID {
			_, _ = c.Submit(ctx, &state.Command{Expired: ended[:min(len(ended), expiredAtOnce)]}) // else next time
		}
	}
}

// deadlineLoop has the leader end the rules and blocks whose time is up. The others watch too, as they may come to lead.
// No scheduler admits these commands, so it keeps them to a few thousand tenants a second.
func (c *controller) deadlineLoop(ctx context.Context) {
	const pace = state.ExpiredAtOnce * time.Second / 2500
	save := func() {
		if err := c.Node.SaveDeadlines(c.deadlines); err != nil {
			c.Log.Warn("cannot save how long blocks have lasted", "err", err)
		}
	}
	defer save()
	var saved time.Time
	for wait := time.Duration(0); pause.For(ctx, wait) == nil; {
		var due *state.Expire
		passed, known := c.timePassed()
		c.Peek(func(s *state.State) { due = c.deadlines.Due(s, c.Time(), c.Now()) })
		c.deadlines.HearHosts(c.replica.HostClocks(), c.Now())
		if known && c.votes.Load() { // With no vote, it could take its own clock for a lone voter's.
			c.deadlines.HearPassed(passed, c.Now())
		}
		wait = clockEvery
		if due != nil && c.leadership.Load().leader == c.Node.ID {
			_, _ = c.Submit(ctx, &state.Command{Expire: due}) // else next time
			wait = pace
		}
		if c.deadlines.Unsaved() || c.Now().Sub(saved) >= saveDeadlinesEvery {
			save()
			saved = c.Now()
		}
	}
}

// tickRests has the leader log its clocks now and then, while an address rests and nothing else is logged.
func (c *controller) tickRests(ctx context.Context) {
	for pause.For(ctx, time.Second) == nil {
		var needed bool
		if c.leadership.Load().leader == c.Node.ID {
			c.Peek(func(s *state.State) { needed = s.NeedsRestTick(state.TimeOf(c.Time())) })
		}
		if needed {
			_, _ = c.Submit(ctx, &state.Command{RestTick: &struct{}{}}) // else next time
		}
	}
}

// ageKeys has the leader log the ticks by which undated idempotency keys age. The others watch too, as they may come to lead.
func (c *controller) ageKeys(ctx context.Context) {
	var last id.Version
	for seen := c.Now(); pause.For(ctx, time.Second) == nil; {
		var tick id.Version
		var needed bool
		c.Peek(func(s *state.State) { tick, needed = s.LastKeyTick() })
		if tick != last {
			last, seen = tick, c.Now()
		}
		if needed && c.Now().Sub(seen) >= state.KeyTickEvery && c.leadership.Load().leader == c.Node.ID {
			_, _ = c.Submit(ctx, &state.Command{KeyTick: &state.KeyTick{After: last}}) // else next time
		}
	}
}
