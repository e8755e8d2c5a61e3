package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// These are in edits, as Impact counts them.
const (
	// expiryWork is how much one command takes on. Its last group may go beyond that.
	expiryWork      = 4000
	blockExpiryWork = 2
	// leastExpiryWork is what a group counts for, and a tenant's turn, however little of it ends.
	leastExpiryWork = expiryWork / ExpiredAtOnce
)

// ExpiryTurns shares the commands that end rules and blocks evenly between the tenants that have any due. The zero value is ready.
type ExpiryTurns struct {
	Spared Spared
	last   id.Tenant
}

// Spared are the groups that have been given no end since a version, and have no rule that ends by a time.
type Spared struct {
	UpTo  id.Version
	Until Time
}

func (s Spared) has(g *Group) bool { return g.datedBy() <= s.UpTo && g.nextDeadline() > s.Until }

// Next returns the command to log now, or nil. served says whether a block whose end has come may be lifted.
func (x *ExpiryTurns) Next(s *State, now Time, served func(*Block) bool) *Expire {
	if first := s.NextRuleDeadline(); first != 0 && first <= x.Spared.Until {
		now = min(now, x.Spared.Until) // One command has one time, and a later one would end the rest of that group's rules.
	}
	due := sortedSet(append(s.groupAgenda.tenantsDue(now), s.blockAgenda.tenantsDue(now)...))
	from, _ := slices.BinarySearch(due, x.last+1)
	c, share := new(Expire), max(expiryWork/max(len(due), 1), leastExpiryWork)
	for i, work := 0, 0; i < len(due) && work < expiryWork; i++ {
		x.last = due[(from+i)%len(due)]
		took := c.addBlocks(s, x.last, now, share, served)
		if took == 0 {
			took = c.addGroups(s, x.last, now, share, x.Spared)
		}
		if took > 0 {
			work += max(took, leastExpiryWork)
		}
	}
	if c.Blocks == nil && c.Groups == nil {
		return nil
	}
	return c
}

// addBlocks stops at the deadline of the tenant's next rule, since a lift must not let a packet pass by a rule that was to end first.
func (c *Expire) addBlocks(s *State, t id.Tenant, now Time, share int, served func(*Block) bool) (work int) {
	rule := s.groupAgenda.next(t)
	for _, b := range s.blockAgenda.of(t) {
		if rule != 0 && rule <= b.Expires || b.Expires > now || work >= share {
			break
		}
		if served(b) {
			c.Blocks, work = append(c.Blocks, ExpiredBlock{Tenant: t, Key: b.BlockKey, Timed: b.Timed}), work+blockExpiryWork
		}
	}
	return work
}

func (c *Expire) addGroups(s *State, t id.Tenant, now Time, share int, spared Spared) (work int) {
	for at, due := range s.groupAgenda.of(t) {
		if at > now || work >= share {
			break
		}
		g := s.findGroup(due.group)
		if spared.has(g) {
			continue
		}
		c.Groups, c.RulesUntil = append(c.Groups, g.ID), now
		work += max(min(len(g.Rules), len(g.deadlines))+g.bulk(), leastExpiryWork)
	}
	return work
}
