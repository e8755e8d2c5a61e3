package policy

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Side is one of the three allow lists of a VM.
type Side uint8

// A flow passes if the initiator is on its responder's Accepts and Reachable lists for
// that service. An initiator outside the pools needs only Accepts, and a responder there only Sends.
const (
	Accepts   Side = iota // the VM's ingress rules
	Sends                 // the VM's egress rules
	Reachable             // the egress rules of others that lead to the VM
	sides
)

// Peer picks the other ends that an entry of a list is for: the steady members of
// Group or, if that is zero, the addresses in CIDR.
type Peer struct {
	Group id.Group
	CIDR  Prefix
	// Exception marks an entry for one VM that no single entry of the others allows
	// over the whole window. A Reachable list has only these, groups and the block of all addresses.
	Exception bool
	// Phase is zero for most entries. A peer is on a list for a service if an entry of phase
	// zero allows it, or if for each phase from 1 to Phases an entry of that phase does.
	Phase uint8
}

// Phases is how many stretches a list can cut the window into.
const Phases = 4

// ListSink is told how allow lists change. It may keep what it is given.
type ListSink interface {
	// Member reports a change at an address. A VM is a member while the whole window has it
	// at that address on one host, and its Groups, in order, are the steady ones: those
	// that it is in throughout. ID is zero for none.
	Member(VM)
	// Entry sets an entry in the list of a member on this host. No services removes it.
	Entry(local Addr, side Side, peer Peer, services Services)
}

// Lists turns a tenant's window into plain allow lists for the VMs of one host,
// for a filter that knows nothing of versions. They give the verdicts of
// Table.Judge, and are kept up at the cost of what changes.
type Lists struct {
	table *Table
	host  id.Host
	sink  ListSink

	members map[Addr]VM
	inGroup map[id.Group][]Addr // steady members
	// unsettled holds the members whose groups change within the window.
	unsettled map[Addr]struct{}
	locals    map[Addr]*local
	// pending lists, in the order of versions, what to look at again once the floor gets there.
	pending []touch
	decoder Decoder
}

// touch names a group's rules with one direction and peer or, if group is zero, an address.
type touch struct {
	version   id.Version
	addr      Addr
	group     id.Group
	direction Direction
	peer      Peer
}

func peerOf(r *Rule) Peer { return Peer{Group: r.Peer, CIDR: r.CIDR} }

// NewLists tells the sink the whole of a table's lists. Call Edited after every later change to the table.
func NewLists(t *Table, host id.Host, sink ListSink) *Lists {
	l := &Lists{
		table: t, host: host, sink: sink, members: make(map[Addr]VM, t.Len()),
		inGroup: map[id.Group][]Addr{}, unsettled: map[Addr]struct{}{}, locals: map[Addr]*local{},
	}
	await := func(life Span, place touch) {
		for _, place.version = range [...]id.Version{life.From, life.To} {
			if place.version > t.floor && place.version != id.Forever {
				l.pending = append(l.pending, place)
			}
		}
	}
	for a, spans := range t.varied.all() {
		for _, s := range spans {
			await(s.Span, touch{addr: a})
		}
	}
	for g, rules := range t.rules.all() {
		for _, r := range rules {
			await(r.Span, touch{group: g, direction: r.Direction, peer: peerOf(&r.Rule)})
		}
	}
	slices.SortFunc(l.pending, func(a, b touch) int { return cmp.Compare(a.version, b.version) })
	for a := range t.Addrs() {
		l.updateMember(a)
	}
	for a := range l.locals {
		l.updateLocal(a, nil, []Addr{a})
	}
	return l
}

// Edited catches up with the table after it has taken these ops, and perhaps a new floor.
func (l *Lists) Edited(ops []byte) {
	var rules []touch
	var addrs []Addr
	note := func(t touch) {
		if t.group != 0 {
			rules = append(rules, t)
		} else {
			addrs = append(addrs, t.addr)
		}
	}
	for ; len(l.pending) > 0 && l.pending[0].version <= l.table.floor; l.pending = l.pending[1:] {
		note(l.pending[0])
	}
	for l.decoder.Reset(ops); l.decoder.Next(); {
		op, t := &l.decoder.Op, touch{version: l.decoder.Version}
		if op.Kind == PutVM || op.Kind == DeleteVM {
			t.addr = op.VM.Addr
		} else {
			t.group, t.direction, t.peer = op.Group, op.Rule.Direction, peerOf(&op.Rule)
		}
		if note(t); t.version > l.table.floor {
			l.pending = append(l.pending, t)
		}
	}
	slices.Sort(addrs)
	addrs = slices.Compact(addrs)
	for _, a := range addrs {
		l.updateMember(a)
	}
	for a := range l.locals {
		l.updateLocal(a, rules, addrs)
	}
}

// Clear tells the sink that every entry is gone, and says nothing of members. The Lists are of no further use.
func (l *Lists) Clear() {
	for a := range l.locals {
		l.dropLocal(a)
	}
}

// Member returns the address's member, as ListSink.Member would report it.
func (t *Table) Member(a Addr) VM {
	var b binding
	vm, host := t.find(a, &b)
	if vm == 0 {
		return VM{Addr: a}
	}
	first, _ := b.groupsAt(t.floor)
	steady := slices.DeleteFunc(slices.Clone(first), func(g id.Group) bool {
		return slices.ContainsFunc(b.varied, func(s VMSpan) bool { return s.From < s.To && !slices.Contains(s.Groups, g) })
	})
	slices.Sort(steady)
	return VM{ID: vm, Addr: a, Host: host, Groups: steady}
}

func (l *Lists) updateMember(a Addr) {
	was, is := l.members[a], l.table.Member(a)
	if is.ID != 0 && len(l.table.varied.get(a)) > 1 {
		l.unsettled[a] = struct{}{}
	} else {
		delete(l.unsettled, a)
	}
	same := was.ID == is.ID && was.Host == is.Host
	if same && slices.Equal(was.Groups, is.Groups) {
		return
	}
	for _, g := range was.Groups {
		if !slices.Contains(is.Groups, g) {
			l.leave(g, a)
		}
	}
	for _, g := range is.Groups {
		if !slices.Contains(was.Groups, g) {
			l.inGroup[g] = append(l.inGroup[g], a)
		}
	}
	if l.members[a] = is; is.ID == 0 {
		delete(l.members, a)
	}
	if !same {
		l.dropLocal(a)
		if is.ID != 0 && is.Host == l.host {
			l.locals[a] = newLocal(l, a)
		}
	}
	l.sink.Member(is)
}

func (l *Lists) leave(g id.Group, a Addr) {
	in := l.inGroup[g]
	last := len(in) - 1
	in[slices.Index(in, a)] = in[last]
	if l.inGroup[g] = in[:last]; last == 0 {
		delete(l.inGroup, g)
	}
}

func (l *Lists) dropLocal(a Addr) {
	if v := l.locals[a]; v != nil {
		for side := range sides {
			v.lists[side].clear()
		}
		delete(l.locals, a)
	}
}

// updateLocal brings one VM's lists up to date with these rules and these addresses.
func (l *Lists) updateLocal(a Addr, rules []touch, addrs []Addr) {
	v := l.locals[a]
	var changed [sides]map[Peer][]piece
	redo := func(side Side, peer Peer) {
		if changed[side] == nil {
			changed[side] = map[Peer][]piece{}
		}
		if _, done := changed[side][peer]; done {
			return
		}
		if side == Reachable {
			changed[side][peer] = l.piecesTowards(a, v.spans, peer.Group)
		} else {
			changed[side][peer] = l.ownPieces(v, side, peer)
		}
	}
	if slices.Contains(addrs, a) {
		arrived, before := v.spans == nil, v.groups
		v.spans = l.spans(a)
		v.groups = groupsEver(v.spans)
		for _, side := range [...]Side{Accepts, Sends} {
			for peer := range v.lists[side].pieces {
				redo(side, peer)
			}
		}
		for g, rules := range l.table.rules.all() {
			own := slices.Contains(v.groups, g)
			for i := range rules {
				r := &rules[i]
				if own {
					redo(ownSide(r.Direction), peerOf(&r.Rule))
				}
				if r.Direction == Egress && (arrived || slices.Contains(before, r.Peer) || slices.Contains(v.groups, r.Peer)) {
					redo(Reachable, Peer{Group: g})
				}
			}
		}
	}
	for _, t := range rules {
		if slices.Contains(v.groups, t.group) {
			redo(ownSide(t.direction), t.peer)
		}
		if t.direction == Egress {
			redo(Reachable, Peer{Group: t.group})
		}
	}
	for side := range sides {
		v.lists[side].update(changed[side], addrs)
	}
}

func ownSide(d Direction) Side {
	if d == Ingress {
		return Accepts
	}
	return Sends
}

// spans returns an address's forms, with lives as pieces have them.
func (l *Lists) spans(a Addr) []VMSpan {
	spans := slices.Clone(l.table.Spans(a))
	for i := range spans {
		spans[i].Span = l.fromFloor(spans[i].Span)
	}
	return spans
}

func (l *Lists) fromFloor(s Span) Span {
	if s.From <= l.table.floor {
		s.From = 0
	}
	return s
}

// lives calls yield with each longest stretch for which a VM is in a group.
func lives(spans []VMSpan, g id.Group, yield func(Span)) {
	var run Span
	for _, s := range spans {
		if !slices.Contains(s.Groups, g) {
			continue
		}
		if s.From != run.To {
			if run.From < run.To {
				yield(run)
			}
			run.From = s.From
		}
		run.To = s.To
	}
	if run.From < run.To {
		yield(run)
	}
}

// groupsEver returns the groups that a VM is in at any version.
func groupsEver(spans []VMSpan) []id.Group {
	var groups []id.Group
	for _, s := range spans {
		groups = append(groups, s.Groups...)
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

func appendWithin(pieces []piece, p piece, life Span) []piece {
	if p, ok := p.within(life); ok {
		return append(pieces, p)
	}
	return pieces
}

// ownPieces cuts a VM's rules for one peer to its memberships.
func (l *Lists) ownPieces(v *local, side Side, peer Peer) (pieces []piece) {
	for _, g := range v.groups {
		rules := l.table.rules.get(g)
		for i := range rules {
			if r := &rules[i]; peerOf(&r.Rule) == peer && ownSide(r.Direction) == side {
				lives(v.spans, g, func(life Span) { pieces = appendWithin(pieces, piece{r.services(), l.fromFloor(r.Span)}, life) })
			}
		}
	}
	return pieces
}

// piecesTowards cuts a group's egress rules to the versions at which they lead to a VM.
func (l *Lists) piecesTowards(a Addr, spans []VMSpan, g id.Group) []piece {
	var pieces []piece
	for _, r := range l.table.rules.get(g) {
		switch p := (piece{r.services(), l.fromFloor(r.Span)}); {
		case r.Direction != Egress:
		case r.Peer != 0:
			lives(spans, r.Peer, func(life Span) { pieces = appendWithin(pieces, p, life) })
		case r.CIDR.Contains(a):
			pieces = appendWithin(pieces, p, wholeWindow)
		}
	}
	return pieces
}
