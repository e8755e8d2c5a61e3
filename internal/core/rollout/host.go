package rollout

import (
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// slot is a host's place in dense arrays. It differs between replicas, and is never stored.
type slot = int32

// supersededKept is how many of a host's former tokens are remembered, to tell a clone by.
const supersededKept = 8

// Host is what rollout knows of a server. Callers must not modify it.
type Host struct {
	ID   id.Host `cbor:"1,keyasint"`
	Rack string  `cbor:"2,keyasint,omitempty"`
	Zone string  `cbor:"840,keyasint,omitempty"`
	// Tunnel is as of the latest join. Before the first it is zero, or as Expect gave it.
	Tunnel policy.Endpoint `cbor:"3,keyasint,omitzero"`
	// Expected is the other address from which it means to join next, or zero.
	Expected policy.Addr `cbor:"730,keyasint,omitempty"`
	// NAT is the address that it masquerades as, as of the latest join. It is zero for a host that has no way to the outside.
	NAT policy.Addr `cbor:"380,keyasint,omitempty"`
	// NATRestsFor is its Route's RestsFor.
	NATRestsFor uint32 `cbor:"381,keyasint,omitempty"`
	// NATInDoubt says that the host has been enrolled again since it joined with NAT, so another machine may join next.
	NATInDoubt bool `cbor:"382,keyasint,omitempty"`
	// NATAwaits is the version of id.Fleet that tells every host of NAT, until that is enforced.
	NATAwaits id.Version `cbor:"440,keyasint,omitempty"`
	// Sessions are those whose lease is not lost, oldest first. All but the last are fenced.
	Sessions []Session `cbor:"4,keyasint,omitempty"`
	// Latest and Token are those of the latest join, whatever became of it.
	Latest id.Session `cbor:"5,keyasint,omitempty"`
	Token  id.Token   `cbor:"6,keyasint,omitempty"`
	// Superseded are tokens that another has replaced. A filter never gets a token
	// back, so one that joins again is a second machine, and sets Cloned. No machine can then join.
	Superseded []id.Token `cbor:"7,keyasint,omitempty"`
	Cloned     bool       `cbor:"8,keyasint,omitempty"`
	// Off says that the operator has declared the host off, and it has not joined since.
	Off bool `cbor:"9,keyasint,omitempty"`
	// ShutDownAt is the socket from which the host gave its lease back, unless it has joined since. Nothing vouches there.
	ShutDownAt policy.Endpoint `cbor:"141,keyasint,omitzero"`
	// Awaited says that the host has not joined since a restore or an upgrade, or not from its seat: see leaveFormer.
	Awaited bool `cbor:"10,keyasint,omitempty"`
	// Unlisted says that the host has not listed all its further addresses since a restore.
	Unlisted bool `cbor:"1164,keyasint,omitempty"`
	// RoutedAt is the join that gave it Tunnel. Its VMs' peers drop their packets until they have that version.
	RoutedAt id.Version `cbor:"60,keyasint,omitempty"`
	// Misplaced is the address in a pool from which the host last tried to join, unless it has joined since.
	Misplaced policy.Addr `cbor:"370,keyasint,omitempty"`

	slot    slot
	tenants []id.Tenant // sorted
	// before has, for each of those, the version before the host got the first of its VMs, or zero if the ledger was loaded since.
	// The host has none of them until it is past that version, so no barrier up to it waits for the host.
	before []id.Version
}

// Session is one join of a host. It counts in the barriers logged after it, until its lease is lost.
type Session struct {
	ID      id.Session      `cbor:"1,keyasint"`
	Token   id.Token        `cbor:"2,keyasint"`
	Lease   time.Duration   `cbor:"3,keyasint"`
	Witness policy.Endpoint `cbor:"4,keyasint,omitzero"`
	// FencedAt is the version from which no one renews the lease, or zero.
	FencedAt id.Version `cbor:"5,keyasint,omitempty"`
}

// Live returns the session that is not fenced, or nil.
func (h *Host) Live() *Session {
	if n := len(h.Sessions); n > 0 && h.Sessions[n-1].FencedAt == 0 {
		return &h.Sessions[n-1]
	}
	return nil
}

// Route is what other hosts are told of it.
func (h *Host) Route() policy.Route {
	r := policy.Route{Host: h.ID, Tunnel: h.Tunnel, RestsFor: h.NATRestsFor}
	if h.NAT != h.Tunnel.Addr {
		r.NAT = h.NAT
	}
	return r
}

// Clone returns a copy that later commands leave alone.
func (h *Host) Clone() *Host {
	c := *h
	c.Sessions, c.Superseded, c.tenants = slices.Clone(h.Sessions), slices.Clone(h.Superseded), slices.Clone(h.tenants)
	c.before = slices.Clone(h.before)
	return &c
}

// Slot is a small number that no other host of this Ledger value has, or has had.
func (h *Host) Slot() int32 { return h.slot }

func (l *Ledger) changed(h *Host) {
	l.events.Hosts = append(l.events.Hosts, h.ID)
	l.republishHost(h)
}

// Tenants returns the tenants that the host must hold, in order.
func (h *Host) Tenants() []id.Tenant { return h.tenants }

// hadTenant reports whether the host holds a tenant, and has done so since a version.
func (h *Host) hadTenant(t id.Tenant, since id.Version) bool {
	i, holds := slices.BinarySearch(h.tenants, t)
	return t == id.Fleet || holds && h.before[i] < since
}

func (l *Ledger) setTenant(h *Host, t id.Tenant, held bool) {
	if t == id.Fleet {
		return
	}
	i, _ := slices.BinarySearch(h.tenants, t)
	l.events.TenantsChanged = append(l.events.TenantsChanged, h.slot)
	l.republishHost(h)
	if held {
		h.tenants, h.before = slices.Insert(h.tenants, i, t), slices.Insert(h.before, i, 0)
	} else {
		h.tenants, h.before = slices.Delete(h.tenants, i, i+1), slices.Delete(h.before, i, i+1)
	}
}

// Host returns a host, or nil.
func (l *Ledger) Host(h id.Host) *Host {
	if l.frozen {
		return l.published.hosts.Get(h)
	}
	return l.hosts[h]
}

// HostAt returns the host in a slot, or nil if it was removed.
func (l *Ledger) HostAt(slot int32) *Host {
	if !l.frozen {
		return l.slots[slot]
	}
	if h := l.Host(l.published.slots[slot]); h != nil && h.slot == slot {
		return h
	}
	return nil
}

// Slots is one more than the highest Slot.
func (l *Ledger) Slots() int { return len(l.published.slots) }

// Hosts yields every host, in an order that differs between replicas.
func (l *Ledger) Hosts() iter.Seq[*Host] {
	if l.frozen {
		return l.published.hosts.Values()
	}
	return func(yield func(*Host) bool) {
		for _, h := range l.slots {
			if h != nil && !yield(h) {
				return
			}
		}
	}
}

// Live reports whether the host has a session that is not fenced.
func (l *Ledger) Live(h id.Host) bool {
	known := l.Host(h)
	return known != nil && known.Live() != nil
}

// AddHost enrols a host, or enrols it again.
func (l Writer) AddHost(h id.Host, rack string) {
	if l.hosts[h] == nil {
		l.insert(&Host{ID: h})
	}
	l.hosts[h].Rack, l.hosts[h].NATInDoubt = rack, l.hosts[h].NAT != 0
	l.changed(l.hosts[h])
}

// Expect notes where a host means to join from, so that no VM reaches that address once this version of id.Fleet is enforced.
// A host that has joined before keeps its route until it joins again, since its former machine may still be there.
func (l Writer) Expect(host id.Host, tunnel policy.Endpoint) {
	h := l.hosts[host]
	if h.Latest == 0 {
		h.Tunnel = tunnel
	} else {
		l.setExpected(h, tunnel.Addr)
	}
	l.changed(h)
	l.fleetBarrier()
}

// setExpected keeps the network's list in step. That has an address once for each host that is expected there.
func (l *Ledger) setExpected(h *Host, addr policy.Addr) {
	if h.Expected == addr {
		return
	}
	list := slices.Clone(l.network.Expected) // frozen ledgers share the old one
	if i := slices.Index(list, h.Expected); i >= 0 {
		list = slices.Delete(list, i, i+1)
	}
	if addr != 0 {
		list = append(list, addr)
	}
	h.Expected, l.network.Expected, l.networkAt, l.events.Fleet = addr, list, l.version, true
}

func (l *Ledger) insert(h *Host) {
	h.slot = slot(len(l.slots))
	l.slots, l.hosts[h.ID] = append(l.slots, h), h
	l.published.slots = append(l.published.slots, h.ID)
	l.hold(l.edit(id.Fleet), h, +1)
	l.republishHost(h)
}

// Why a host cannot be removed yet.
var (
	ErrHoldsTenants = errors.New("the host still has VMs, or their removal is not yet enforced")
	ErrNeededSeat   = errors.New("the host is a witness that the panel cannot spare: try again in a few seconds, or stop the host and declare it off")
	ErrAwaited      = errors.New("the host has not joined since the restore or the upgrade: start it, or stop it and declare it off")
)

// RemoveHost forgets a host that holds no tenant, and so can pass no packet.
func (l Writer) RemoveHost(host id.Host) error {
	h := l.hosts[host]
	switch {
	case h == nil:
		return nil
	case len(h.tenants) > 0:
		return ErrHoldsTenants
	case l.HoldsFor(h):
		return ErrAwaited
	case !l.spares(&l.panel, host) || !l.spares(&l.previous, host):
		return ErrNeededSeat
	}
	l.setExpected(h, 0)
	l.hold(l.edit(id.Fleet), h, -1)
	l.giveNAT(h, 0, 0)
	delete(l.hosts, host)
	l.slots[h.slot] = nil
	l.changed(h)
	return nil
}

// DeclareOff takes the operator's word that a host is powered off:
// its leases are lost at once, and as a witness it vouches for no one.
func (l Writer) DeclareOff(host id.Host) {
	h := l.hosts[host]
	if h == nil {
		return
	}
	h.Sessions, h.Superseded, h.Token, h.Cloned, h.Awaited, h.Off = nil, nil, 0, false, false, true
	// A join that the host asked for before it was stopped must not bring it back.
	h.Latest = id.Session(l.version)
	l.markSeats(host, func(s *Seat) { s.Off = true })
	l.leaveFormer(host, func(Seat) bool { return true })
	l.events.Off = append(l.events.Off, host)
	l.changed(h)
}

// Shut fences a host that the operator has shut out, so that the witnesses stop vouching for it too.
func (l Writer) Shut(host id.Host) {
	if h := l.hosts[host]; h != nil {
		// As in DeclareOff, a join that is on its way must fail.
		h.Latest = id.Session(l.version)
		if h.Live() != nil {
			h.Live().FencedAt = l.version
		}
		// Only the machine that is enrolled next will have the host's key.
		h.Superseded, h.Cloned = nil, false
		l.changed(h)
	}
}

// LeasesEnded reports whether a host can pass no more traffic on any lease that it had at a version.
func (l *Ledger) LeasesEnded(host id.Host, v id.Version) bool {
	h := l.Host(host)
	return h == nil || !l.MayHoldOldLease(h) && (len(h.Sessions) == 0 || h.Sessions[0].ID.Joined() > v)
}

// Misplaces reports whether a host would move into a pool, where a tenant may have the address and so get the host's traffic.
// A host that an earlier release let in there may stay.
func (l *Ledger) Misplaces(h *Host, a policy.Addr) bool {
	return a != 0 && a != h.Tunnel.Addr && l.network.InPool(a)
}

// join starts a session, unless another has begun since the agent asked.
// A request that was held up could otherwise supersede the token of a later boot.
func (l *Ledger) join(j *Join, out *Outcome) {
	h := l.hosts[j.Host]
	if h == nil || h.Latest != j.After || h.Cloned {
		return
	}
	l.changed(h)
	h.Misplaced = 0
	for _, a := range []policy.Addr{j.Tunnel.Addr, j.NAT} {
		if l.Misplaces(h, a) {
			h.Misplaced = a
			return
		}
	}
	if slices.Contains(h.Superseded, j.Token) {
		// Nothing says which of the two is the real one.
		h.Cloned = true
		l.fence(SessionRef{h.ID, h.Latest}, out)
		return
	}
	if h.Token != j.Token {
		out.Rebooted = append(out.Rebooted, h.ID)
	}
	if h.Token != 0 && h.Token != j.Token {
		h.Superseded = append(h.Superseded[max(0, len(h.Superseded)+1-supersededKept):], h.Token)
	}
	if s := h.Live(); s != nil {
		s.FencedAt = l.version
	}
	for i := range h.Sessions {
		// A filter that has left an address no longer speaks for whatever answers there.
		if s := &h.Sessions[i]; s.Token == j.Token && s.Witness != j.Witness {
			s.Witness = policy.Endpoint{}
		}
	}
	if h.Tunnel != j.Tunnel && h.Tunnel != (policy.Endpoint{}) {
		l.events.Fleet = true
	}
	if h.Tunnel != j.Tunnel {
		h.RoutedAt = l.version
		for _, t := range h.tenants {
			l.open(t)
		}
	}
	l.setExpected(h, 0)
	l.giveNAT(h, j.NAT, j.Token)
	h.Latest, h.Token, h.Tunnel, h.Off, h.Awaited = id.Session(l.version), j.Token, j.Tunnel, false, false
	h.ShutDownAt = policy.Endpoint{}
	h.Sessions = append(h.Sessions, Session{ID: h.Latest, Token: j.Token, Lease: j.Lease, Witness: j.Witness})
	l.markSeats(h.ID, func(s *Seat) { s.Off = s.Off && s.Addr != j.Witness })
	l.leaveFormer(h.ID, func(s Seat) bool { return s.Addr == j.Witness })
	out.Joined = append(out.Joined, h.ID)
}

func (l *Ledger) fence(ref SessionRef, out *Outcome) {
	if h := l.hosts[ref.Host]; l.Live(ref.Host) && h.Live().ID == ref.Session {
		h.Live().FencedAt = l.version
		l.changed(h)
		out.Fenced = append(out.Fenced, h.ID)
	}
}

func (l *Ledger) lose(ref SessionRef, out *Outcome) {
	h := l.hosts[ref.Host]
	if h == nil {
		return
	}
	i := slices.IndexFunc(h.Sessions, func(s Session) bool { return s.ID == ref.Session && s.FencedAt != 0 })
	if i < 0 {
		return
	}
	h.Sessions = slices.Delete(h.Sessions, i, i+1)
	l.changed(h)
	if len(h.Sessions) == 0 {
		out.Lost = append(out.Lost, h.ID)
	}
}
