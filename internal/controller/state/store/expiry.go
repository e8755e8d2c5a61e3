package store

import (
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// ExpiringGroup is an entry of the index of groups by their next deadline.
type ExpiringGroup struct {
	At     model.Time
	Group  id.Group
	Tenant id.Tenant // no part of the order
}

func (a ExpiringGroup) Before(b ExpiringGroup) bool {
	return a.At < b.At || a.At == b.At && a.Group < b.Group
}

// indexDeadline follows the storing or the deletion of a group.
func (s *Txn) indexDeadline(g *model.Group, was, now model.Time) {
	if was != now && was != 0 {
		old := ExpiringGroup{was, g.ID, g.Tenant}
		s.expiringGroups.Delete(s.gen, old)
		s.groupAgenda.file(s.gen, Dated[ExpiringGroup]{old.Tenant, was, old}, false)
	}
	if was != now && now != 0 {
		next := ExpiringGroup{now, g.ID, g.Tenant}
		s.expiringGroups.Add(s.gen, next)
		s.groupAgenda.file(s.gen, Dated[ExpiringGroup]{next.Tenant, now, next}, true)
	}
}

// NextRuleDeadline is the earliest of any tenant, or zero.
func (s *View) NextRuleDeadline() model.Time {
	first, _ := s.expiringGroups.Min()
	return first.At
}

// HasTimedBlocks reports whether any tenant has a block that ends.
func (s *View) HasTimedBlocks() bool {
	return s.blockAgenda.firsts.Len()+s.datedBlocks.firsts.Len() > 0
}

// ExpiringGroups yields the groups that have a timed rule, the soonest first.
func (s *View) ExpiringGroups() iter.Seq[ExpiringGroup] { return s.expiringGroups.All() }

// GroupAgenda has those groups by tenant.
func (s *View) GroupAgenda() *Agenda[ExpiringGroup] { return &s.groupAgenda }

// BlockAgendas have the blocks that end at a time, and those that end at a date, by that date.
func (s *View) BlockAgendas() [2]*Agenda[*model.Block] {
	return [...]*Agenda[*model.Block]{&s.blockAgenda, &s.datedBlocks}
}

// TenantsDue lists, by id, those that have a rule, a block or a VM whose end has come.
func (s *View) TenantsDue(now model.Time) []id.Tenant {
	date := model.Time(s.Calendar().Until(now))
	return model.SortedSet(slices.Concat(s.groupAgenda.TenantsDue(now), s.blockAgenda.TenantsDue(now), s.datedBlocks.TenantsDue(date), s.vmAgenda.TenantsDue(now)))
}
