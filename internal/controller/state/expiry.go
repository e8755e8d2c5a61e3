package state

import (
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// ExpiredAtOnce is the most groups whose rules one command ends, and the most tenants whose blocks it does.
const ExpiredAtOnce = 100

// Expire ends rules or blocks whose time the leader has seen run out. For each tenant it is a change like any other.
type Expire struct {
	// RulesUntil, unless zero, ends the rules that expire by then, in Groups.
	RulesUntil Time           `cbor:"1,keyasint,omitempty"`
	Blocks     []ExpiredBlock `cbor:"2,keyasint,omitempty"`
	Groups     []id.Group     `cbor:"3,keyasint,omitempty"`
	// Committed is a version up to which blocks begin their lives, if no confirmation has begun them yet.
	Committed id.Version `cbor:"1080,keyasint,omitempty"`
}

// ExpiredBlock is ignored if the block has been given another end since.
type ExpiredBlock struct {
	_      struct{} `cbor:",toarray"`
	Tenant id.Tenant
	Key    BlockKey
	Timed  id.Version
}

// expiringGroup is an entry of the index of groups by their next deadline.
type expiringGroup struct {
	at     Time
	group  id.Group
	tenant id.Tenant // no part of the order
}

func (a expiringGroup) Before(b expiringGroup) bool {
	return a.at < b.at || a.at == b.at && a.group < b.group
}

// indexDeadline follows the storing or the deletion of a group.
func (s *tenancy) indexDeadline(g id.Group, was, now Time) {
	if was != now && was != 0 {
		var old expiringGroup
		for old = range s.expiringGroups.From(expiringGroup{at: was, group: g}) {
			break
		}
		s.expiringGroups.Delete(s.gen, old)
		s.groupAgenda.file(s.gen, dated[expiringGroup]{old.tenant, was, old}, false)
	}
	if was != now && now != 0 {
		next := expiringGroup{now, g, s.findGroup(g).Tenant}
		s.expiringGroups.Add(s.gen, next)
		s.groupAgenda.file(s.gen, dated[expiringGroup]{next.tenant, now, next}, true)
	}
}

// NextRuleDeadline is the earliest of any tenant, or zero.
func (s *tenancy) NextRuleDeadline() Time {
	first, _ := s.expiringGroups.Min()
	return first.at
}

// HasTimedBlocks reports whether any tenant has a block that ends.
func (s *tenancy) HasTimedBlocks() bool {
	return s.blockAgenda.firsts.Len()+s.datedBlocks.firsts.Len() > 0
}

// editors are those of a command in which the controllers change the ends of several tenants.
type editors map[id.Tenant]*editor

func (all editors) of(w *write, tenant id.Tenant) *editor {
	if all[tenant] == nil {
		t := w.tenants.Get(tenant)
		all[tenant] = &editor{draft: w.newDraft(), tenant: t, quarantines: t.Quarantines}
	}
	return all[tenant]
}

func (all editors) store(w *write) {
	for _, t := range slices.Sorted(maps.Keys(all)) {
		w.storeExpiry(all[t])
	}
}

func (w *write) expire(c *Expire) {
	editors := editors{}
	for _, due := range c.Groups {
		if stored := w.findGroup(due); stored != nil {
			g, _ := editors.of(w, stored.Tenant).editGroup(GroupRef{ID: due})
			g.expire(c.RulesUntil)
		}
	}
	for _, x := range c.Blocks {
		if w.tenants.Get(x.Tenant) != nil {
			ed := editors.of(w, x.Tenant)
			ed.setBlocksOf(x.Key.Flows, slices.DeleteFunc(ed.blocksOf(x.Key.Flows), func(b *Block) bool { return b.BlockKey == x.Key && b.Timed == x.Timed }))
		}
	}
	editors.store(w)
	for i := range w.result.Records {
		w.result.Records[i].Expired = true
	}
	w.beginLives(c.Committed)
}

func (w *write) storeExpiry(ed *editor) {
	ed.settleBlocks()
	e := ed.effect()
	ops := e.of(ed.tenant.ID)
	ed.withholdRules(ops)
	w.store(ed.draft, e)
	if len(*ops) == 0 {
		w.follow(ed.tenant.ID)
	}
	w.recordChange(ed, e, ed.quarantines)
}
