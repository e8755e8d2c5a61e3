package store

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// An address in a range says nothing without its tenant, so no lookup by address alone finds its VM.

// RangedID returns the VM that has an address in its tenant's ranges, or zero.
func (s *View) RangedID(owner id.Tenant, a policy.Addr) id.VM {
	return numberIn[id.VM](s.ranged.Get(newKey().number(uint32(owner)).number(uint32(a))))
}

// HoldersIn returns the VMs that an address can mean to a tenant: the one that has it in a range, and then the one that has it from a pool, as its own or its floating one.
func (s *View) HoldersIn(owner id.Tenant, a policy.Addr) (holders []*model.VM) {
	for _, key := range slices.Compact([]id.VM{s.RangedID(owner, a), s.HolderID(owner, a)}) {
		if key != 0 {
			holders = append(holders, s.TenantOrNone(owner).VM(key))
		}
	}
	return holders
}

// readdressOwn is readdress for the VM's own address.
func (s *Txn) readdressOwn(v *model.VM, was, now policy.Addr) {
	switch key := newKey().number(uint32(v.Tenant)).number(uint32(v.Addr)); {
	case !v.Ranged:
		s.readdress(v, was, now)
	case was == now:
	case now != 0:
		s.rangedCount++
		s.ranged.Set(s.gen, key, newKey().vm(v.ID))
	default:
		s.rangedCount--
		if s.RangedID(v.Tenant, was) == v.ID { // The change may have given it to another already.
			s.ranged.Delete(s.gen, key)
		}
	}
}
