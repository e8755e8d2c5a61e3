package policy

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A handover is a version at which a service ends for one peer and goes on for another,
// as when a rule for 10.0.0.0/8 is narrowed to a group. Only what both peers pick keeps it.
//
// To list those VMs would cost the size of a group. So the window is cut there into
// phases that must each allow a flow. Only when the phases run out are the VMs listed.
type handover struct {
	from, to Peer
	at       id.Version
}

func handovers(pieces map[Peer][]piece) (all []handover) {
	type start struct {
		Peer
		piece
	}
	var starts []start
	for peer, ofPeer := range pieces {
		for _, p := range ofPeer {
			if p.From > 0 {
				starts = append(starts, start{peer, p})
			}
		}
	}
	for peer, ofPeer := range pieces {
		for _, p := range ofPeer {
			for i := 0; i < len(starts) && p.To != id.Forever; i++ {
				if s := &starts[i]; s.From <= p.To && p.To < s.To && s.Peer != peer && p.overlaps(s.ServiceRange) {
					all = append(all, handover{peer, s.Peer, p.To})
				}
			}
		}
	}
	return all
}

// settleHandovers sets the entries of the later phases, and handedOver.
func (l *list) settleHandovers() {
	changing := map[Peer][]piece{}
	for peer := range l.changing {
		changing[peer] = l.pieces[peer]
	}
	before := l.phased
	l.phased, l.handedOver, l.crowded = map[Peer]Services{}, map[Addr]struct{}{}, false
	if all := handovers(changing); len(all) > 0 {
		involved := map[Peer][]piece{}
		for _, h := range all {
			involved[h.from], involved[h.to] = changing[h.from], changing[h.to]
		}
		edges := slices.Concat([]id.Version{0}, l.cuts(all), []id.Version{id.Forever})
		for i := range Phases {
			if phase := uint8(i + 1); i+1 < len(edges) {
				l.settlePhase(phase, stretch(involved, Span{edges[i], edges[i+1]}))
			} else {
				l.phased[Peer{Phase: phase}] = Services{EveryService}
			}
		}
	}
	for peer := range before {
		l.set(peer, l.phased[peer])
	}
	for peer, services := range l.phased {
		l.set(peer, services)
	}
}

// cuts picks, in order, the versions whose handovers could have the most VMs to list.
func (l *list) cuts(all []handover) []id.Version {
	cost := map[id.Version]int{}
	for _, h := range all {
		members, _ := l.smaller(h)
		cost[h.at] += len(members)
	}
	versions := slices.SortedFunc(maps.Keys(cost), func(a, b id.Version) int { return cmp.Or(cost[b]-cost[a], cmp.Compare(a, b)) })
	versions = versions[:min(len(versions), Phases-1)]
	slices.Sort(versions)
	return versions
}

// smaller returns the members of a handover's smaller group, if it has a group, and its other peer.
func (l *list) smaller(h handover) ([]Addr, Peer) {
	from, to := l.inGroup[h.from.Group], l.inGroup[h.to.Group]
	if h.to.Group == 0 || h.from.Group != 0 && len(from) < len(to) {
		return from, h.to
	}
	return to, h.from
}

// stretch returns the pieces as they would be if some versions were the whole window.
func stretch(pieces map[Peer][]piece, versions Span) map[Peer][]piece {
	cut := map[Peer][]piece{}
	for peer, ofPeer := range pieces {
		for _, p := range ofPeer {
			p, ok := p.within(versions)
			if p.From == versions.From {
				p.From = 0
			}
			if p.To == versions.To {
				p.To = id.Forever
			}
			if ok {
				cut[peer] = append(cut[peer], p)
			}
		}
	}
	return cut
}

func (l *list) settlePhase(phase uint8, pieces map[Peer][]piece) {
	listed := map[[2]Peer]bool{}
	var blocks []Peer
	for _, h := range handovers(pieces) {
		for _, peer := range [...]Peer{h.from, h.to} {
			if peer.Group == 0 && !slices.Contains(blocks, peer) {
				blocks = append(blocks, peer)
			}
		}
		if listed[[2]Peer{h.from, h.to}] {
			continue
		}
		listed[[2]Peer{h.from, h.to}], l.crowded = true, true
		members, other := l.smaller(h)
		for _, a := range members {
			if l.picks(other, a) {
				l.handedOver[a] = struct{}{}
			}
		}
	}
	for peer, own := range pieces {
		// Blocks nest, so among them it is enough that each takes on the pieces of those around it.
		for _, other := range blocks {
			if peer.Group == 0 && other.CIDR.Bits < peer.CIDR.Bits && other.CIDR.Contains(peer.CIDR.Addr) {
				own = slices.Concat(own, pieces[other])
			}
		}
		peer.Phase = phase
		l.phased[peer] = always(own)
	}
}
