package controller

import (
	"context"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/clock"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	// clockMark begins a clockMessage. No CBOR does, so it is none of the replicas'.
	clockMark = 0xff
	// expiredAtOnce bounds one command.
	expiredAtOnce = 1000
)

// Present tells the cluster's time, and the date.
func (c *controller) Present() model.Present { return c.presentAt(c.steady()) }

func (c *controller) presentAt(steady model.SteadyReading) model.Present {
	k := c.replica.State().Clock()
	now := k.Present(steady, c.Wall)
	if now.Guessed {
		now.Time = max(now.Time, c.leastGuess.at(k.Reached, steady))
	}
	return now
}

// leastGuess counts on from the last time that the log has reached. A guess would otherwise stand still, and schedules with it,
// for as long as the wall clock is behind that time.
type leastGuess struct {
	mu      sync.Mutex
	reached model.Time
	seenMS  int64
}

func (g *leastGuess) at(reached model.Time, steady model.SteadyReading) model.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	if reached > g.reached {
		g.reached, g.seenMS = reached, steady.MS
	}
	if g.reached == 0 { // The log has yet to begin.
		return 0
	}
	return g.reached + model.Time(steady.MS-g.seenMS)
}

// reading is the cluster's time, for the packages that count in time.Time.
func (c *controller) reading() time.Time { return c.Present().Time.Reading() }

func (c *controller) steady() model.SteadyReading {
	return model.SteadyReading{Clock: c.steadyClock, MS: c.Now().UnixMilli()}
}

// nameSteadyClock gives the same name until the machine reboots, so the log's mark outlasts a restart.
func (c *controller) nameSteadyClock(node uint64) model.SteadyClock {
	return model.SteadyClock(fingerprint.Of(&c.boot).Then(fingerprint.Sum(node)))
}

// stamp times a command as the leader logs it. It may have been long on its way.
func (c *controller) stamp(command []byte) []byte {
	steady := c.steady()
	return apply.Stamp(command, c.presentAt(steady).Time, steady)
}

// clockMessage is the leader's question or, with Readings, the answer to it.
type clockMessage struct {
	Asked    model.SteadyReading `cbor:"1,keyasint"`
	Readings *clock.Readings     `cbor:"2,keyasint,omitzero"`
}

func (m clockMessage) encode() []byte {
	body, _ := cbor.Marshal(m) // It has only numbers.
	return append([]byte{clockMark}, body...)
}

func (c *controller) readings() *clock.Readings {
	return &clock.Readings{Hosts: c.replica.HostClocks(c.Now()), Steady: c.steady(), Wall: model.DateOf(c.Wall())}
}

// hearClock reports whether a message was a clockMessage.
func (c *controller) hearClock(from consensus.NodeID, payload []byte) bool {
	var m clockMessage
	switch {
	case len(payload) == 0 || payload[0] != clockMark:
		return false
	case cbor.Unmarshal(payload[1:], &m) != nil:
	case m.Readings != nil:
		if m.Asked.Clock == c.steadyClock {
			c.keeper.Hear(uint64(from), *m.Readings, time.UnixMilli(m.Asked.MS), c.Now())
		}
	case c.submissions.current.Load(): // Until then the log may not be open to carry an answer.
		c.log.Send(from, clockMessage{m.Asked, c.readings()}.encode())
	}
	return true
}

func (c *controller) leads() bool { return c.leadership.Load().leader == c.Node.ID }

// clockLoop has the leader keep the cluster's clock.
func (c *controller) clockLoop(ctx context.Context) {
	if c.awaitStart(ctx) != nil {
		return
	}
	for err := ctx.Err(); err == nil; err = pause.For(ctx, clock.Every) {
		if !c.leads() || !c.submissions.current.Load() {
			continue
		}
		cluster := clock.Cluster{Self: uint64(c.Node.ID), Members: map[uint64]bool{}, Named: c.nameSteadyClock}
		for _, m := range c.log.Status().Members {
			cluster.Members[uint64(m.ID)] = m.Voter
		}
		c.broadcast(clockMessage{Asked: c.steady()}.encode())
		asked := c.Now()
		c.keeper.Hear(cluster.Self, *c.readings(), asked, c.Now())
		if set := c.keeper.Plan(c.replica.State(), cluster, c.Now()); set != nil {
			c.setClock(ctx, set)
		}
	}
}

func (c *controller) setClock(ctx context.Context, set *apply.SetClock) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	was := c.Present()
	_, _ = c.Submit(ctx, &apply.Command{SetClock: set}) // else next time
	switch now := c.Present(); {
	case was.Guessed && !now.Guessed && set.AfterGap:
		c.Log.Info("no machine has run since the clock stopped, so it goes on by their wall clocks", "date", now.Date().String())
	case was.Calendar.Offset() != now.Calendar.Offset():
		c.Log.Warn("most voters' clocks have moved, and the date with them", "by", (now.Calendar.Offset() - was.Calendar.Offset()).String())
	}
}

// timeToEnd gives the leader a time that every controller has reached, unless the clock is stopped.
func (c *controller) timeToEnd() (_ model.Time, leads bool) {
	now := c.Present()
	return now.Time.Add(-clock.Slack), !now.Guessed && c.leads()
}

// expireLoop has the leader delete the tokens that have ended. It also ends the rest of floating addresses after a restore.
func (c *controller) expireLoop(ctx context.Context) {
	for pause.For(ctx, clock.Every) == nil {
		now, leads := c.timeToEnd()
		if !leads {
			continue
		}
		s := c.replica.State()
		if s.FloatingHasRested(now) {
			_, _ = c.Submit(ctx, &apply.Command{ReturnFloating: &struct{}{}}) // else next time
		}
		if ended := s.ExpiredTokens(now); len(ended) > 0 {
			_, _ = c.Submit(ctx, &apply.Command{Expired: ended[:min(len(ended), expiredAtOnce)]}) // else next time
		}
	}
}

// deadlineLoop has the leader end the rules, blocks and VMs whose time is up.
// No scheduler admits these commands, so it keeps them to a few thousand tenants a second.
func (c *controller) deadlineLoop(ctx context.Context) {
	const pace = model.ExpiredAtOnce * time.Second / 2500
	var turns apply.ExpiryTurns
	for wait := time.Duration(0); pause.For(ctx, wait) == nil; {
		wait = clock.Every
		if now, leads := c.timeToEnd(); !leads {
			turns = apply.ExpiryTurns{}
		} else if due := turns.Next(c.replica.State(), now); due != nil {
			began := c.Now()
			_, _ = c.Submit(ctx, &apply.Command{Expire: due}) // else next time
			turns.Took(c.Now().Sub(began))
			wait = pace
		}
	}
}
