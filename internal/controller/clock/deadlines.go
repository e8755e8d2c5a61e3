package clock

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Deadlines finds the rules and blocks whose time is up. A rule goes by the agreed time alone, since to end one early only denies.
// To lift a block early would allow, and all clocks may be wrong together. So its time must have run out on the steady clock too.
//
// There may be millions of blocks, so it watches the clock and not each of those. The zero value is ready.
type Deadlines struct {
	settings []Setting
	// resumed says that an earlier process saw the last setting, and rebooted that it did so in an earlier boot.
	resumed, rebooted bool
}

// Setting is a stretch in which the agreed time kept pace with the steady clock.
type Setting struct {
	// The steady clock read Began, and then Ended, when it was first and last seen. The agreed time began at Agreed.
	Began  time.Time `json:"began"`
	Ended  time.Time `json:"ended"`
	Agreed time.Time `json:"agreed"`
	// UpTo is no earlier than the last version that was committed within it.
	UpTo id.Version `json:"up_to"`
	// AfterReboot says that time passed before it which the steady clock did not count.
	AfterReboot bool `json:"after_reboot,omitempty"`
}

// Settings returns what the next process needs for Resume.
func (d *Deadlines) Settings() []Setting { return slices.Clone(d.settings) }

// Resume goes on from an earlier process's Settings, so that a block keeps the time that it has served.
// A reboot starts the steady clock afresh, and nothing proves how long the machine was off, so that counts as no time.
func Resume(settings []Setting, rebooted bool, steady time.Time) *Deadlines {
	d := &Deadlines{settings: slices.Clone(settings), resumed: true, rebooted: rebooted}
	if rebooted {
		for i, s := range settings {
			shift := steady.Sub(settings[len(settings)-1].Ended)
			d.settings[i].Began, d.settings[i].Ended = s.Began.Add(shift), s.Ended.Add(shift)
		}
	}
	return d
}

const (
	// blocksAtOnce bounds one command.
	blocksAtOnce = 2000
	mostSettings = 64
)

// Due returns the next command for the leader to log, or nil. Every controller calls it a few times a second, as it may come to lead.
func (d *Deadlines) Due(s *state.State, agreed, steady time.Time) *state.Expire {
	d.observe(s.Ledger().Version(), agreed.Round(0), steady)
	now := state.TimeOf(agreed)
	due := d.ended(s, now, steady)
	if s.OwesLives() {
		due = cmp.Or(due, new(state.Expire))
		due.Committed = state.Committed{UpTo: s.Ledger().Version(), By: now}
	}
	return due
}

func (d *Deadlines) ended(s *state.State, now state.Time, steady time.Time) *state.Expire {
	var blocks []state.ExpiredBlock
	tenants := map[id.Tenant]bool{}
	for b := range s.ExpiringBlocks {
		if b.Expires > now || len(blocks) == blocksAtOnce || len(tenants) == state.ExpiredAtOnce {
			break
		}
		if !b.Owes() && b.End() <= now && !steady.Before(d.steadyEnd(b)) {
			blocks, tenants[b.Tenant] = append(blocks, state.ExpiredBlock{Tenant: b.Tenant, Key: b.BlockKey, Timed: b.Timed}), true
		}
	}
	if blocks != nil {
		return &state.Expire{Blocks: blocks}
	}
	if next := s.NextRuleDeadline(); next != 0 && next <= now {
		return &state.Expire{RulesUntil: now}
	}
	return nil
}

func (d *Deadlines) observe(version id.Version, agreed, steady time.Time) {
	resumed, rebooted := d.resumed, d.rebooted
	d.resumed, d.rebooted = false, false
	if n := len(d.settings); n > 0 {
		last := &d.settings[n-1]
		version = max(version, last.UpTo) // A new process may still be replaying its log.
		keptPace := agreed.Sub(last.Agreed.Add(steady.Sub(last.Began))).Abs() <= tolerance
		// The earlier process may have seen other settings, which it did not live to save.
		if keptPace || !resumed {
			last.Ended, last.UpTo = steady, version
		}
		if keptPace {
			return
		}
	}
	if len(d.settings) == mostSettings {
		d.mergeOldest()
	}
	d.settings = append(d.settings, Setting{steady, steady, agreed, version, rebooted})
}

// mergeOldest makes two settings one, which has the earlier time of day and so ends no block sooner than either.
func (d *Deadlines) mergeOldest() {
	first, second := d.settings[0], &d.settings[1]
	if then := second.Agreed.Add(first.Began.Sub(second.Began)); then.Before(first.Agreed) {
		first.Agreed = then
	}
	second.Began, second.Agreed = first.Began, first.Agreed
	d.settings = slices.Delete(d.settings, 0, 1)
}

// steadyEnd is when a block ends by the clock as it was set when this controller first saw the block.
// Only the time of day knows how long a machine was off, so the block is also seen anew after each reboot.
func (d *Deadlines) steadyEnd(b *state.Block) time.Time {
	i, _ := slices.BinarySearchFunc(d.settings, b.Timed, func(s Setting, v id.Version) int { return cmp.Compare(s.UpTo, v) })
	end := d.settings[i].endOf(b)
	for _, later := range d.settings[i+1:] {
		if later.AfterReboot && later.endOf(b).Before(end) {
			end = later.endOf(b)
		}
	}
	return end
}

// endOf is for a block that was seen within the setting. If the clock was past the end from its start, it proves nothing.
// No block needs longer than its whole life from when it was seen.
func (s Setting) endOf(b *state.Block) time.Time {
	life, left := b.End().Time().Sub(b.TimedAt.Time()), b.End().Time().Sub(s.Agreed)
	life += life / 100 // a clock may run 1% fast
	if left <= 0 {
		return s.Began.Add(life)
	}
	return s.Began.Add(min(left, s.Ended.Sub(s.Began)+life))
}
