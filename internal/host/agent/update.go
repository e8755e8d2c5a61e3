package agent

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/core/witness"
)

var (
	errNoAnswer = errors.New("it did not answer in time")
	errOldEpoch = errors.New("the controller is of an epoch that a restore has replaced: shut it down")
)

// update applies one update whole and acknowledges it. After an error the link is of no more use.
func (c *Core) update(now time.Time, u *wire.Update) error {
	if u.Seq <= c.link.seq {
		return nil // a late copy
	}
	if c.link.seq++; u.Seq != c.link.seq {
		return fmt.Errorf("%w: update %d came in place of %d", policy.ErrOutOfOrder, u.Seq, c.link.seq)
	}
	c.link.heard = now
	if err := c.stage(u.Chunks); err != nil {
		return err
	}
	if u.To == 0 {
		c.link.waitingSince = now
		c.Env.Send(&wire.Up{Ack: u.Seq})
		return nil
	}
	if err := c.enter(u.Reset); err != nil {
		return err
	}
	session := c.memo.Session
	if err := c.apply(u); err != nil {
		c.held = nil
		return err
	}
	if c.memo.Session != session {
		c.lease.awaited = slices.Clone(u.Loading)
	}
	if u.Standing != nil {
		c.link.current, c.link.latest, c.link.waitingSince = true, u.Standing.Latest, time.Time{}
	}
	c.followLoads(u)
	if err := c.renewed(now, u.Renewed, u.Loading); err != nil {
		return err
	}
	c.Env.Send(&wire.Up{Ack: u.Seq})

	c.link.prepared = slices.DeleteFunc(c.link.prepared, func(t id.Tenant) bool { return !slices.Contains(u.Loading, t) })
	if u.VMs != nil {
		c.Env.Assign(*u.VMs)
	}
	if u.Controllers != nil && !slices.Equal(u.Controllers, c.Saved.Controllers) {
		c.Saved.Controllers = u.Controllers
		if err := c.Env.Save(c.Saved); err != nil {
			c.Log.Warn("cannot save the controllers' addresses", "err", err)
		}
	}
	return nil
}

func (c *Core) stage(chunks []wire.Chunk) error {
	for _, chunk := range chunks {
		if c.link.staged == nil {
			c.link.staged = map[id.Tenant][]byte{}
		}
		have := c.link.staged[chunk.Tenant]
		if chunk.Offset == 0 && chunk.Size >= 0 && chunk.Size <= wire.MaxDown {
			// The changes since the snapshot are appended to it, and rarely outgrow this.
			have = make([]byte, 0, chunk.Size+chunk.Size/16)
			c.link.prepared = slices.DeleteFunc(c.link.prepared, func(t id.Tenant) bool { return t == chunk.Tenant })
		}
		if have == nil || len(have) != chunk.Offset {
			return fmt.Errorf("%w: a piece of %s is missing", policy.ErrOutOfOrder, chunk.Tenant)
		}
		c.link.staged[chunk.Tenant] = append(have, chunk.Data...)
		if chunk.Prepare && c.Prepare != nil {
			c.Prepare(c.link.id, chunk.Tenant, c.link.staged[chunk.Tenant])
		}
	}
	return nil
}

// Prepared says that the work that CoreConfig.Prepare began has ended, well or not.
func (c *Core) Prepared(l LinkID, tenant id.Tenant) {
	if l == c.link.id {
		c.link.prepared = append(c.link.prepared, tenant)
		c.Env.Send(&wire.Up{Prepared: tenant})
	}
}

// enter records the epoch of a Reset, unless the host has left it.
func (c *Core) enter(epoch id.Epoch) error {
	seen := c.Saved.Epochs
	switch i := slices.Index(seen, epoch); {
	case epoch == 0 || (i >= 0 && i == len(seen)-1):
		return nil
	case i >= 0:
		return errOldEpoch
	}
	next := Saved{Epochs: append(slices.Clone(seen), epoch), Controllers: c.Saved.Controllers}
	if err := c.Env.Save(next); err != nil {
		return fmt.Errorf("saving the epoch: %w", err)
	}
	c.Saved = next
	return nil
}

// apply does all that an acknowledgement speaks for: the filter, the roster and the memo.
func (c *Core) apply(u *wire.Update) error {
	entries, err := wire.ParseEntries(u.Directory)
	if err != nil {
		return err
	}
	p, err := c.forFilter(u, entries)
	if err != nil {
		return err
	}
	if err := c.Filter.Apply(p); err != nil {
		return err
	}
	defer func() { clear(p.Edits[:cap(p.Edits)]); *p = policy.Update{Edits: p.Edits} }()
	if p.Reset {
		c.informed = c.informed && c.epoch == p.Epoch
		c.held, c.epoch, c.roster = map[id.Tenant]bool{}, p.Epoch, witness.NewRoster(p.Epoch)
	}
	c.head = p.To
	for _, t := range p.Drops {
		delete(c.held, t)
	}
	for _, l := range p.Loads {
		c.held[l.Tenant] = true
	}
	if len(c.link.staged) > 0 {
		maps.DeleteFunc(c.link.staged, func(t id.Tenant, _ []byte) bool { return !slices.Contains(u.Loading, t) })
	}
	c.roster.Update(p.To, entries)
	return c.stand(u.Standing, u.Panel)
}

func (c *Core) forFilter(u *wire.Update, entries []wire.Entry) (p *policy.Update, err error) {
	p = &c.next
	*p = policy.Update{Edits: p.Edits[:0], Epoch: cmp.Or(u.Reset, c.epoch), From: u.From, To: u.To, Reset: u.Reset != 0, Network: u.Network, Drops: u.Drops}
	if !p.Reset && c.held == nil {
		return nil, fmt.Errorf("%w: the host has nothing to continue from", policy.ErrOutOfOrder)
	}
	for _, e := range entries {
		p.Routes = append(p.Routes, e.Route)
	}
	edits, err := wire.ParseEdits(p.Edits, u.Edits)
	if err != nil {
		return nil, err
	}
	p.Edits = edits[:0]
	for _, e := range edits {
		snapshot, loaded := c.link.staged[e.Tenant]
		if !loaded {
			p.Edits = append(p.Edits, e)
			continue
		}
		table, err := policy.LoadTable(append(snapshot, e.Ops...), e.Floor)
		if err != nil {
			return nil, err
		}
		p.Loads = append(p.Loads, policy.Load{Tenant: e.Tenant, Table: table})
	}
	return p, nil
}

// stand takes news of the session and the panel, either of which may be nil.
func (c *Core) stand(s *wire.Standing, panel *wire.Panel) error {
	m := c.memo
	if m.Epoch != c.epoch {
		m = memo{Epoch: c.epoch}
	}
	if s != nil {
		c.key = s.Key
		if s.Session != m.Session {
			m.Session, m.Lease, m.Leased = s.Session, s.Lease, false
			c.link.served = false
		}
	}
	if panel != nil {
		m.Panel = *panel
	}
	if m.Epoch == c.memo.Epoch && m.Session == c.memo.Session && m.Panel.ID == c.memo.Panel.ID {
		return nil
	}
	if m.Session == 0 && c.memo.Session != 0 {
		c.Log.Warn("the session is fenced; joining again", "session", c.memo.Session)
		c.link.fenced = true
	}
	return c.remember(m)
}
