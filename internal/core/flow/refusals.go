package flow

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Refusal counts the packets of one kind that a VM's host has dropped.
type Refusal struct {
	RefusalKey
	// Caller is the source port of the last one, and Age how long ago that came.
	Caller  uint16
	Age     time.Duration
	Packets uint64
	// Names are some for which the VM was given the peer's address. Only a listing sets them.
	Names []string
}

// RefusalKey is what the packets of a Refusal share.
type RefusalKey struct {
	Peer policy.Addr
	// Service is the destination port, or a policy.ICMPPort.
	Service uint16
	Proto   uint8
	Reason  packet.Reason
	// Inbound says that the packets were on their way to the VM. Otherwise it sent them.
	Inbound bool
	// Name is what a refused query asked for.
	Name string
}

// A Lane is a part of a VM's log of refusals. A sender writes in one lane alone, so its flood leaves the others as they are.
type Lane int

// The VM's own packets have one lane. Outsiders share a few by their addresses, and so do the tenant's other VMs.
// The last lane has the queries that the host would not pass on.
const (
	OutsideLanes, PeerLanes = 8, 16

	OwnLane          Lane = 0
	FirstOutsideLane Lane = 1
	FirstPeerLane         = FirstOutsideLane + OutsideLanes
	QueryLane             = FirstPeerLane + PeerLanes
	Lanes                 = QueryLane + 1

	// LaneSize is how many kinds of refusal a lane holds. A new kind replaces the one that it has held longest.
	LaneSize = 32
)

// PeerLane is where other VMs' logs have the packets of the VM with this address.
func PeerLane(a policy.Addr) Lane { return FirstPeerLane + Lane(a%PeerLanes) }

// Refused is what a lane holds.
type Refused struct {
	List []Refusal
	// Lost says that it has replaced some, and LostAge how long ago the last packet of those came.
	Lost    bool
	LostAge time.Duration
}

// RefusalLog is one VM's. It owns no memory until it is used.
type RefusalLog struct{ lanes map[Lane]*lane }

type lane struct {
	entries []refusalEntry
	added   int
	lostAt  time.Duration
}

type refusalEntry struct {
	Refusal
	at time.Duration
	// sender keeps an address's next VM from adding to the last one's count.
	sender id.VM
}

// Note logs a dropped packet, unless it shows no address or port. sender is zero unless it is known to come from a VM.
func (l *RefusalLog) Note(p *packet.Packet, reason packet.Reason, inbound bool, sender id.VM, now time.Duration) {
	if reason == packet.NotIPv4 || reason == packet.Malformed || p.Offset != 0 {
		return
	}
	start := p.Start()
	call, _ := keyOfCall(&start.Header, policy.End{}, outbound)
	k, in := RefusalKey{Peer: p.Src, Service: call.service, Proto: p.Proto, Reason: reason, Inbound: inbound}, PeerLane(p.Src)
	if !inbound {
		k.Peer, in = p.Dst, OwnLane
	} else if sender == 0 {
		in = FirstOutsideLane + Lane(p.Src%OutsideLanes)
	}
	l.note(in, k, sender, call.caller, now)
}

// NoteQuery logs a name that the VM may not ask a resolver for.
func (l *RefusalLog) NoteQuery(resolver policy.Addr, proto policy.Proto, name domain.Name, reason packet.Reason, now time.Duration) {
	l.note(QueryLane, RefusalKey{Peer: resolver, Service: policy.DNSPort, Proto: uint8(proto), Reason: reason, Name: Shown(name.Text)}, 0, 0, now)
}

func (l *RefusalLog) note(in Lane, k RefusalKey, sender id.VM, caller uint16, now time.Duration) {
	if l.lanes == nil {
		l.lanes = map[Lane]*lane{}
	}
	if l.lanes[in] == nil {
		l.lanes[in] = new(lane)
	}
	e := l.lanes[in].entry(k, sender)
	e.Caller, e.at = caller, now
	e.Packets++
}

func (l *lane) entry(k RefusalKey, sender id.VM) *refusalEntry {
	if i := slices.IndexFunc(l.entries, func(e refusalEntry) bool { return e.RefusalKey == k && e.sender == sender }); i >= 0 {
		return &l.entries[i]
	}
	if l.added < LaneSize {
		l.entries = append(l.entries, refusalEntry{})
	}
	e := &l.entries[l.added%LaneSize]
	l.added++
	l.lostAt, *e = max(l.lostAt, e.at), refusalEntry{Refusal: Refusal{RefusalKey: k}, sender: sender}
	return e
}

// Read returns a lane's refusals, in no order.
func (l *RefusalLog) Read(in Lane, now time.Duration) (out Refused) {
	found := l.lanes[in]
	if found == nil {
		return out
	}
	for _, e := range found.entries {
		e.Age = now - e.at
		out.List = append(out.List, e.Refusal)
	}
	out.Lost, out.LostAge = found.added > LaneSize, now-found.lostAt
	return out
}
