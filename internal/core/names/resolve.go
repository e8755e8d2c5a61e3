package names

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// An Outcome is what a host knows of a name.
type Outcome uint8

// Only the last three are answers.
const (
	// Unknown calls for a question to a controller.
	Unknown Outcome = iota
	// Early calls for an update: the controller has answered from a version that the host lacks, or the host has yet to hear of the operator's zones.
	Early
	// Unserved says that the host lacks its lease, or the tenant.
	Unserved
	// Operators says that the name is not the tenant's to have.
	Operators
	// Absent says that the tenant has no such name.
	Absent
	// Present says that it has, though perhaps only as the parent of others, with no address.
	Present
)

// Result is what a host can say of a name.
type Result struct {
	Outcome Outcome
	// Addrs are in a random order. Each is the named VM's, or a member's, at this moment.
	Addrs []policy.Addr
}

// Head is no older than any confirmed change of a name, while the host has a lease.
func (b *Book) Head() id.Version { return b.at.Head }

// Resolve gives up to so many of a name's addresses. asked is the Head at which the query came.
func (b *Book) Resolve(t id.Tenant, n Name, most int, asked id.Version) Result {
	if _, serves := b.directory.VMAt(t, 0); !serves {
		return Result{Outcome: Unserved}
	}
	if !n.Group && b.delegation != nil && b.delegation.IsOperators(t, n.Text) {
		return Result{Outcome: Operators}
	}
	found := b.resolve(t, n, most, asked)
	switch {
	case n.Group || len(found.Addrs) > 0 || found.Outcome < Absent: // No VM has a name that is the operator's.
	case b.delegation == nil:
		found.Outcome = Early
	case b.HasOthersBeneath(t, n):
		found.Outcome = Present
	}
	return found
}

// HasOthersBeneath is that of the policy.Delegation.
func (b *Book) HasOthersBeneath(t id.Tenant, n Name) bool {
	return b.delegation != nil && b.delegation.HasOthersBeneath(t, n.Text)
}

func (b *Book) resolve(t id.Tenant, n Name, most int, asked id.Version) Result {
	p := b.page(t)
	e, known := p.entries.Get(n)
	if !known || e.doubted && e.At < asked {
		return Result{}
	}
	head, unedited := b.at.Behind.HeadOf(t, b.at.Head), e.At >= min(asked, p.editedAt)
	switch {
	case e.Target.VM != 0:
		if v, _ := b.directory.VMAt(t, e.Target.Addr); v.ID == e.Target.VM {
			return Result{Present, []policy.Addr{e.Target.Addr}}
		}
		if head < e.At {
			return Result{Outcome: Early}
		}
		return Result{} // Another may have the name by now.
	case e.Quarantined:
	case e.Target.Group != 0:
		if head < e.MembersFrom {
			return Result{Outcome: Early}
		}
		switch addrs, serves := b.members(p, e.Target.Group, most); {
		case !serves:
			return Result{Outcome: Unserved}
		case len(addrs) > 0:
			return Result{Present, addrs}
		case e.HasMembers && head < e.At:
			return Result{Outcome: Early}
		case e.HasMembers && unedited:
			return Result{}
		}
	case !e.isSaved() && !unedited:
		return Result{}
	}
	return Result{Outcome: e.withNoAddress(unedited)}
}

// withNoAddress goes by the names beneath. Any edit may have taken the last of those.
func (e *entry) withNoAddress(unedited bool) Outcome {
	switch {
	case !e.HasChildren && !e.MayHaveChildren:
		return Absent
	case e.HasChildren && unedited:
		return Present
	}
	return Unknown
}
