package filtertest

import (
	"math/rand/v2"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

// The address lists. One sorts before the groups, and the other after them.
const office, partners id.Group = 0x10000001, 0xe0000001

// put returns the edits that give one of red's lists these networks.
func (w *world) put(list id.Group, networks ...policy.Prefix) []policy.Op {
	was := w.lists[list]
	w.lists[list] = policy.NetworksOf(networks...)
	return policy.ListOps(list, was, w.lists[list])
}

func to(peer id.Group, s service) policy.Rule {
	r := from(peer, s)
	r.Direction = policy.Egress
	return r
}

func aSwapOfAListCutsOnlyWhatLeaves(w *world) {
	a := w.boot(red, w.h1, servers)
	leaves, stays, comes := outsider(w.h1, stranger), outsider(w.h1, stranger+1), outsider(w.h1, stranger+9)
	w.enforce(red, add(servers, from(office, dns)), add(servers, to(office, https)))
	w.refused(stays, a, dns)
	w.enforce(red, w.put(office, leaves.Addr.Network(32), stays.Addr.Network(32))...)
	w.refused(stays, a, https)
	w.refused(a, stays, dns)
	cut, kept := []conversation{w.open(leaves, a, dns), w.open(a, leaves, https)}, []conversation{w.open(stays, a, dns), w.open(a, stays, https)}

	swapped := w.change(red, w.put(office, stays.Addr.Network(30), comes.Addr.Network(32))...)
	for _, floor := range []id.Version{swapped - 1, swapped} {
		w.refused(comes, a, dns)
		w.raiseFloor(floor, w.h1)
		for range 2 {
			for i := range cut {
				cut[i].dropped()
				kept[i].passes()
			}
			w.reset(w.h1)
		}
	}
	w.open(comes, a, dns)
	w.enforce(red, w.put(office)...)
	kept[0].dropped()
}

// Each swap is large enough to be prepared.
func aLongSwapKeepsAllElse(w *world) {
	a, b := w.boot(red, w.h1, servers), w.boot(red, w.h1, spare)
	w.enforce(red, add(servers, from(office, dns)), add(spare, to(servers, https)), add(servers, from(spare, https)))
	stays := outsider(w.h1, stranger)
	kept, cut := []conversation{w.open(b, a, https)}, []conversation(nil)
	for turn := range policy.Addr(3) {
		passing := outsider(w.h1, stranger+2+turn)
		entries := []policy.Prefix{stays.Addr.Network(32), passing.Addr.Network(32)}
		for i := range policy.Addr(filter.LargeEdit / 4) {
			entries = append(entries, ((20+turn)<<24 + i<<8).Network(24))
		}
		w.refused(passing, a, dns)
		w.enforce(red, w.put(office, entries...)...)
		if turn == 0 {
			kept = append(kept, w.open(stays, a, dns))
		}
		for i := range kept {
			kept[i].passes()
		}
		for i := range cut {
			cut[i].dropped()
		}
		cut = append(cut, w.open(passing, a, dns))
	}
}

func entriesOfEverySizeHold(w *world) {
	a := w.boot(red, w.h1, servers)
	w.enforce(red, add(servers, from(office, dns)))
	for bits := range uint8(33) {
		w.enforce(red, w.put(office, stranger.Network(bits))...)
		w.open(outsider(w.h1, stranger), a, dns)
		if bits > 0 {
			w.enforce(red, w.put(office, (stranger^1<<(32-bits)).Network(bits))...)
			w.refused(outsider(w.h1, stranger), a, dns)
		}
	}
}

func aListHoldsOnlyTheOutside(w *world) {
	w.enforce(red, w.put(office, anywhere)...)
	w.pairs(func(client, server *guest) {
		w.enforce(red, add(servers, from(office, dns)), add(spare, to(office, dns)))
		w.open(outsider(w.host(server), stranger), server, dns)
		w.refused(client, server, dns)

		caller := w.boot(red, w.h1, spare)
		w.enforce(red, add(servers, allIngress))
		w.open(caller, outsider(w.h1, stranger), dns)
		for _, peer := range []*guest{server, outsider(w.h1, controller), outsider(w.h1, Office.Addr+1), outsider(w.h1, w.h2.Tunnel().Addr)} {
			w.refused(caller, peer, dns)
		}
	})
	// Another tenant's rule finds nothing under that id, and a block beats a list.
	w.enforce(blue, add(spare, from(office, dns)))
	w.refused(outsider(w.h1, stranger), w.boot(blue, w.h1, spare), dns)
	w.enforce(red, add(servers, from(office, dns)), block(all(policy.Both, stranger.Network(32))))
	w.refused(outsider(w.h1, stranger), w.boot(red, w.h1, servers), dns)
}

func aListAdmitsNoMasqueradedCaller(w *world) {
	server := w.publicSite()
	w.enforce(red, remove(servers, allIngress), add(servers, from(office, https)), add(servers, from(partners, https)))
	w.enforce(red, slices.Concat(w.put(office, w.h1.Tunnel().Addr.Network(32), w.h2.Tunnel().Addr.Network(32), otherSite.Network(32)), w.put(partners, anywhere))...)
	w.eachCaller(func(caller *guest) {
		if c := w.publicCall(caller, server, https); caller.Floating != 0 {
			c.passes()
		} else {
			c.stops(c.out)
		}
	})
}

// The lists are on all three shelves, and their ids are in no order.
func anAddressInTheMostListsIsInEach(w *world) {
	a, peer := w.boot(red, w.h1, servers), outsider(w.h1, stranger)
	listOf := func(i uint16) id.Group { return id.Group(i+1) * 0x9e3779b1 }
	for i := range uint16(policy.MostLists) {
		w.change(red, append(w.put(listOf(i), stranger.Network(uint8(32-2*i))), add(servers, from(listOf(i), service{policy.UDP, 100 + i})))...)
	}
	w.raiseFloor(w.head(), w.h1)
	// The window has one list more than any of its versions.
	w.change(red, slices.Concat(w.put(listOf(0)), w.put(office, stranger.Network(32)))...)
	w.push(w.h1)
	w.refused(peer, a, service{policy.UDP, 100})
	for i := uint16(1); i < policy.MostLists; i++ {
		w.open(peer, a, service{policy.UDP, 100 + i})
	}
}

// The window is as long as a controller lets it get. The clock stands still, so a costly verdict would soon be refused.
func anAddressThatIsHandedBetweenListsLosesNothing(w *world) {
	a, peer, lists := w.boot(red, w.h1, servers), outsider(w.h1, stranger), [2]id.Group{office, partners}
	w.enforce(red, append(w.put(office, stranger.Network(32)), add(servers, from(office, dns)), add(servers, from(partners, dns)))...)
	f := w.open(peer, a, dns)
	for turn := range policy.MostListTurns {
		w.change(red, slices.Concat(w.put(lists[turn%2]), w.put(lists[1-turn%2], stranger.Network(uint8(8+turn%25))))...)
	}
	w.push(w.h1)
	for now, i := w.net.Now(), 0; i < 20; i++ {
		w.net.Sleep(now.Sub(w.net.Now()))
		f.passes()
	}
}

func aListedEndIsBilledAndLimitedAsTheOutside(w *world) {
	a, caller := w.boot(red, w.h1, servers), outsider(w.h1, stranger)
	w.enforce(red, append(w.put(office, stranger.Network(24)), add(servers, from(office, dns)))...)
	f := w.flow(caller, a, dns)
	received, _ := w.flood(f.out, 100)
	sent, _ := w.flood(f.back, 108)
	w.net.Settle()
	if got, want := w.reading(w.h1, a).Traffic, (vm.Traffic{vm.ReceivedOutside: uint64(received * 100), vm.SentOutside: uint64(sent * 108)}); got != want {
		w.t.Errorf("the traffic is %v, want %v", got, want)
	}
	w.must(w.h1.Limit(a.ID, trickle))
	w.isHeld(f.out, 1200)
	w.isHeld(f.back, 1200)
}

func aListFollowsALiveMove(w *world) {
	server := w.boot(red, w.h1, servers)
	w.enforce(red, append(w.put(office, stranger.Network(32), (stranger+1).Network(32)), add(servers, from(office, https)))...)
	cut, kept := w.open(outsider(w.h1, stranger), server, https), w.open(outsider(w.h1, stranger+1), server, https)
	m := w.beginMove(server, w.h1, w.h2)
	m.pause()
	w.enforce(red, w.put(office, (stranger+1).Network(32))...)
	m.resume()
	cut.out.from.port, kept.out.from.port = uplink{w.h2}, uplink{w.h2}
	m.finish(func() {
		cut.dropped()
		kept.passes()
	})
}

// Each version is judged by itself, by plain expansion, and the filter must pass what all those of its window allow.
func randomListsMeanTheirEntries(w *world) {
	type fact struct {
		way  policy.Direction
		addr policy.Addr
	}
	a, rng := w.boot(red, w.h1, servers), rand.New(rand.NewPCG(1, 2))
	rules, allowed := map[policy.Rule]bool{}, map[id.Version]map[fact]bool{}
	first, counts := stranger.Network(29).Addr, map[bool]int{}
	for range 150 {
		list := pick(rng, office, partners, partners+1)
		var networks []policy.Prefix
		for range rng.IntN(6) {
			networks = append(networks, (first + policy.Addr(rng.IntN(8))).Network(pick[uint8](rng, 8, 16, 30, 30, 31, 31, 32, 32)))
		}
		r := pick(rng, from, to)(pick(rng, office, partners, partners+1), dns)
		edit := map[bool]func(id.Group, policy.Rule) policy.Op{false: add, true: remove}[rules[r]]
		rules[r] = !rules[r]
		v := w.change(red, append(w.put(list, networks...), edit(servers, r))...)
		allowed[v] = map[fact]bool{}
		for r := range rules {
			for addr := first; addr < first+8 && rules[r]; addr++ {
				if slices.ContainsFunc(slices.Collect(w.lists[r.Peer].All), func(p policy.Prefix) bool { return p.Contains(addr) }) {
					allowed[v][fact{r.Direction, addr}] = true
				}
			}
		}
		w.raiseFloor(v-min(v, id.Version(rng.IntN(8))), w.h1)
		if rng.IntN(10) == 0 {
			w.reset(w.h1)
		}
		for range 4 {
			peer, d := outsider(w.h1, first+policy.Addr(rng.IntN(8))), pick(rng, policy.Ingress, policy.Egress)
			passes, f := true, w.flow(a, peer, dns)
			for at := w.h1.floor; at <= v; at++ {
				passes = passes && allowed[at][fact{d, peer.Addr}]
			}
			if d == policy.Ingress {
				f = w.flow(peer, a, dns)
			}
			if counts[passes]++; passes {
				f.out.passes()
			} else {
				f.out.dropped()
			}
		}
	}
	if min(counts[true], counts[false]) < 100 {
		w.t.Errorf("too one-sided to prove much: %v", counts)
	}
}

// relist swaps a list for networks that come near the stream's flows, or gives a group a rule that names it.
func (s *stream) relist() {
	list := pick(s.rng, office, partners)
	networks := []policy.Prefix{s.h1.Tunnel().Addr.Network(32)} // Each filter has its own, so no wider network may follow from it.
	for range s.rng.IntN(4) {
		addr := pick(s.rng, stranger, stranger, stranger^1, site, pick(s.rng, s.reds()...).Addr)
		networks = append(networks, addr.Network(pick[uint8](s.rng, 32, 32, 31, 24, 16, 8)))
	}
	ops := s.put(list, networks...)
	rule := add(pick(s.rng, clients, servers, spare), policy.Rule{Direction: pick(s.rng, policy.Ingress, policy.Egress), Proto: policy.AnyProto, Hi: 65535, Peer: list})
	if s.rng.IntN(3) == 0 {
		ops = append(ops, rule)
	}
	s.change(red, ops...)
}
