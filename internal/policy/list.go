package policy

import (
	"maps"
	"slices"
)

// list is one allow list of one VM.
//
// A peer's entry holds what its pieces allow at every version, which covers a
// rule swapped for another with the same peer. A flow can also be handed from
// one peer's piece to another's, or rely on a membership that does not last the
// window. The VMs to which that can happen get exceptions.
type list struct {
	*Lists
	local Addr
	side  Side

	pieces   map[Peer][]piece
	changing map[Peer]struct{} // the peers with a partial piece
	blocks   map[Prefix]struct{}
	// handedOver holds the members of both peers of a handover.
	handedOver map[Addr]struct{}
	entries    map[Peer]Services // what the sink has been told
}

func newLocal(l *Lists, a Addr) *[sides]list {
	var lists [sides]list
	for side := range sides {
		lists[side] = list{
			Lists: l, local: a, side: side, pieces: map[Peer][]piece{},
			changing: map[Peer]struct{}{}, blocks: map[Prefix]struct{}{}, entries: map[Peer]Services{},
		}
	}
	return &lists
}

func (l *list) set(peer Peer, services Services) {
	if slices.Equal(l.entries[peer], services) {
		return
	}
	if l.entries[peer] = services; len(services) == 0 {
		delete(l.entries, peer)
	}
	l.sink.Entry(l.local, l.side, peer, services)
}

func (l *list) clear() {
	for peer := range l.entries {
		l.set(peer, nil)
	}
}

// replacing makes pieces remove the peers that it does not name.
func (l *list) replacing(pieces map[Peer][]piece) map[Peer][]piece {
	for peer := range l.pieces {
		if _, ok := pieces[peer]; !ok {
			pieces[peer] = nil
		}
	}
	return pieces
}

// update takes new pieces for some peers, and the news that the VMs at some addresses have changed.
func (l *list) update(pieces map[Peer][]piece, addrs map[Addr]bool) {
	maps.DeleteFunc(pieces, func(peer Peer, p []piece) bool { return slices.Equal(l.pieces[peer], p) })
	if len(pieces)+len(addrs) == 0 {
		return
	}
	for peer, p := range pieces {
		l.store(peer, p)
	}
	before := l.handedOver
	redone := l.settleHandovers()
	maps.Copy(redone, pieces)

	for a := range addrs {
		l.except(a)
	}
	for _, affected := range []map[Addr]struct{}{before, l.handedOver} {
		for a := range affected {
			_, was := before[a]
			if _, is := l.handedOver[a]; was != is || l.concerns(redone, a) {
				l.except(a)
			}
		}
	}
	if len(redone) > 0 {
		for a := range l.unsettled {
			if l.concerns(redone, a) {
				l.except(a)
			}
		}
	}
}

func (l *list) store(peer Peer, pieces []piece) {
	l.pieces[peer] = pieces
	if peer.Group == 0 {
		l.blocks[peer.CIDR] = struct{}{}
	}
	if len(pieces) == 0 {
		delete(l.pieces, peer)
		if peer.Group == 0 {
			delete(l.blocks, peer.CIDR)
		}
	}
	if slices.ContainsFunc(pieces, piece.partial) {
		l.changing[peer] = struct{}{}
	} else {
		delete(l.changing, peer)
		l.set(peer, always(pieces))
	}
}

// settleHandovers sets the entries of the changing peers, and returns those that it altered.
//
// A peer takes as its own the pieces of the partners that it lies inside. That is all
// that a chain of blocks needs, since blocks nest, and it makes narrowing one rule
// cost one entry, however large the group.
func (l *list) settleHandovers() map[Peer][]piece {
	partners := map[Peer][]Peer{}
	for a := range l.changing {
		for b := range l.changing {
			if a != b && handsOver(l.pieces[a], l.pieces[b]) {
				partners[a], partners[b] = append(partners[a], b), append(partners[b], a)
			}
		}
	}
	altered := map[Peer][]piece{}
	l.handedOver = map[Addr]struct{}{}
	for peer := range l.changing {
		pieces := l.pieces[peer]
		for other := range partners {
			if len(partners[peer]) > 0 && other != peer && l.inside(peer, other) {
				pieces = slices.Concat(pieces, l.pieces[other])
			}
		}
		if services := always(pieces); !slices.Equal(l.entries[peer], services) {
			l.set(peer, services)
			altered[peer] = nil
		}
		for _, other := range partners[peer] {
			lonePair := len(partners[peer]) == 1 && len(partners[other]) == 1
			if !lonePair || !l.inside(peer, other) && !l.inside(other, peer) {
				l.noteShared(peer, other)
			}
		}
	}
	return altered
}

// handsOver reports whether a service that ends among the first pieces goes on in one that started among the second.
func handsOver(first, second []piece) bool {
	for _, a := range first {
		for _, b := range second {
			if b.From > 0 && b.From <= a.To && a.To < b.To && a.overlaps(b.ServiceRange) {
				return true
			}
		}
	}
	return false
}

func (l *list) picks(peer Peer, a Addr) bool {
	if peer.Group == 0 {
		return peer.CIDR.Contains(a)
	}
	return slices.Contains(l.members[a].Groups, peer.Group)
}

// inside reports whether everything that one peer picks, the other does too.
func (l *list) inside(inner, outer Peer) bool {
	if inner.Group == 0 {
		return outer.Group == 0 && outer.CIDR.Bits <= inner.CIDR.Bits && outer.CIDR.Contains(inner.CIDR.Addr)
	}
	return !slices.ContainsFunc(l.inGroup[inner.Group], func(a Addr) bool { return !l.picks(outer, a) })
}

// noteShared adds the members that a group shares with another peer to handedOver.
// It leaves the work to the other if that is a smaller group.
func (l *list) noteShared(peer, other Peer) {
	members := l.inGroup[peer.Group]
	if other.Group != 0 && len(l.inGroup[other.Group]) < len(members) {
		return
	}
	for _, a := range members {
		if l.picks(other, a) {
			l.handedOver[a] = struct{}{}
		}
	}
}

// concerns reports whether any of the peers picks a VM at some version.
func (l *list) concerns(peers map[Peer][]piece, a Addr) bool {
	for peer := range peers {
		if l.picks(peer, a) || slices.ContainsFunc(l.table.varied[a], func(s VMSpan) bool { return slices.Contains(s.Groups, peer.Group) }) {
			return true
		}
	}
	return false
}

// except gives an address the exception that it needs, if any.
func (l *list) except(a Addr) {
	var exact Services
	_, unsettled := l.unsettled[a]
	if _, handedOver := l.handedOver[a]; unsettled || handedOver {
		var pieces []piece
		var plain []ServiceRange
		for block := range l.blocks {
			if peer := (Peer{CIDR: block}); block.Contains(a) {
				pieces, plain = append(pieces, l.pieces[peer]...), append(plain, l.entries[peer]...)
			}
		}
		spans := l.spans(a)
		for _, g := range groupsEver(spans) {
			peer := Peer{Group: g}
			lives(spans, g, func(life Span) {
				for _, p := range l.pieces[peer] {
					pieces = appendWithin(pieces, p, life)
				}
			})
			if l.picks(peer, a) {
				plain = append(plain, l.entries[peer]...)
			}
		}
		if exact = always(pieces); slices.Equal(exact, union(plain)) {
			exact = nil
		}
	}
	l.set(Peer{CIDR: Prefix{a, 32}, Exception: true}, exact)
}
