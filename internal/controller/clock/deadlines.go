package clock

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// Deadlines finds the rules and blocks whose time is up. A rule goes by the agreed time, unless only half of the clocks have leapt to that.
// To lift a block early would allow, and all clocks may be wrong together. So its time must have run out on the steady clock too.
//
// There may be millions of blocks, so it watches the clock and not each of those. The zero value is ready.
type Deadlines struct {
	// mu lets any goroutine call Outlived. One goroutine calls all else, and takes mu only to change settings.
	mu       sync.RWMutex
	settings []Setting
	arrivals []arrival // within stepLag
	hosts    hostClocks
	// passed is what HearPassed was last told.
	passed state.Time
	// unsaved says that the next process would lack more than the time since the last Save.
	unsaved bool
	// resumed says that an earlier process saw the last setting, and rebooted that it did so in an earlier boot.
	resumed, rebooted bool
	turns             state.ExpiryTurns
}

// Due returns the next command for the leader to log, or nil. Every controller calls it a few times a second, as it may come to lead.
func (d *Deadlines) Due(s *state.State, agreed, steady time.Time) *state.Expire {
	d.observe(s.Ledger().Version(), agreed.Round(0), steady)
	d.noteDate(s, steady)
	now := state.TimeOf(agreed)
	d.turns.Spared = d.spared(steady)
	due := d.turns.Next(s, now, func(b *state.Block) bool {
		return !b.Owes() && b.End() <= now && d.hasServed(b, steady)
	})
	if s.OwesLives() {
		due = cmp.Or(due, new(state.Expire))
		due.Committed = state.Committed{UpTo: s.Ledger().Version(), By: now}
	}
	return due
}

func (d *Deadlines) noteDate(s *state.State, steady time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if last := &d.settings[len(d.settings)-1]; s.LastDate().Time().Sub(last.at(steady)).Abs() <= Spread {
		last.Dated = s.Ledger().Version()
	}
}

// spared keeps a time that most clocks have not shown from deleting the rules that were dated before it. Those go on by the last setting
// that most did show, so none lasts longer than if no clock had stepped. After a reboot that count has a gap, and spares nothing.
func (d *Deadlines) spared(steady time.Time) state.Spared {
	for i, s := range slices.Backward(d.settings) {
		mayBeMerged := i == 0 && len(d.settings) == mostSettings
		if s.Common && i < len(d.settings)-1 && !mayBeMerged {
			return state.Spared{UpTo: max(s.Surely, s.Dated), Until: max(state.TimeOf(s.at(steady)), d.passed)}
		}
		if s.Common || s.AfterReboot {
			break
		}
	}
	return state.Spared{}
}

// hasServed reports whether a block's term is over on the steady clock, and those that it extends too.
// Any setting from the first of those to the last may have dated the longest.
func (d *Deadlines) hasServed(b *state.Block, steady time.Time) bool {
	end, former := b.Extends.End.Time(), b.Extends
	runs := func(t term) bool { return steady.Before(d.steadyEnd(t)) }
	if runs(termOfBlock(b)) {
		return false
	}
	return former.First == 0 || !slices.ContainsFunc(d.since(former.First), func(s Setting) bool {
		return runs(term{min(s.UpTo, former.Last), end.Add(-former.Longest), end})
	})
}

func termOfBlock(b *state.Block) term { return term{b.Timed, b.TimedAt.Time(), b.End().Time()} }
