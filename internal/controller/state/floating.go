package state

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// Floating is an address that a tenant has taken. VM.Floating says where it is attached.
//
// Within the tenant, the window keeps two VMs from holding it at once. Between tenants, Release does.
type Floating struct {
	Addr   policy.Addr `cbor:"1,keyasint"`
	Tenant id.Tenant   `cbor:"2,keyasint"`
	Taken  Time        `cbor:"3,keyasint"`
	// Attached is the version that last gave it to a VM, or zero if that was before revision.DatedAttachments.
	Attached id.Version `cbor:"256,keyasint,omitempty"`
}

// Release is a floating address that has been given back. Some host may know it as the
// tenant's until all of that tenant's changes up to Version are confirmed.
type Release struct {
	Addr    policy.Addr `cbor:"1,keyasint"`
	Tenant  id.Tenant   `cbor:"2,keyasint"`
	Version id.Version  `cbor:"3,keyasint"`
}

// cleared reports whether no host still knows a released address as its last tenant's.
func (s *State) cleared(r Release) bool { return s.ledger.Oldest(r.Tenant) > r.Version }

// Take gives the tenant a floating address, and attaches it if VM is set.
type Take struct {
	Pool *policy.Prefix `cbor:"1,keyasint,omitzero"` // nil for any
	VM   *VMRef         `cbor:"2,keyasint,omitzero"`
}

// Attach gives a floating address to a VM, and takes it from any other.
type Attach struct {
	Addr policy.Addr `cbor:"1,keyasint"`
	VM   VMRef       `cbor:"2,keyasint"`
}

func (ed *editor) take(t *Take) *Error {
	// What the change releases does not count, or one change could use up a pool.
	if n, quota := ed.tenant.Usage.Floating+len(ed.made.Floating)+1, ed.tenant.Quotas.FloatingLimit(); n > quota {
		return refuse(CodeQuota, "", "tenant %s would have %d floating addresses, and the quota is %d; release some first, or ask the operator for more",
			ed.tenant.Name, n, quota)
	}
	a, err := ed.drawFloating(t.Pool)
	if err != nil {
		return err
	}
	ed.floating.add(a, Diff[Floating]{After: &Floating{Addr: a, Tenant: ed.tenant.ID, Taken: ed.at}})
	ed.made.Floating = append(ed.made.Floating, a)
	if ed.base.holds(revision.DatedAttachments) {
		ed.made.Taken = ed.at
	}
	if t.VM == nil {
		return nil
	}
	return ed.attach(&Attach{a, *t.VM})
}

// drawFloating takes the longest-free address of the first pool that has one.
func (ed *editor) drawFloating(from *policy.Prefix) (policy.Addr, *Error) {
	if ed.pools == nil {
		ed.pools = ed.base.Pools()
	}
	var names []string
	var pools []*Pool
	for i := range ed.pools {
		if p := &ed.pools[i]; p.Floating {
			if names = append(names, p.Prefix.String()); from == nil || *from == p.Prefix {
				pools = append(pools, p)
			}
		}
	}
	switch {
	case len(names) == 0:
		return 0, refuse(CodePoolDry, "", "there is no floating pool; ask the operator to add one")
	case len(pools) == 0:
		return 0, refuse(CodeNotFound, "pool", "there is no floating pool %s; choose from %s", from, list(names, len(names)))
	case slices.ContainsFunc(pools, func(p *Pool) bool { return p.Private() != pools[0].Private() }):
		return 0, refuse(CodeInvalid, "pool", "there are public and private floating pools, so name one: %s", list(names, len(names)))
	case ed.base.ledger.Held():
		return 0, heldAfterRestore()
	}
	waiting, withheld := 0, ed.base.withheld()
	fit := func(r Release) bool { return withheld[r.Addr] == "" && ed.base.cleared(r) }
	for _, p := range pools {
		for p.Issued < p.Size() && ed.base.poolKnown(*p) {
			a := p.Prefix.Addr + policy.Addr(p.Issued)
			if p.Issued++; withheld[a] == "" {
				return a, nil
			}
			p.Released = slices.Concat(p.Released, []Release{{Addr: a}})
		}
		if i := slices.IndexFunc(p.Released, fit); i >= 0 {
			a := p.Released[i].Addr
			p.Released = slices.Concat(p.Released[:i], p.Released[i+1:])
			return a, nil
		}
		waiting += p.Size() - p.Issued
		for _, r := range p.Released {
			if withheld[r.Addr] == "" {
				waiting++
			}
		}
	}
	if waiting == 0 {
		return 0, refuse(CodePoolDry, "", "no floating address is free; release one, or have the operator add a pool")
	}
	return 0, refuse(CodePoolDry, "", "no floating address is free, and %d are waiting for hosts; try again shortly, or have the operator add a pool", waiting)
}

// Private reports whether the pool lies in the ranges of RFC 1918.
func (p Pool) Private() bool { return p.Prefix.Addr.IP().IsPrivate() }

// Free counts the addresses of a floating pool that no tenant holds.
func (p Pool) Free() int { return p.Size() - p.Issued + len(p.Released) }

// holder returns the draft's copy of the VM that has one of the tenant's floating addresses, or nil.
func (ed *editor) holder(a policy.Addr) (*VM, *Error) {
	if f := ed.floating.get(a, ed.base.FindFloating); f == nil || f.Tenant != ed.tenant.ID {
		return nil, refuse(CodeNotFound, "address", "the tenant has no floating address %s", a)
	} else if ed.ifTaken != nil && *ed.ifTaken != f.Taken {
		return nil, refuse(CodeNotFound, "address", "floating address %s has been released, and taken again", a)
	}
	if v := ed.vms.get(cmp.Or(ed.attached[a], ed.base.holders[a]), ed.base.FindVM); v != nil && v.Floating == a {
		return ed.vms.edit(v.ID, v), nil
	}
	return nil, nil
}

func (ed *editor) attach(a *Attach) *Error {
	old, err := ed.holder(a.Addr)
	if err != nil {
		return err
	}
	v, err := ed.editVMOrAddress(a.VM)
	switch {
	case err != nil:
		return err
	case v == old:
		ed.regrants = true
	case v.Floating != 0:
		return refuse(CodeConflict, "vm", "VM %s has the floating address %s, and can have only one; detach that first, or in the same change", v.Name, v.Floating)
	case old != nil:
		old.Floating = 0
	}
	if ed.attached == nil {
		ed.attached = map[policy.Addr]id.VM{}
	}
	v.Floating, ed.attached[a.Addr] = a.Addr, v.ID
	return nil
}

func (ed *editor) detach(a policy.Addr) *Error {
	v, err := ed.holder(a)
	if v != nil {
		v.Floating = 0
	}
	return err
}

func (ed *editor) release(a policy.Addr) *Error {
	v, err := ed.holder(a)
	switch {
	case err != nil:
		return err
	case v != nil:
		return refuse(CodeInUse, "address", "%s is attached to VM %s; detach it first, or in the same change", a, v.Name)
	}
	ed.floating.remove(a, ed.base.FindFloating(a))
	ed.released = append(ed.released, a)
	return nil
}

// storeTaken stores what a change took and released.
func (w *write) storeTaken(ed *editor) {
	if ed.pools != nil {
		w.addresses.pools = ed.pools
	}
	for _, diff := range ed.floating.diffs {
		if diff.After != nil {
			w.storeFloating(diff.After)
		}
	}
	for _, a := range ed.released {
		w.releaseFloating(ed.tenant, a)
	}
}

// noteAttachment follows a VM's diff. A host that missed a detachment tells by this that the address has come back.
func (w *write) noteAttachment(was, now *VM) {
	if w.holds(revision.DatedAttachments) && now != nil && now.Floating != 0 && (was == nil || was.Floating != now.Floating) {
		f := *w.FindFloating(now.Floating)
		f.Attached = w.version
		w.storeFloating(&f)
	}
}

// Attached says since when a host's VMs have had their floating addresses.
func (s *State) Attached(target id.Host) policy.Attached {
	attached := policy.Attached{}
	if h := s.hosts[target]; h != nil {
		for _, v := range s.vmsOn(h) {
			if v.Floating != 0 {
				attached[v.Floating] = s.FindFloating(v.Floating).Attached
			}
		}
	}
	return attached
}

func (s *State) storeFloating(f *Floating) {
	t := s.tenants[f.Tenant]
	s.floating.set(f.Addr, f)
	t.floating.Set(f.Addr, f)
	t.Usage.Floating = t.floating.Len()
}

func (w *write) releaseFloating(t *tenant, a policy.Addr) {
	w.floating.remove(a)
	t.floating.Delete(a)
	t.Usage.Floating = t.floating.Len()
	p := w.addresses.poolOf(a)
	p.Released = append(p.Released, Release{a, t.ID, w.version})
}

func (a *addresses) poolOf(addr policy.Addr) *Pool {
	return &a.pools[slices.IndexFunc(a.pools, func(p Pool) bool { return p.Prefix.Contains(addr) })]
}

// PoolOf returns the pool that a floating address came from.
func (s *State) PoolOf(f *Floating) policy.Prefix { return s.addresses.poolOf(f.Addr).Prefix }

// FindFloating returns a floating address of any tenant, or nil.
func (s *State) FindFloating(a policy.Addr) *Floating { return s.floating.get(a) }

// FloatingAddrs lists a tenant's floating addresses, by address.
func (s *State) FloatingAddrs(owner id.Tenant, cursor string, limit int) Page[*Floating] {
	t := s.tenants[owner]
	if t == nil {
		return Page[*Floating]{}
	}
	return page(&t.floating, parseAddr(cursor), limit, policy.Addr.String, func(_ policy.Addr, f *Floating) (*Floating, bool) { return f, true })
}

// Holder returns the VM of any tenant that has the address, as its own or as a floating one, or nil.
func (s *State) Holder(a policy.Addr) *VM { return s.FindVM(s.holders[a]) }

// editVMOrAddress is editVM for a name that may be an address, as the VM had it before the change.
func (ed *editor) editVMOrAddress(ref VMRef) (*VM, *Error) {
	a := parseAddr(ref.Name)
	if a == 0 {
		return ed.editVM(ref)
	}
	if v := ed.base.Holder(a); v != nil && v.Tenant == ed.tenant.ID {
		return ed.editVM(VMRef{ID: v.ID})
	}
	return nil, refuse(CodeNotFound, "vm", "no VM of tenant %s has the address %s", ed.tenant.Name, a)
}

// parseAddr gives zero for anything but an IPv4 address.
func parseAddr(text string) policy.Addr {
	a, _ := netip.ParseAddr(strings.TrimSpace(text))
	return policy.AddrFrom(a)
}
