package store

import (
	"cmp"
	"iter"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/pack"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// longText is longer than any name, since those are kept long after their records.
const longText = model.MaxNameLength + 1

// readerOf shares the long texts of a large record, such as user data.
func readerOf(packed []byte) pack.Reader {
	if len(packed) > cow.LargeValue {
		return pack.NewSharingReader(packed, longText)
	}
	return pack.NewReader(packed)
}

// PackedVM is for reading a field or two of one of the tenant's VMs. It is nil if there is none, and is valid until the next write.
func (t *TenantEntry) PackedVM(v id.VM) model.PackedVM {
	return t.pages.Get(newKey().kind(keyVM).vm(v))
}

// VM returns one of the tenant's VMs, or nil.
func (t *TenantEntry) VM(v id.VM) *model.VM { return unpackVM(t.PackedVM(v), nil) }

// FirstProtected returns one of the tenant's protected VMs, or nil.
func (t *TenantEntry) FirstProtected() *model.VM {
	for k := range t.pages.Scan(newKey().kind(keyProtected), nil) {
		return t.VM(numberIn[id.VM](k[1:]))
	}
	return nil
}

// unpackVM fills the given VM, or a new one. It returns nil for no bytes.
func unpackVM(packed []byte, v *model.VM) *model.VM {
	switch {
	case packed == nil:
		return nil
	case v == nil:
		v = new(model.VM)
	default:
		*v = model.VM{}
	}
	v.Unpack(new(readerOf(packed)))
	return v
}

// OwnerOfVM returns the tenant that has a VM, or zero.
func (s *View) OwnerOfVM(v id.VM) id.Tenant {
	return numberIn[id.Tenant](s.vmOwners.Get(newKey().vm(v)))
}

// FindVM returns a VM of any tenant, or nil. VM is quicker.
func (s *View) FindVM(v id.VM) *model.VM {
	if owner := s.OwnerOfVM(v); owner != 0 {
		return s.TenantOrNone(owner).VM(v)
	}
	return nil
}

// AllVMs yields those of every tenant, by id.
func (s *View) AllVMs() iter.Seq[*model.VM] {
	return func(yield func(*model.VM) bool) {
		for v, owner := range s.vmOwners.All() {
			if !yield(s.TenantOrNone(numberIn[id.Tenant](owner)).VM(numberIn[id.VM](v))) {
				return
			}
		}
	}
}

// HolderID returns the tenant's VM that has an address as its own or its floating one, or zero.
func (s *View) HolderID(owner id.Tenant, a policy.Addr) id.VM {
	return numberIn[id.VM](s.holders.Get(newKey().number(uint32(a)).number(uint32(owner))))
}

// Holder returns the VM of any tenant that has an address as its own or its floating one, or nil.
func (s *View) Holder(a policy.Addr) *model.VM {
	for k, v := range s.holders.Scan(newKey().number(uint32(a)), nil) {
		return s.TenantOrNone(numberIn[id.Tenant](k[4:])).VM(numberIn[id.VM](v))
	}
	return nil
}

// heldAddresses yields those of all VMs, own and floating, with their tenants.
func (s *View) heldAddresses(yield func(policy.Addr, id.Tenant) bool) {
	for k := range s.holders.All() {
		if !yield(numberIn[policy.Addr](k[:4]), numberIn[id.Tenant](k[4:])) {
			return
		}
	}
}

// VMsOn returns a host's VMs, by id.
func (s *View) VMsOn(h *HostEntry) []*model.VM {
	wanted := make([]Wanted, 0, h.VMs)
	for v, owner := range h.residents.All() {
		wanted = append(wanted, Wanted{Tenant: numberIn[id.Tenant](owner), VM: numberIn[id.VM](v)})
	}
	vms := make([]*model.VM, 0, len(wanted))
	new(Lookahead).ReadVMs(s, wanted, func(_ *Wanted, packed model.PackedVM) { vms = append(vms, unpackVM(packed, nil)) })
	return vms
}

// Residents yields one tenant's VMs on a host, by id. It reads none of them.
func (s *View) Residents(host id.Host, t id.Tenant) iter.Seq[id.VM] {
	return func(yield func(id.VM) bool) {
		h := s.hosts.Get(host)
		if h == nil {
			return
		}
		for v, owner := range h.residents.All() {
			if numberIn[id.Tenant](owner) == t && !yield(numberIn[id.VM](v)) {
				return
			}
		}
	}
}

// StoreVM makes one VM's diff.
func (s *Txn) StoreVM(diff model.Diff[model.VM]) {
	for _, store := range vmIndexes {
		store(s, diff.Either(), cmp.Or(diff.Before, &NoVM), cmp.Or(diff.After, &NoVM))
	}
}

// StorePhase is StoreVM for a diff that changes only what the VM's host has reported.
func (s *Txn) StorePhase(was, now *model.VM) {
	s.indexTroubles(was, now)
	s.putVM(s.EditTenant(now.Tenant), now)
}

// NoVM stands for a VM that does not exist.
var NoVM model.VM

// vmIndexes each write a part of the state that no other does, so Load runs them side by side. v is now, or else was.
var vmIndexes = [...]func(s *Txn, v, was, now *model.VM){
	func(s *Txn, v, was, now *model.VM) {
		if was.Host != now.Host || was.Footprint() != now.Footprint() || !was.Rescue.Equal(now.Rescue) {
			s.countOnHost(was, -1)
			s.countOnHost(now, +1)
		}
		s.countTransfer(was, now)
		s.indexSecond(v, was, now)
	},
	(*Txn).storeInTenant,
	func(s *Txn, v, was, now *model.VM) {
		s.readdress(v, was.Addr, now.Addr)
		s.readdress(v, was.Floating, now.Floating)
		s.indexSpread(was, now)
		s.indexLife(v, was, now)
	},
	func(s *Txn, v, was, now *model.VM) {
		s.indexTroubles(was, now)
		s.own(&s.vmOwners, &s.vmCount, newKey().vm(v.ID), v.Tenant, was != &NoVM, now != &NoVM)
	},
}

func (s *Txn) storeInTenant(v, was, now *model.VM) {
	t := s.EditTenant(v.Tenant)
	if now == &NoVM {
		t.pages.Delete(s.gen, newKey().kind(keyVM).vm(v.ID))
	} else {
		s.putVM(t, v)
	}
	t.rename(s.gen, keyVMName, newKey().vm(v.ID), was.Name, now.Name)
	model.WalkChanges(was.Groups, now.Groups, cmp.Compare, func(g id.Group, by int) {
		count(&t.pages, s.gen, newKey().use(g, useCount), by)
		include(&t.pages, s.gen, newKey().use(g, useMember).vm(v.ID), nil, by > 0)
	})
	if was.Safeguards.Protected != now.Safeguards.Protected {
		include(&t.pages, s.gen, newKey().kind(keyProtected).vm(v.ID), nil, now.Safeguards.Protected)
	}
	if was.Host != now.Host || was.Footprint() != now.Footprint() {
		t.countShare(s.gen, was, -1)
		t.countShare(s.gen, now, +1)
	}
	t.Usage.TextBytes += now.TextBytes() - was.TextBytes()
	t.Usage.DiskMiB += now.AllDisksMiB() - was.AllDisksMiB()
	t.Usage.VMs += model.CountTrue(now != &NoVM) - model.CountTrue(was != &NoVM)
	t.Usage.Size = t.Usage.Plus(now.Taken()).Minus(was.Taken())
}

func (s *Txn) putVM(t *TenantEntry, v *model.VM) {
	s.packing = v.AppendPacked(s.packing[:0])
	t.pages.Set(s.gen, newKey().kind(keyVM).vm(v.ID), s.packing)
}

// own follows whether an object exists, in an index of owners and in its count.
func (s *Txn) own(owners *cow.Tree, total *int, object key, t id.Tenant, existed, exists bool) {
	if existed != exists {
		*total += model.CountTrue(exists) - model.CountTrue(existed)
		include(owners, s.gen, object, newKey().number(uint32(t)), exists)
	}
}

func include(t *cow.Tree, gen cow.Generation, k key, value []byte, in bool) {
	if in {
		t.Set(gen, k, value)
	} else {
		t.Delete(gen, k)
	}
}

// readdress is rename for one of a VM's addresses.
func (s *Txn) readdress(v *model.VM, was, now policy.Addr) {
	if was == now {
		return
	}
	if was != 0 && s.HolderID(v.Tenant, was) == v.ID {
		s.holders.Delete(s.gen, newKey().number(uint32(was)).number(uint32(v.Tenant)))
	}
	if now != 0 {
		s.holders.Set(s.gen, newKey().number(uint32(now)).number(uint32(v.Tenant)), newKey().vm(v.ID))
	}
}

// countOnHost adds a VM to the totals of its host and image, or takes it away.
func (s *Txn) countOnHost(v *model.VM, by int) {
	if v == &NoVM {
		return
	}
	h := s.EditHost(v.Host)
	s.UpdateHost(h, func() { h.Used, h.VMs = h.Used.Plus(v.Footprint().Times(by)), h.VMs+by })
	include(&h.residents, s.gen, newKey().vm(v.ID), newKey().number(uint32(v.Tenant)), by > 0)
	s.countRescue(v, by)
	if v.Image != "" {
		cow.Count(&s.imageUses, s.gen, v.Image, by)
	}
}
