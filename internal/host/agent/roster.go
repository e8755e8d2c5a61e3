package agent

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Roster is the sessions that a witness may vouch for, kept so that its next agent can do so with no controller.
//
// It is too large for the memo, and no acknowledgement may wait for the disk. So the memo names the one roster that is
// right, and names none from before any change is acknowledged. A file that is late, old or lost only keeps a witness from vouching.
type Roster struct {
	Name    uint64 `json:"name"`
	Entries []byte `json:"entries"`
}

func (c *Core) keepRoster() {
	m := c.memo
	if !m.Seated || m.Roster != 0 || c.epoch == 0 {
		return
	}
	entries, ok := c.witness.Roster()
	if !ok {
		return
	}
	if m.Roster = c.Rand.Uint64() | 1; c.remember(m) == nil {
		c.Saved.Roster = Roster{m.Roster, entries}
		c.Env.Save(c.Saved)
	}
}

// voidRoster must come before the filter or the witness takes anything that changes whom it may vouch for.
func (c *Core) voidRoster() error {
	m := c.memo
	if m.Roster == 0 {
		return nil
	}
	m.Roster = 0
	return c.remember(m)
}

// resumeWitness voids a roster that it cannot use, so that a new one is kept.
func (c *Core) resumeWitness(now time.Time) error {
	kept := c.Saved.Roster
	entries, damaged := wire.ParseEntries(kept.Entries)
	if damaged != nil || kept.Name == 0 || kept.Name != c.memo.Roster || !c.leasedUntil.After(now) {
		return c.voidRoster()
	}
	c.witness.Resume(entries)
	return nil
}
