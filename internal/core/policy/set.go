package policy

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/flat"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Update takes a host's Set from one version to another in one step.
// Its slices are the caller's again once Apply returns.
type Update struct {
	Epoch    id.Epoch
	From, To id.Version
	// Reset says that the update holds all that the host needs, and replaces all that it had. From is then ignored.
	Reset   bool
	Network *Network // nil if unchanged
	// AllRoutes says that Routes replace all that the host had, as they do in a reset.
	AllRoutes bool
	Routes    []Route
	Drops     []id.Tenant
	Loads     []Load
	Edits     []Edit
	// Behind lists every held tenant that lacks changes up to To once the update is made.
	// A later update brings those, and need not move the head to do so.
	Behind Lags
	// Time, unless zero, is a time of day that has passed. Rules that expire by then are ended, as Expiring says.
	Time Time
}

// Load gives the host a tenant's whole window. The Set keeps the table.
type Load struct {
	Tenant id.Tenant
	Table  *Table
	// Ops and Floor are what has happened since Table was made, as in an Edit. No packet sees the table without them.
	Ops   []byte
	Floor id.Version
	// RenamedAt is no older than the last Renamed before Table was made.
	RenamedAt id.Version
	// Attached is as of Table, which forgets what happened below its floor.
	Attached Attached
}

// Edit carries a held tenant's changes, as AppendChange encodes them, and its floor.
type Edit struct {
	Tenant id.Tenant
	Floor  id.Version
	Ops    []byte
}

// ErrOutOfOrder reports an update that does not continue from the head.
var ErrOutOfOrder = errors.New("the update does not continue from the head")

// MaxTenants is how many tenants placement gives one host. Every filter can hold them, and load them all again.
const MaxTenants = 8000

// Set is all the policy that one host enforces. The zero value is empty and admits nothing.
// It is not safe for concurrent use, except by readers alone.
type Set struct {
	Epoch id.Epoch
	Head  id.Version // never goes down within an epoch
	// Behind is that of the last Update.
	Behind Lags
	Fleet  Fleet

	tables  flat.Map[id.Tenant, *Table]
	decoder Decoder
	expiry  Expiry
	// followed is the head at which each tenant with an attachment was last held.
	followed map[id.Tenant]id.Version
}

// Check reports the error that Apply would return.
func (s *Set) Check(u *Update) error {
	continues := s.Epoch != 0 && u.Epoch == s.Epoch && u.From == s.Head
	if (!u.Reset && !continues) || (u.Epoch == s.Epoch && u.To < s.Head) {
		return fmt.Errorf("%w: from %d to %d at head %d", ErrOutOfOrder, u.From, u.To, s.Head)
	}
	for _, e := range u.Edits {
		if u.Reset || s.tables.Get(e.Tenant) == nil {
			return fmt.Errorf("%w: it edits %s, which is not held", ErrOutOfOrder, e.Tenant)
		}
		if _, err := countOps(e.Ops); err != nil {
			return err
		}
	}
	for _, l := range u.Loads {
		if _, err := countOps(l.Ops); err != nil {
			return err
		}
	}
	return nil
}

// Apply makes the whole update, or returns an error and changes nothing.
func (s *Set) Apply(u *Update) error {
	if err := s.Check(u); err != nil {
		return err
	}
	if u.Reset {
		*s = Set{Epoch: u.Epoch, followed: s.followed}
	}
	s.Head, s.Behind = u.To, append(s.Behind[:0], u.Behind...)
	if u.Network != nil {
		s.Fleet.Network = *u.Network
	}
	if u.AllRoutes {
		s.Fleet = Fleet{Network: s.Fleet.Network}
	}
	s.Fleet.tunnels.Reserve(len(u.Routes))
	for _, r := range u.Routes {
		s.Fleet.Route(r)
	}
	was := s.expiry.Next
	s.prefetch(u.Edits)
	for _, e := range u.Edits {
		s.edit(s.tables.Get(e.Tenant), e.Ops, e.Floor)
	}
	for _, t := range u.Drops {
		s.tables.Remove(t)
	}
	for _, l := range u.Loads {
		s.edit(l.Table, l.Ops, l.Floor)
		*s.tables.At(l.Tenant) = l.Table
	}
	s.expire(u, was)
	return nil
}

// Table returns a tenant's window, or nil if the host does not hold it.
func (s *Set) Table(t id.Tenant) *Table { return s.tables.Get(t) }

// Tenants lists the held tenants, in no order.
func (s *Set) Tenants() []id.Tenant {
	return slices.AppendSeq(make([]id.Tenant, 0, s.tables.Len()), s.tables.Keys)
}

// Judge is the verdict on a flow of one tenant. An address of a pool, or of one of its ranges, is never taken for the outside.
func (s *Set) Judge(tenant id.Tenant, f Flow) Verdict {
	v, _ := s.JudgeSince(0, tenant, f, MaxEffort)
	return v
}

// JudgeSince is Judge as Table.JudgeSince does it.
func (s *Set) JudgeSince(first id.Version, tenant id.Tenant, f Flow, limit int) (Verdict, int) {
	t := s.tables.Get(tenant)
	if t == nil {
		return UnknownTenant, 0
	}
	if f.From.VM == 0 && t.InRange(f.From.Addr) || f.To.VM == 0 && f.Asked == nil && t.InRange(f.To.Addr) {
		return Unbound, 0
	}
	if v := s.Fleet.Judge(f); v != Allow {
		return v, 0
	}
	return t.JudgeSince(first, f, limit)
}
