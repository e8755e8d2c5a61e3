package names

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// An Outcome is what a host knows of a name.
type Outcome uint8

// Only the last two are answers.
const (
	// Unknown calls for a question to a controller.
	Unknown Outcome = iota
	// Early calls for an update: the controller has answered from a version that the host lacks.
	Early
	// Unserved says that the host lacks its lease, or the tenant.
	Unserved
	// Unheld says that no VM has the name. Whether any lies beneath it calls for a question.
	Unheld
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
	p := b.page(t)
	e, known := p.entryFor(n)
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
	case e.name.MayBeOperators():
		return Unheld
	}
	return Unknown
}

// entryFor gives a name's own entry, unless its stem's can stand in for one that is missing or in doubt.
func (p *page) entryFor(n Name) (*entry, bool) {
	own, known := p.entries.Get(n)
	if known && !own.doubted {
		return own, true
	}
	if e, listed := p.entries.Get(n.Stem()); listed && e.taken.Spares(n) && (!known || !e.doubted) {
		return e, true
	}
	return own, known
}
