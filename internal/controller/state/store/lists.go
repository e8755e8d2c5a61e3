package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// addressLists holds all tenants'.
type addressLists struct {
	byID cow.Map[id.Group, *model.AddressList]
	// byTenant has each tenant's in the order of their names, and is replaced whole.
	byTenant cow.Map[id.Tenant, []*model.AddressList]
}

func searchLists(lists []*model.AddressList, name string) (int, bool) {
	return slices.BinarySearchFunc(lists, name, func(l *model.AddressList, name string) int { return cmp.Compare(l.Name, name) })
}

// StoreList makes one address list's diff.
func (s *Txn) StoreList(diff model.Diff[model.AddressList]) {
	l := diff.Either()
	lists := s.Lists(l.Tenant)
	i, had := searchLists(lists, l.Name)
	before, after := lists[:i], lists[i+model.CountTrue(had):]
	if diff.After != nil {
		s.lists.byID.Set(s.gen, l.ID, l)
		lists = slices.Concat(before, []*model.AddressList{l}, after)
	} else {
		s.lists.byID.Delete(s.gen, l.ID)
		lists = slices.Concat(before, after)
	}
	if len(lists) > 0 {
		s.lists.byTenant.Set(s.gen, l.Tenant, lists)
	} else {
		s.lists.byTenant.Delete(s.gen, l.Tenant)
	}
}

func (s *View) checkList(l *model.AddressList) error {
	if !l.Entries.Valid() {
		return fmt.Errorf("the entries of address list %.63q are out of order", l.Name)
	}
	return s.checkTenant(l.ID, l.Tenant)
}

// Lists returns a tenant's address lists by name, in a slice that the caller must not modify.
func (s *View) Lists(owner id.Tenant) []*model.AddressList { return s.lists.byTenant.Get(owner) }

// AllLists returns those of all tenants, by id.
func (s *View) AllLists() []*model.AddressList { return byKey(&s.lists.byID) }

// List returns one of a tenant's address lists, or nil.
func (s *View) List(owner id.Tenant, name string) *model.AddressList {
	if i, found := searchLists(s.Lists(owner), fold.Text(name)); found {
		return s.Lists(owner)[i]
	}
	return nil
}

// FindList returns the address list that a rule's peer stands for, or nil.
func (s *View) FindList(peer id.Group) *model.AddressList { return s.lists.byID.Get(peer) }

// PeerName is that of the group, the address list or the domain that one of a tenant's rules names. It is empty for any other id.
func (s *View) PeerName(owner id.Tenant, peer id.Group) string {
	if peer == 0 {
		return ""
	}
	if l := s.FindList(peer); l != nil && l.Tenant == owner {
		return l.PeerName()
	}
	if d := s.FindDomain(peer); d != nil && d.Tenant == owner {
		return d.PeerName()
	}
	return s.GroupName(owner, peer)
}
