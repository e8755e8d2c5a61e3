package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// ExpiredAtOnce is the most groups whose rules one command ends, and the most tenants whose blocks it does.
const ExpiredAtOnce = 100

// Expire ends rules or blocks whose time the leader has seen run out. For each tenant it is a change like any other.
type Expire struct {
	// RulesUntil, unless zero, ends the rules that expire by then, in the groups whose deadlines come first.
	RulesUntil Time           `cbor:"1,keyasint,omitempty"`
	Blocks     []ExpiredBlock `cbor:"2,keyasint,omitempty"`
	// Committed begins the lives of blocks that no confirmation has begun yet.
	Committed Committed `cbor:"500,keyasint,omitzero"`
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
	at    Time
	group id.Group
}

func (a expiringGroup) Before(b expiringGroup) bool {
	return a.at < b.at || a.at == b.at && a.group < b.group
}

func (s *tenancy) indexDeadline(g id.Group, was, now Time) {
	if was != now && was != 0 {
		s.expiringGroups.Delete(s.gen, expiringGroup{was, g})
	}
	if was != now && now != 0 {
		s.expiringGroups.Add(s.gen, expiringGroup{now, g})
	}
}

type expiringBlock struct{ *Block }

func (a expiringBlock) Before(b expiringBlock) bool {
	return cmp.Or(cmp.Compare(a.Expires, b.Expires), cmp.Compare(a.Tenant, b.Tenant), a.compare(b.BlockKey)) < 0
}

// NextRuleDeadline is the earliest of any tenant, or zero.
func (s *tenancy) NextRuleDeadline() Time {
	first, _ := s.expiringGroups.Min()
	return first.at
}

// ExpiringBlocks yields the blocks that may be lifted in their turn, in the order of their deadlines. It stops at the next rule's,
// since a lift must not let a packet pass by a rule that was to end first.
func (s *tenancy) ExpiringBlocks(yield func(*Block) bool) {
	rule := s.NextRuleDeadline()
	for b := range s.expiringBlocks.All() {
		if rule != 0 && rule <= b.Expires || !yield(b.Block) {
			return
		}
	}
}

func (w *write) expire(c *Expire) {
	editors := map[id.Tenant]*editor{}
	edit := func(t *tenant) *editor {
		if editors[t.ID] == nil {
			editors[t.ID] = &editor{draft: w.newDraft(), tenant: t, quarantines: t.Quarantines}
		}
		return editors[t.ID]
	}
	groups := 0
	for due := range w.expiringGroups.All() {
		groups++
		if due.at > c.RulesUntil || groups > ExpiredAtOnce {
			break
		}
		g, _ := edit(w.tenants.Get(w.findGroup(due.group).Tenant)).editGroup(GroupRef{ID: due.group})
		g.expire(c.RulesUntil)
	}
	for _, x := range c.Blocks {
		if t := w.tenants.Get(x.Tenant); t != nil {
			ed := edit(t)
			ed.setBlocksOf(x.Key.Flows, slices.DeleteFunc(ed.blocksOf(x.Key.Flows), func(b *Block) bool { return b.BlockKey == x.Key && b.Timed == x.Timed }))
		}
	}
	for _, t := range slices.Sorted(maps.Keys(editors)) {
		w.storeExpiry(editors[t])
	}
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
