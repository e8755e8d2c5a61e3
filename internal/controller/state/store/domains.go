package store

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// domains holds all tenants'.
type domains struct {
	byID      cow.Map[id.Group, *model.Domain]
	byPattern cow.Map[tenantPattern, id.Group]
	counts    cow.Map[id.Tenant, int]
}

type tenantPattern struct {
	tenant  id.Tenant
	pattern domain.Pattern
}

// StoreDomain starts or ends one.
func (s *Txn) StoreDomain(diff model.Diff[model.Domain]) {
	d := diff.Either()
	count := s.DomainCount(d.Tenant)
	if diff.After != nil {
		s.domains.byID.Set(s.gen, d.ID, d)
		s.domains.byPattern.Set(s.gen, tenantPattern{d.Tenant, d.Pattern}, d.ID)
		count++
	} else {
		s.domains.byID.Delete(s.gen, d.ID)
		s.domains.byPattern.Delete(s.gen, tenantPattern{d.Tenant, d.Pattern})
		count--
	}
	if count > 0 {
		s.domains.counts.Set(s.gen, d.Tenant, count)
	} else {
		s.domains.counts.Delete(s.gen, d.Tenant)
	}
}

func (s *View) checkDomain(d *model.Domain) error {
	if err := d.Pattern.Check(); err != nil && d.Pattern != domain.API {
		return fmt.Errorf("the DNS name %.80q %w", d.Pattern, err)
	}
	return s.checkTenant(d.ID, d.Tenant)
}

// AllDomains returns those of all tenants, by id.
func (s *View) AllDomains() []*model.Domain { return byKey(&s.domains.byID) }

// DomainCount is how many a tenant has.
func (s *View) DomainCount(owner id.Tenant) int { return s.domains.counts.Get(owner) }

// Domain returns the one that a tenant's rules have for a pattern, or nil.
func (s *View) Domain(owner id.Tenant, p domain.Pattern) *model.Domain {
	return s.FindDomain(s.domains.byPattern.Get(tenantPattern{owner, p}))
}

// FindDomain returns the one that a rule's peer stands for, or nil.
func (s *View) FindDomain(peer id.Group) *model.Domain { return s.domains.byID.Get(peer) }
