package vm

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// FlowsQuery asks a host what it knows of one VM's flows. The VM may be elsewhere, since the responder's host keeps a flow's record.
type FlowsQuery struct {
	Tenant id.Tenant
	VM     policy.End
	// Peers, if there are any, are the only addresses of interest.
	Peers []policy.Addr
	Limit int
	// Since is the age of the oldest refusal of interest.
	Since time.Duration
}

// Wants reports whether the flows with an address are of interest.
func (q *FlowsQuery) Wants(peer policy.Addr) bool {
	return len(q.Peers) == 0 || slices.Contains(q.Peers, peer)
}

// Flows answers a FlowsQuery. Each peer and direction in it is as the VM that was asked about sees it.
type Flows struct {
	Connections []Connection
	Refusals    []flow.Refusal
	// These count those beyond the limit too.
	AllConnections, AllRefusals int
	// RefusalsLost says that newer refusals have replaced recent ones.
	RefusalsLost bool
	// Here says that the VM runs on this host.
	Here bool
}

// Connection is a live flow.
type Connection struct {
	flow.Carried
	Idle time.Duration
	// Public is what the peer of a masqueraded flow sees.
	Public policy.Endpoint
	// Names are some for which the VM was given an outside peer's address. Domains are all the patterns of its rules that cover any.
	Names   []string
	Domains []domain.Digest
}

// Add takes in another answer, and keeps the latest of both.
func (f *Flows) Add(more *Flows, limit int) {
	f.Connections = Latest(append(f.Connections, more.Connections...), limit, func(c Connection) time.Duration { return c.Idle })
	f.Refusals = Latest(append(f.Refusals, more.Refusals...), limit, func(r flow.Refusal) time.Duration { return r.Age })
	f.AllConnections += more.AllConnections
	f.AllRefusals += more.AllRefusals
	f.RefusalsLost, f.Here = f.RefusalsLost || more.RefusalsLost, f.Here || more.Here
}

// Latest sorts a list by age, and cuts it to a limit.
func Latest[T any](list []T, limit int, age func(T) time.Duration) []T {
	slices.SortFunc(list, func(a, b T) int { return cmp.Compare(age(a), age(b)) })
	return list[:min(len(list), limit)]
}

// Period is a stretch of the time that the controllers agree on. It includes both of its ends.
type Period struct{ From, Until policy.Time }

// Overlaps reports whether the two have a moment in common.
func (p Period) Overlaps(q Period) bool { return p.From <= q.Until && q.From <= p.Until }

// Without returns the parts of the period that none of the others covers. It sorts those.
func (p Period) Without(others []Period) (left []Period) {
	slices.SortFunc(others, func(a, b Period) int { return cmp.Compare(a.From, b.From) })
	for _, o := range others {
		if p.From > p.Until || !p.Overlaps(o) {
			continue
		}
		if o.From > p.From {
			left = append(left, Period{p.From, o.From - 1})
		}
		p.From = o.Until + 1
	}
	if p.From <= p.Until {
		left = append(left, p)
	}
	return left
}

// PortQuery asks a host whose flows left from a port of a NAT address.
type PortQuery struct {
	Public policy.Endpoint
	During Period
	// The public port, the protocol, and each part of the peer, narrows the search unless it is zero.
	Peer  policy.Endpoint
	Proto uint8
}

// Matches reports whether a flow is one that the query asks for, at whatever time.
func (q *PortQuery) Matches(u nat.Use) bool {
	return u.Public.Addr == q.Public.Addr && cmp.Or(q.Public.Port, u.Public.Port) == u.Public.Port && cmp.Or(q.Proto, u.Proto) == u.Proto &&
		cmp.Or(q.Peer.Addr, u.Peer.Addr) == u.Peer.Addr && cmp.Or(q.Peer.Port, u.Peer.Port) == u.Peer.Port
}

// These bound the flows in one answer. Each tenant's first is listed whatever they say, so that a flood hides no other tenant.
const (
	MaxPortUsers    = 500
	MaxPortUsesOfVM = 20
)

// PortUsers answers a PortQuery.
type PortUsers struct {
	Flows []PortUse
	// More says that some flows are left out, as MaxPortUsers explains.
	More bool
	// Covered are the periods in which the host had the address and logged all its VMs, but for those that are Unlogged.
	Covered  []Period
	Unlogged []Sender
}

// Sender is a VM, which may be gone by now.
type Sender struct {
	Tenant id.Tenant
	VM     id.VM
}

// PortUse is a flow, and the first and last times at which it is known to have had its port. It may have sent for nat.NoteEvery longer.
type PortUse struct {
	Sender
	nat.Use
	Period
}

// Add joins the records of one flow.
func (p *PortUsers) Add(u PortUse) {
	var ofTenant, ofVM int
	for i := range p.Flows {
		f := &p.Flows[i]
		if f.Tenant != u.Tenant {
			continue
		}
		ofTenant++
		if f.VM != u.VM {
			continue
		}
		ofVM++
		if f.Use == u.Use {
			f.Period = Period{min(f.From, u.From), max(f.Until, u.Until)}
			return
		}
	}
	if ofTenant == 0 || ofVM < MaxPortUsesOfVM && len(p.Flows) < MaxPortUsers {
		p.Flows = append(p.Flows, u)
	} else {
		p.More = true
	}
}
