package store

import (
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
		s.ExpiringGroups.Delete(s.Gen, old)
		s.GroupAgenda.file(s.Gen, Dated[ExpiringGroup]{old.Tenant, was, old}, false)
	}
	if was != now && now != 0 {
		next := ExpiringGroup{now, g.ID, g.Tenant}
		s.ExpiringGroups.Add(s.Gen, next)
		s.GroupAgenda.file(s.Gen, Dated[ExpiringGroup]{next.Tenant, now, next}, true)
	}
}

// NextRuleDeadline is the earliest of any tenant, or zero.
func (s *View) NextRuleDeadline() model.Time {
	first, _ := s.ExpiringGroups.Min()
	return first.At
}

// HasTimedBlocks reports whether any tenant has a block that ends.
func (s *View) HasTimedBlocks() bool {
	return s.BlockAgenda.firsts.Len()+s.DatedBlocks.firsts.Len() > 0
}
