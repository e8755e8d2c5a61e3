package policy

import (
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// list is one allow list of one VM.
//
// A peer's entry holds what its pieces allow at every version, which covers a
// rule swapped for another with the same peer. handover.go deals with a flow that
// passes from one peer's piece to another's. A VM whose memberships do not last
// the window gets an exception.
type list struct {
	*Lists
	local Addr
	side  Side

	pieces   map[Peer][]piece
	changing map[Peer]struct{} // the peers with a partial piece
	blocks   map[Prefix]struct{}
	// phased holds the entries of the later phases. crowded says that there are more handovers
	// than those can hold, and handedOver holds the VMs that need exceptions for that.
	phased     map[Peer]Services
	crowded    bool
	handedOver map[Addr]struct{}
	entries    map[Peer]Services // what the sink has been told
}

// local is a VM on the host.
type local struct {
	spans  []VMSpan
	groups []id.Group // at any version
	lists  [sides]list
}

func newLocal(l *Lists, a Addr) *local {
	var v local
	for side := range sides {
		v.lists[side] = list{
			Lists: l, local: a, side: side, pieces: map[Peer][]piece{},
			changing: map[Peer]struct{}{}, blocks: map[Prefix]struct{}{}, entries: map[Peer]Services{},
		}
	}
	return &v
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

// update takes new pieces for some peers, and the news that the VMs at some addresses have changed.
func (l *list) update(pieces map[Peer][]piece, addrs []Addr) {
	maps.DeleteFunc(pieces, func(peer Peer, p []piece) bool { return slices.Equal(l.pieces[peer], p) })
	if len(pieces)+len(addrs) == 0 {
		return
	}
	for peer, p := range pieces {
		l.store(peer, p)
	}
	before := l.handedOver
	if l.crowded || len(pieces) > 0 && (len(l.changing) > 1 || len(l.phased) > 0) {
		l.settleHandovers()
	}
	for _, a := range addrs {
		l.except(a)
	}
	for _, affected := range []map[Addr]struct{}{before, l.handedOver} {
		for a := range affected {
			_, was := before[a]
			if _, is := l.handedOver[a]; was != is || l.concerns(pieces, a) {
				l.except(a)
			}
		}
	}
	if len(pieces) > 0 {
		for a := range l.unsettled {
			if l.concerns(pieces, a) {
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
	}
	l.set(peer, always(pieces))
}

func (l *list) picks(peer Peer, a Addr) bool {
	if peer.Group == 0 {
		return peer.CIDR.Contains(a)
	}
	return slices.Contains(l.members[a].Groups, peer.Group)
}

// concerns reports whether any of the peers picks a VM at some version.
func (l *list) concerns(peers map[Peer][]piece, a Addr) bool {
	for peer := range peers {
		if l.picks(peer, a) || slices.ContainsFunc(l.table.varied.get(a), func(s VMSpan) bool { return slices.Contains(s.Groups, peer.Group) }) {
			return true
		}
	}
	return false
}

// plainSuffices reports whether no rule changes, and the VM is at some version in its steady groups alone.
func (l *list) plainSuffices(a Addr) bool {
	steady := len(l.members[a].Groups)
	return len(l.changing) == 0 && slices.ContainsFunc(l.table.varied.get(a), func(s VMSpan) bool { return s.From < s.To && len(s.Groups) == steady })
}

// except gives an address the exception that it needs, if any.
func (l *list) except(a Addr) {
	var exact Services
	_, unsettled := l.unsettled[a]
	if _, handedOver := l.handedOver[a]; handedOver || unsettled && !l.plainSuffices(a) {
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
