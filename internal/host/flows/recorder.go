package flows

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/flows/portlog"
)

const (
	takeEvery = time.Second
	// coverEvery is the most that a crash adds to its gap.
	coverEvery = policy.Time(10 * time.Second / time.Millisecond)
	// clockSlack is more than the host's idea of the agreed time ever wavers by.
	clockSlack = 5 * time.Second
	// notesAtOnce bounds memory, since the note of a long idle connection is copied to each hour that it spans.
	notesAtOnce = 256
)

// A recorder moves a filter's notes to the log. It never reads the host's time of day.
type recorder struct {
	Config
	agreed func() (ahead time.Duration, known bool)
	ahead  time.Duration
	// last is when notes were last taken. Before the first time, it is a time up to which an earlier agent has logged them.
	last    policy.Time
	started bool
	// whole is since when all is logged, and not yet covered. After a loss it lies ahead, since a lost note would have stood for later packets too.
	whole   policy.Time
	failing bool
}

// Serve keeps the log until its context ends. agreed says how far the controllers' time of day is ahead of Now.
func (s *Server) Serve(ctx context.Context, agreed func() (ahead time.Duration, known bool)) {
	if s.Ports == nil {
		return
	}
	r := recorder{Config: s.Config, agreed: agreed, last: s.Ports.LastCovered()}
	tick := time.NewTicker(takeEvery)
	defer tick.Stop()
	r.take()
	for {
		select {
		case <-tick.C:
			r.take()
			r.cover(coverEvery)
		case reply := <-s.asked:
			if r.take() {
				reply <- vm.Period{From: r.whole, Until: r.last}
			}
			close(reply)
		case <-ctx.Done():
			r.take()
			r.cover(0)
			return
		}
	}
}

func (r *recorder) ago(d time.Duration) policy.Time {
	return policy.Time(r.Now().Add(r.ahead - d).UnixMilli())
}

// take reports false if the time is not known. The notes then wait in the filter.
func (r *recorder) take() bool {
	ahead, known := r.agreed()
	if !known {
		return false
	}
	stepped := (ahead - r.ahead).Abs() > clockSlack
	if stepped {
		r.cover(0)
	}
	r.ahead = ahead
	now := r.ago(0)
	if !r.started || stepped {
		r.whole, r.last = now, min(r.last, now-portlog.Shadow)
	}
	var err error
	lost := r.Filter.TakeNotes(func(notes nat.Notes) { err = errors.Join(err, r.add(notes)) })
	r.last, r.started = now, true
	r.check(errors.Join(err, lost))
	return true
}

func (r *recorder) add(notes nat.Notes) (err error) {
	sender, now := vm.Sender{Tenant: notes.Tenant, VM: notes.VM}, r.ago(0)
	date := func(at time.Duration) policy.Time { return now - policy.Time((notes.Now - at).Milliseconds()) }
	resumed := now
	if len(notes.List) > 0 {
		resumed = date(notes.List[0].At)
	}
	// Before whole, any loss is in a gap or has been noted.
	if missing := (vm.Period{From: r.whole, Until: resumed + portlog.Shadow}); notes.Lost && missing.From <= missing.Until {
		err = r.Ports.Lose(sender, missing)
	}
	for some := range slices.Chunk(notes.List, notesAtOnce) {
		var uses []vm.PortUse
		for _, n := range some {
			// A new agent gets again what the last one has logged.
			if r.started || date(n.At+clockSlack) >= r.last {
				uses = append(uses, vm.PortUse{Use: n.Use, Period: vm.Period{From: date(max(n.Since, n.At-flow.ConnectionIdle)), Until: date(n.At)}})
			}
		}
		err = errors.Join(err, r.Ports.Add(sender, uses))
	}
	return err
}

// cover closes the open period, if it is at least so long.
func (r *recorder) cover(least policy.Time) {
	if !r.started || r.last-r.whole < least {
		return
	}
	err := r.Ports.Cover(r.NATAddr, vm.Period{From: r.whole, Until: r.last})
	r.whole, r.failing = r.last, r.failing && err != nil
	r.check(err)
}

// check follows each write. It begins a gap if that failed, and keeps the log within its limits either way.
func (r *recorder) check(err error) {
	if err != nil {
		if !r.failing {
			r.Log.Warn("the log of masqueraded ports has a gap", "err", err)
		}
		r.whole, r.failing = r.ago(0)+portlog.Shadow, true
	}
	if err := r.Ports.Trim(r.last); err != nil {
		r.Log.Warn("cannot trim the log of masqueraded ports", "err", err)
	}
}
