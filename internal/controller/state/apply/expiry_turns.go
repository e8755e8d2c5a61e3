package apply

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// These are in edits, as Impact counts them.
const (
	// expiryWork is how much one command takes on. Its last group may go beyond that.
	expiryWork      = 4000
	blockExpiryWork = 2
	vmExpiryWork    = 20
	// leastExpiryWork is what a group counts for, and a tenant's turn, however little of it ends.
	leastExpiryWork = expiryWork / model.ExpiredAtOnce
)

// ExpiryTurns shares the commands that end rules, blocks and VMs evenly between the tenants that have any due. The zero value is ready.
type ExpiryTurns struct {
	last    id.Tenant
	stalled bool
}

// Took is told how long the last command took to be applied.
func (x *ExpiryTurns) Took(d time.Duration) { x.stalled = d > timing.Lease }

// Next returns the command to log now, or nil. One that ends nothing shows that the cluster serves.
func (x *ExpiryTurns) Next(s *store.View, now model.Time) *Expire {
	due := s.TenantsDue(now)
	from, _ := slices.BinarySearch(due, x.last+1)
	c, share := &Expire{AfterStall: x.stalled}, max(expiryWork/max(len(due), 1), leastExpiryWork)
	for i, work := 0, 0; i < len(due) && work < expiryWork; i++ {
		x.last = due[(from+i)%len(due)]
		took := c.addBlocks(s, x.last, now, share)
		if took == 0 {
			took = c.addGroups(s, x.last, now, share)
		}
		if took == 0 {
			took = c.addVMs(s, x.last, now, share)
		}
		if took > 0 {
			work += max(took, leastExpiryWork)
		}
	}
	if s.OwesLives() {
		c.Committed = s.Ledger().Version()
	} else if c.Blocks == nil && c.Groups == nil && c.VMs == nil && !c.AfterStall && !s.OwesBeat(now) {
		return nil
	}
	return c
}

// addBlocks leaves those that are due after the tenant's next rule, since a lift must not let a packet pass by a rule that was to end first.
func (c *Expire) addBlocks(s *store.View, t id.Tenant, now model.Time, share int) (work int) {
	rule, cal := s.GroupAgenda().Next(t), s.Calendar()
	for _, blocks := range s.BlockAgendas() {
		for _, b := range blocks.Of(t) {
			if b.End(cal) > now || work >= share {
				break
			}
			if due := b.Due(cal, now); due <= now && !b.Owes() && (rule == 0 || due < rule) {
				c.Blocks, work = append(c.Blocks, ExpiredBlock{Tenant: t, Key: b.BlockKey, Timed: b.Timed}), work+blockExpiryWork
			}
		}
	}
	return work
}

func (c *Expire) addGroups(s *store.View, t id.Tenant, now model.Time, share int) (work int) {
	for at, due := range s.GroupAgenda().Of(t) {
		if at > now || work >= share {
			break
		}
		g := s.FindGroup(due.Group)
		c.Groups, c.RulesUntil = append(c.Groups, g.ID), now
		work += max(min(len(g.Rules), len(g.Ends))+g.Bulk(), leastExpiryWork)
	}
	return work
}

func (c *Expire) addVMs(s *store.View, t id.Tenant, now model.Time, share int) (work int) {
	if !s.MayEndVMs(t) {
		return 0
	}
	for at, due := range s.VMAgenda().Of(t) {
		if at > now || work >= share {
			break
		}
		c.VMs, c.VMsUntil, work = append(c.VMs, id.VM(due)), now, work+vmExpiryWork
	}
	return work
}
