package store

import (
	"cmp"
	"iter"
	"strings"
	"sync/atomic"

	"github.com/palisade-cloud/palisade/internal/core/pack"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// PackedGroup is for reading a field or two of one of the tenant's groups. It is nil if there is none, and is valid until the next write.
func (t *TenantEntry) PackedGroup(g id.Group) model.PackedGroup {
	return t.pages.Get(newKey().kind(keyGroup).group(g))
}

// wideGroups has the large groups that were read last, since a change or a list may ask for one thousands of times.
// The bytes of a large record never change, so their address tells whether an entry is still right, in any state.
var wideGroups [64]atomic.Pointer[wideGroup]

type wideGroup struct {
	packed *byte
	model.Group
}

// lastEvicted goes round the slots of wideGroups.
var lastEvicted atomic.Uint32

// slotOfWide returns the slot that has some version of a group, or else a free one, or else the next to be given up.
// A group may be in any slot, or two that a change reads in turn could evict each other at every edit.
func slotOfWide(key id.Group) *atomic.Pointer[wideGroup] {
	const slots = uint32(len(wideGroups))
	for i := range slots {
		slot := &wideGroups[(uint32(key)+i)%slots]
		if wide := slot.Load(); wide == nil || wide.ID == key {
			return slot
		}
	}
	return &wideGroups[lastEvicted.Add(1)%slots]
}

// Group returns one of the tenant's groups, or nil. The caller must not modify it.
func (t *TenantEntry) Group(key id.Group) *model.Group {
	packed := t.PackedGroup(key)
	if packed == nil {
		return nil
	}
	if len(packed) <= cow.LargeValue {
		g := new(model.Group)
		g.Unpack(new(pack.NewReader(packed)))
		return g
	}
	slot := slotOfWide(key)
	wide := slot.Load()
	if wide == nil || wide.packed != &packed[0] {
		wide = &wideGroup{packed: &packed[0]}
		wide.Unpack(new(pack.NewSharingReader(packed, 1))) // Each rule may have a description.
		wide.Name = strings.Clone(wide.Name)
		slot.Store(wide)
	}
	return &wide.Group
}

// OwnerOfGroup returns the tenant that has a group, or zero.
func (s *View) OwnerOfGroup(g id.Group) id.Tenant {
	return numberIn[id.Tenant](s.groupOwners.Get(newKey().group(g)))
}

// FindGroup returns a group of any tenant, or nil. Group is quicker.
func (s *View) FindGroup(g id.Group) *model.Group { return s.TenantOrNone(s.OwnerOfGroup(g)).Group(g) }

// MemberCount returns how many VMs are in one of the tenant's groups.
func (t *TenantEntry) MemberCount(g id.Group) int {
	return numberIn[int](t.pages.Get(newKey().use(g, useCount)))
}

// Members has the VMs in one of the tenant's groups.
func (t *TenantEntry) Members(g id.Group) VMSet { return VMSet{t.pages, newKey().use(g, useMember)} }

// Referrers yields, by id, the groups that have rules whose peer is the given one, and how many each has.
func (t *TenantEntry) Referrers(peer id.Group) iter.Seq2[id.Group, int] {
	return func(yield func(id.Group, int) bool) {
		prefix := newKey().use(peer, useReferrer)
		for k, rules := range t.pages.Scan(prefix, nil) {
			if !yield(numberIn[id.Group](k[len(prefix):]), numberIn[int](rules)) {
				return
			}
		}
	}
}

// InRules reports whether one of the tenant's groups has a rule, or is the peer of one.
func (t *TenantEntry) InRules(g id.Group) bool {
	for range t.Referrers(g) {
		return true
	}
	return len(t.Group(g).RulesOrNone()) > 0
}

var noGroup model.Group

// StoreGroup makes one group's diff. Groups that refer to each other may come in any order.
func (s *Txn) StoreGroup(diff model.Diff[model.Group]) {
	g, was, now := diff.Either(), cmp.Or(diff.Before, &noGroup), cmp.Or(diff.After, &noGroup)
	t := s.EditTenant(g.Tenant)
	if diff.After == nil {
		t.pages.Delete(s.gen, newKey().kind(keyGroup).group(g.ID))
	} else {
		s.putGroup(t, g)
	}
	s.own(&s.groupOwners, &s.groupCount, newKey().group(g.ID), g.Tenant, diff.Before != nil, diff.After != nil)
	t.rename(s.gen, keyGroupName, newKey().group(g.ID), was.Name, now.Name)
	s.indexDeadline(g, was.NextDeadline(), now.NextDeadline())
	t.Usage.Groups += model.CountTrue(diff.After != nil) - model.CountTrue(diff.Before != nil)
	t.Usage.Rules += len(now.Rules) - len(was.Rules)
	s.ruleCount += len(now.Rules) - len(was.Rules)
	model.WalkChanges(was.Rules, now.Rules, policy.Rule.Compare, func(r policy.Rule, by int) {
		if r.Peer != 0 {
			count(&t.pages, s.gen, newKey().use(r.Peer, useReferrer).group(g.ID), by)
		}
	})
}

func (s *Txn) putGroup(t *TenantEntry, g *model.Group) {
	s.packing = g.AppendPacked(s.packing[:0])
	t.pages.Set(s.gen, newKey().kind(keyGroup).group(g.ID), s.packing)
}
