package store

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// ExpiringVM is an entry of the agenda of VMs that have a ttl.
type ExpiringVM id.VM

func (a ExpiringVM) Before(b ExpiringVM) bool { return a < b }

// VMAgenda leaves out the VMs that an operator has put in quarantine.
func (s *View) VMAgenda() *Agenda[ExpiringVM] { return &s.vmAgenda }

// vmEnd is a key of the index of all ttls, whether or not they are held.
type vmEnd struct {
	at model.Time
	vm id.VM
}

func (a vmEnd) Before(b vmEnd) bool { return a.at < b.at || a.at == b.at && a.vm < b.vm }

func (s *Txn) indexLife(v, was, now *model.VM) {
	if was.Expires != now.Expires {
		s.vmEnds.Delete(s.gen, vmEnd{was.Expires, v.ID})
		if now.Expires != 0 {
			s.vmEnds.Add(s.gen, vmEnd{now.Expires, v.ID})
		}
	}
	if before, after := was.Due(), now.Due(); before != after {
		s.vmAgenda.file(s.gen, Dated[ExpiringVM]{v.Tenant, before, ExpiringVM(v.ID)}, false)
		s.vmAgenda.file(s.gen, Dated[ExpiringVM]{v.Tenant, after, ExpiringVM(v.ID)}, true)
	}
}

// MayEndVMs reports whether a tenant's VMs end when their time is up. While an operator has it in quarantine, they may be evidence,
// and after a restore, the tenant has had no chance to extend them. In a suspension their end deletes nothing, and so need not wait.
func (s *View) MayEndVMs(owner id.Tenant) bool {
	t := s.TenantEntry(owner)
	if t == nil || t.IsBeingDeleted() || s.ledger.Held() {
		return false
	}
	return t.Suspension() != nil || !slices.ContainsFunc(t.Quarantines, model.ByOperator)
}

// ExpiryOnlyStops reports whether a VM's ttl spares it, since its owner may have been kept from extending that, or a restore may have undone an extension.
func (s *View) ExpiryOnlyStops(v *model.VM) bool {
	t := s.TenantEntry(v.Tenant)
	since := max(s.settings.ServedSince, t.ResumedAt)
	return v.ExpiryDoubted || t.Suspension() != nil || v.Created <= since && v.Expires <= since.Add(model.Grace)
}

// VMsOverdue is how late the log is with the VMs that it may end.
func (s *View) VMsOverdue(now model.Time) time.Duration {
	for _, t := range s.vmAgenda.TenantsDue(now) {
		if s.MayEndVMs(t) {
			return time.Duration(now-s.vmAgenda.Next(t)) * time.Millisecond
		}
	}
	return 0
}
