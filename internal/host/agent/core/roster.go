package core

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Roster is the sessions that a witness may vouch for, kept so that its next agent can do so with no controller.
//
// It is too large for the memo, and no acknowledgement may wait for the disk. So the memo names a run of rosters, and has
// the latest changes to them before any is acknowledged. A file that is lost, or older than those, only keeps a witness from vouching.
type Roster struct {
	Name    uint64 `json:"name"`
	Entries []byte `json:"entries"`
	// Changes is how many of the run's it has.
	Changes int `json:"changes,omitempty"`
}

// rosterLog is the memo's part of a run of rosters. It is zero if there is none.
type rosterLog struct {
	Name    uint64 `cbor:"190,keyasint"`
	Changes int    `cbor:"191,keyasint,omitempty"`
	// Latest has the last of those, as entries.
	Latest []byte `cbor:"192,keyasint,omitempty"`
}

// changesKept is what the memo has room for.
const changesKept = 128

func (c *Core) keepRoster() {
	m := c.memo
	if kept := &c.Saved.Roster; !m.Seated || c.epoch == 0 || kept.Name != 0 && kept.Name == m.Roster.Name && kept.Changes == m.Roster.Changes {
		return
	}
	entries, ok := c.witness.Roster()
	if !ok {
		return
	}
	if m.Roster.Name == 0 {
		m.Roster.Name = c.Rand.Uint64() | 1
		if c.remember(m) != nil {
			return
		}
	}
	c.Saved.Roster = Roster{m.Roster.Name, entries, m.Roster.Changes}
	c.Env.Save(c.Saved)
}

// amendRoster must come before the filter or the witness takes the entries. reset says that they do not continue the last ones.
func (c *Core) amendRoster(entries []wire.Entry, reset bool) error {
	m := c.memo
	if len(entries) == 0 && !reset {
		return nil
	}
	latest, damaged := wire.ParseEntries(m.Roster.Latest)
	if reset || !m.Seated || m.Roster.Name == 0 || damaged != nil {
		return c.voidRoster()
	}
	latest = append(latest, entries...)
	m.Roster.Changes, m.Roster.Latest = m.Roster.Changes+len(entries), nil
	for _, e := range latest[max(len(latest)-changesKept, 0):] {
		m.Roster.Latest = wire.AppendEntry(m.Roster.Latest, e)
	}
	return c.remember(m)
}

// voidRoster must come before anything else that changes whom the witness may vouch for.
func (c *Core) voidRoster() error {
	m := c.memo
	if m.Roster.Name == 0 {
		return nil
	}
	m.Roster = rosterLog{}
	return c.remember(m)
}

// resumeWitness voids a roster that it cannot use, so that a new one is kept.
func (c *Core) resumeWitness(now time.Time) error {
	kept, log := c.Saved.Roster, c.memo.Roster
	entries, damaged := wire.ParseEntries(kept.Entries)
	latest, logDamaged := wire.ParseEntries(log.Latest)
	lacks := log.Changes - kept.Changes
	continues := kept.Name != 0 && kept.Name == log.Name && 0 <= lacks && lacks <= len(latest)
	if damaged != nil || logDamaged != nil || !continues || !c.leasedUntil.After(now) {
		return c.voidRoster()
	}
	c.witness.Resume(entries)
	c.witness.Update(c.head, latest[len(latest)-lacks:])
	return nil
}
