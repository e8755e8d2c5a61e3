package state

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Floating is an address that a tenant has taken. VM.Floating says where it is attached.
//
// Within the tenant, the window keeps two VMs from holding it at once. Between tenants, Release does.
type Floating struct {
	Addr   policy.Addr `cbor:"1,keyasint"`
	Tenant id.Tenant   `cbor:"2,keyasint"`
	Taken  Time        `cbor:"3,keyasint"`
	// Attached is the version that last gave it to a VM, or zero if that was before release 0.3.1.
	Attached id.Version `cbor:"256,keyasint,omitempty"`
	// Detached is the version that last took it from a VM.
	Detached id.Version `cbor:"257,keyasint,omitempty"`
	// Doubted says that another tenant may have had it before a restore. Returns, unless zero, is the VM that gets it back after its rest.
	Doubted bool  `cbor:"580,keyasint,omitempty"`
	Returns id.VM `cbor:"581,keyasint,omitempty"`
}

// Release is a floating address that has been given back. Some host may know it as the
// tenant's until all of that tenant's changes up to Version are confirmed.
type Release struct {
	Addr    policy.Addr `cbor:"1,keyasint"`
	Tenant  id.Tenant   `cbor:"2,keyasint"`
	Version id.Version  `cbor:"3,keyasint"`
	// At is when its rest began, or zero if it needs none.
	At Time `cbor:"370,keyasint,omitempty"`
	// NAT says that it was no tenant's, but one that a host masqueraded as. Host is that host, unless another use was still resting.
	NAT  bool    `cbor:"510,keyasint,omitempty"`
	Host id.Host `cbor:"511,keyasint,omitempty"`
	// Doubted says that another tenant may have had it before a restore, and keeps it from its own tenant too.
	Doubted bool `cbor:"580,keyasint,omitempty"`
}

// cleared reports whether no host still knows a released address as its last tenant's.
func (s *State) cleared(r Release) bool { return s.ledger.Oldest(r.Tenant) > r.Version }

// Private reports whether the pool lies in the ranges of RFC 1918.
func (p Pool) Private() bool { return p.Prefix.Addr.IP().IsPrivate() }

// Free counts the addresses of a floating pool that no tenant holds.
func (p Pool) Free() int { return p.Size() - p.Issued + len(p.Released) }

// holder returns the draft's copy of the VM that has one of the tenant's floating addresses, or nil.
func (ed *editor) holder(a policy.Addr) (*VM, *Error) {
	if f := ed.floating.get(a, ed.base.FindFloating); f == nil || f.Tenant != ed.tenant.ID {
		return nil, refuse(CodeNotFound, "address", "the tenant has no floating address %s", a)
	} else if ed.ifTaken != nil && *ed.ifTaken != ed.base.Calendar().Date(f.Taken) {
		return nil, refuse(CodeNotFound, "address", "floating address %s has been released, and taken again", a)
	}
	if v := ed.vms.get(cmp.Or(ed.attached[a], ed.base.holders.Get(a)), ed.base.FindVM); v != nil && v.Floating == a {
		return ed.vms.edit(v.ID, v), nil
	}
	return nil, nil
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
	for _, a := range ed.forsaken {
		w.forsake(w.FindFloating(a))
	}
	for _, a := range ed.released {
		w.releaseFloating(ed.tenant, a)
	}
}

// noteAttachment follows a VM's diff. A host that missed a detachment tells by this that the address has come back.
func (w *write) noteAttachment(was, now *VM) {
	w.followReturns(was, now)
	w.noteArrival(was, now)
	if now != nil && now.Floating != 0 && (was == nil || was.Floating != now.Floating) {
		f := *w.FindFloating(now.Floating)
		f.Attached = w.version
		w.storeFloating(&f)
	}
	if was != nil && was.Floating != 0 && (now == nil || was.Floating != now.Floating) {
		if kept := w.FindFloating(was.Floating); kept != nil { // the change may also release it
			f := *kept
			f.Detached = w.version
			w.storeFloating(&f)
		}
	}
}

// Moving reports whether some host may not yet enforce an address's last attachment or detachment.
func (s *State) Moving(f *Floating) bool {
	last := max(f.Attached, f.Detached)
	return last != 0 && !s.Enforced(f.Tenant, last)
}

// Attached says since when a host's VMs have had their floating addresses.
func (s *State) Attached(target id.Host) policy.Attached {
	attached := policy.Attached{}
	if h := s.hosts.Get(target); h != nil {
		for _, v := range s.vmsOn(h) {
			if v.Floating != 0 {
				attached[v.Floating] = s.FindFloating(v.Floating).Attached
			}
		}
	}
	return attached
}

func (s *tenancy) storeFloating(f *Floating) {
	t := s.editTenant(f.Tenant)
	s.floating.Set(s.gen, f.Addr, f)
	t.floating.Set(s.gen, f.Addr, f)
	t.Usage.Floating = t.floating.Len()
}

func (w *write) releaseFloating(t *tenant, a policy.Addr) {
	doubted := w.doubted(a)
	w.floating.Delete(w.gen, a)
	t.floating.Delete(w.gen, a)
	t.Usage.Floating = t.floating.Len()
	p := w.addresses.poolOf(a)
	p.Released = append(p.Released, Release{Addr: a, Tenant: t.ID, Version: w.version, Doubted: doubted, At: w.at})
}

func (a *addresses) poolOf(addr policy.Addr) *Pool {
	return &a.pools[slices.IndexFunc(a.pools, func(p Pool) bool { return p.Prefix.Contains(addr) })]
}

// PoolOf returns the pool that a floating address came from.
func (s *fleet) PoolOf(f *Floating) policy.Prefix { return s.addresses.poolOf(f.Addr).Prefix }

// FindFloating returns a floating address of any tenant, or nil.
func (s *tenancy) FindFloating(a policy.Addr) *Floating { return s.floating.Get(a) }

// FloatingAddrs lists a tenant's floating addresses, by address.
func (s *tenancy) FloatingAddrs(owner id.Tenant, cursor string, limit int) Page[*Floating] {
	t := s.tenants.Get(owner)
	if t == nil {
		return Page[*Floating]{}
	}
	return page(&t.floating, parseAddr(cursor), limit, policy.Addr.String, func(_ policy.Addr, f *Floating) (*Floating, bool) { return f, true })
}

// Holder returns the VM of any tenant that has the address, as its own or as a floating one, or nil.
func (s *tenancy) Holder(a policy.Addr) *VM { return s.FindVM(s.holders.Get(a)) }
