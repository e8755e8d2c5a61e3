package policy

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// MayAllow reports whether some version of the window could allow one end's side of a flow.
// It ignores when the facts lived, and stops reading a long window, so it errs only towards yes. covering has the patterns that cover the peer's names.
func (t *Table) MayAllow(d Direction, own, peer Addr, proto Proto, port uint16, covering ...domain.Digest) bool {
	const mostChanges = 1 << 14
	read := 0
	groupsOf := func(a Addr) map[id.Group]bool {
		var buf [packedGroups]id.Group
		groups := map[id.Group]bool{}
		for b, more := t.newest(a), true; more && read <= mostChanges; more = t.older(&b) {
			for _, g := range t.unpack(a, &b.vm, &buf).Groups {
				groups[g] = true
				read++
			}
		}
		return groups
	}
	ownGroups, peerGroups := groupsOf(own), groupsOf(peer)
	for _, e := range t.entriesOf(nil, peer) {
		peerGroups[e.list] = true
	}
	t.visitDomains(func(_ Span, start, _ Op) {
		if slices.Contains(covering, start.Digest) {
			peerGroups[start.Group] = true
		}
	})
	matches := func(p *packedRule) bool {
		r := p.unpack()
		return (r.Peer == 0 && peer != ServiceAddr || peerGroups[r.Peer]) && r.Matches(d, proto, port, peer, []id.Group{r.Peer})
	}
	for name := range ownGroups {
		g := t.groups.Get(name)
		for i := range g.rules {
			if matches(&g.rules[i]) {
				return true
			}
		}
		for c := range t.changes(&g) {
			read++
			if read > mostChanges || matches(&c.rule) {
				return true
			}
		}
	}
	return read > mostChanges
}
