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
type Deadlines struct{ settings []setting }

// setting is a stretch in which the agreed time kept pace with the steady clock.
type setting struct {
	// The steady clock read began, and then ended, when it was first and last seen. The agreed time was then agreed.
	began, ended, agreed time.Time
	// upTo is no earlier than the last version that was committed within it.
	upTo id.Version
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
	var blocks []state.ExpiredBlock
	tenants := map[id.Tenant]bool{}
	for b := range s.ExpiringBlocks {
		if b.Expires > now || len(blocks) == blocksAtOnce || len(tenants) == state.ExpiredAtOnce {
			break
		}
		if !steady.Before(d.steadyEnd(b)) {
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
	if n := len(d.settings); n > 0 {
		last := &d.settings[n-1]
		if last.ended, last.upTo = steady, version; agreed.Sub(last.agreed.Add(steady.Sub(last.began))).Abs() <= tolerance {
			return
		}
	}
	if len(d.settings) == mostSettings {
		d.mergeOldest()
	}
	d.settings = append(d.settings, setting{steady, steady, agreed, version})
}

// mergeOldest makes two settings one, which has the earlier time of day and so ends no block sooner than either.
func (d *Deadlines) mergeOldest() {
	first, second := d.settings[0], &d.settings[1]
	if then := second.agreed.Add(first.began.Sub(second.began)); then.Before(first.agreed) {
		first.agreed = then
	}
	second.began, second.agreed = first.began, first.agreed
	d.settings = slices.Delete(d.settings, 0, 1)
}

// steadyEnd is when a block ends by the clock as it was set when this controller first saw the block. If that clock was past the end
// from its start, it proves nothing. No block needs longer than its whole life from when it was seen.
func (d *Deadlines) steadyEnd(b *state.Block) time.Time {
	i, _ := slices.BinarySearchFunc(d.settings, b.Timed, func(s setting, v id.Version) int { return cmp.Compare(s.upTo, v) })
	seen, life := d.settings[i], b.Expires.Time().Sub(b.TimedAt.Time())
	left := b.Expires.Time().Sub(seen.agreed)
	life += life / 100 // a clock may run 1% fast
	if left <= 0 {
		return seen.began.Add(life)
	}
	return seen.began.Add(min(left, seen.ended.Sub(seen.began)+life))
}
