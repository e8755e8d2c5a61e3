package filtertest

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func grantWaitsForTheFloor(w *world) {
	w.pairs(func(a, b *guest) {
		w.enforce(red, add(servers, from(clients, ssh)))
		revoked := w.change(red, remove(servers, from(clients, ssh)))
		granted := w.change(red, add(servers, from(clients, https)))
		w.push(w.hosts()...)
		w.refused(a, b, ssh)
		w.refused(a, b, https)
		w.raiseFloor(revoked, w.hosts()...)
		w.refused(a, b, https)
		w.raiseFloor(granted, w.hosts()...)
		w.open(a, b, https)
		w.refused(a, b, ssh)
	})
}

// A filter that looked only at the floor and the head would see no gap.
func regrantWaitsForTheFloor(w *world) {
	w.pairs(func(a, b *guest) {
		rule := from(clients, https)
		w.enforce(red, add(servers, rule), add(spare, allEgress))
		for _, edits := range [][2]policy.Op{{remove(servers, rule), add(servers, rule)}, {a.in(spare), a.in(clients)}} {
			f := w.open(a, b, https)
			w.change(red, edits[0])
			regranted := w.change(red, edits[1])
			w.push(w.hosts()...)
			f.dropped()
			w.refused(a, b, https)
			w.raiseFloor(regranted, w.hosts()...)
			w.open(a, b, https)
		}
	})
}

// No packet may see the old table by itself, which allows what was revoked and lacks what was granted.
func aLoadCarriesLaterChanges(w *world) {
	a, b := w.pair(w.h2)
	revoked := service{policy.UDP, 99}
	made := w.change(red, add(servers, from(clients, revoked)))
	w.enforce(red, remove(servers, from(clients, revoked)), add(servers, from(clients, dns)))
	stop := w.stream(w.open(a, b, dns), w.flow(a, b, revoked).out)
	for range 20 {
		w.reload(w.h2, made, 0)
	}
	stop()

	granted := w.change(red, add(servers, from(clients, https)))
	w.reload(w.h2, made, 0)
	w.refused(a, b, https)
	w.reload(w.h2, made, granted)
	w.open(a, b, https)
}

func moveWaitsForTheFloor(w *world) {
	a, b := w.pair(w.h2)
	w.enforce(red, add(servers, allIngress), add(clients, allIngress))
	left := *b
	w.connect(b, w.h1)
	moved := w.change(red, b.in(servers))
	w.push(w.hosts()...)
	w.refused(a, b, https)
	w.refused(b, a, https)
	w.refused(&left, a, https)
	w.raiseFloor(moved, w.hosts()...)
	w.open(a, b, https)
	w.open(b, a, https)
	w.refused(&left, a, https)
}

// Every version allows one flow, each by other facts than the last. No version
// allows the other, but a mix of two neighbouring versions would.
func swapsUnderTraffic(w *world) {
	const swaps = 60
	a, b := w.pair(w.h2)
	udp := func(peer id.Group, lo, hi uint16) policy.Rule {
		return policy.Rule{Direction: policy.Ingress, Proto: policy.UDP, Lo: lo, Hi: hi, Peer: peer}
	}
	// In turn the client is in one group or the other, and the server's rules follow it.
	groups := [2]id.Group{clients, spare}
	rules := func(edit func(id.Group, policy.Rule) policy.Op, turn int) []policy.Op {
		return []policy.Op{
			edit(servers, udp(groups[turn%2], 50, uint16(53+turn%3))),
			edit(servers, udp(groups[(turn+1)%2], 99, 99)),
		}
	}
	w.enforce(red, append(rules(add, 0), add(spare, allEgress))...)
	defer w.stream(w.open(a, b, dns), w.flow(a, b, service{policy.UDP, 99}).out)()
	for turn := 1; turn <= swaps; turn++ {
		w.change(red, slices.Concat(rules(remove, turn-1), rules(add, turn), []policy.Op{a.in(groups[turn%2])})...)
		w.push(w.hosts()...)
		switch turn % 5 {
		case 0:
			w.reset(w.hosts()[turn%2])
		case 1, 2:
			w.raiseFloor(w.head(), w.hosts()...)
		}
	}
}

// Each window is as long as a controller lets it get. The clock stands still, so a costly verdict would soon be refused.
func longWindowsDropNothingAllowed(w *world) {
	a, b := w.pair(w.h2)
	rule := func(proto policy.Proto, turn int) policy.Rule {
		return policy.Rule{Direction: policy.Ingress, Proto: proto, Lo: 53, Hi: uint16(443 + turn%7), Peer: clients}
	}
	for _, c := range []struct {
		turns int
		edits func(turn int) []policy.Op
	}{
		{20_000, func(turn int) []policy.Op { // Both VMs come and go in groups that do not matter.
			return []policy.Op{a.in(clients, spare+id.Group(turn%2)), b.in(servers, spare+id.Group(turn%3))}
		}},
		{1024, func(turn int) []policy.Op { // The rules are replaced by others that allow the flows too.
			return []policy.Op{
				remove(servers, rule(policy.TCP, turn)), add(servers, rule(policy.TCP, turn+1)),
				remove(servers, rule(policy.UDP, turn)), add(servers, rule(policy.UDP, turn+1)),
			}
		}},
		{256, func(turn int) []policy.Op { return []policy.Op{b.in([]id.Group{spare + 3, servers}[turn%2])} }},
	} {
		w.enforce(red, w.undoRules(red)...)
		w.enforce(red, add(clients, allEgress), add(servers, rule(policy.TCP, 0)), add(servers, rule(policy.UDP, 0)), add(spare+3, allIngress))
		connection := w.open(a, b, https)
		for turn := range c.turns {
			w.change(red, c.edits(turn)...)
		}
		w.push(w.hosts()...)
		for now, i := w.net.Now(), 0; i < 100; i++ {
			w.net.Sleep(now.Sub(w.net.Now()))
			w.flow(a, b, dns).passes()
			w.refused(a, b, ssh)
		}
		connection.back.passes()
		w.raiseFloor(w.head(), w.hosts()...)
	}
}

// handAround begins a window in which a rule moves round 16 full groups of the server's. It returns the next turn.
func (w *world) handAround(server *guest, rule policy.Rule) (turn func()) {
	var groups []id.Group
	var others []policy.Op
	for i := range id.Group(16) {
		groups = append(groups, servers+i)
		for port := range uint16(199) {
			others = append(others, add(servers+i, from(clients, service{policy.UDP, 1000 + port})))
		}
	}
	w.enforce(red, others...)
	w.enforce(red, server.in(groups...), add(groups[0], rule))
	turns := 0
	return func() {
		w.change(red, remove(groups[turns%16], rule), add(groups[(turns+1)%16], rule))
		turns++
	}
}

// The clock moves a millisecond for each packet, and the window goes on growing. At last one version lacks the rule.
func aFlowThatIsHandedBetweenGroupsLosesNothing(w *world) {
	a, b := w.pair(w.h2)
	rule := from(clients, dns)
	turn := w.handAround(b, rule)
	f := w.open(a, b, dns)
	for range 592 {
		turn()
	}
	w.push(w.hosts()...)
	for now, i := w.net.Now(), 0; i < 960 && !w.t.Failed(); i++ {
		if i%20 == 0 {
			turn()
			w.push(w.hosts()...)
		}
		now = now.Add(time.Millisecond)
		w.net.Sleep(now.Sub(w.net.Now()))
		f.passes()
		// The filter may have seen the end of a stall. To wind that back would overdraw the VM's share.
		if after := w.net.Now(); after.Sub(now) > 100*time.Millisecond {
			now = after
		}
	}
	w.change(red, remove(servers, rule))
	w.change(red, add(servers, rule))
	w.push(w.hosts()...)
	f.dropped()
	w.reset(w.h2)
	f.dropped()
}

func clearingEndsIngressAlone(w *world) {
	a, b := w.pair(w.h2)
	clearAll := policy.Op{Kind: policy.ClearIngress, Group: servers}
	w.enforce(red, add(servers, allIngress), add(clients, allIngress))
	// A rule that is sent again at once has no gap.
	w.change(red, clearAll, add(servers, allIngress))
	w.push(w.hosts()...)
	w.open(a, b, https)
	w.change(red, clearAll)
	w.push(w.hosts()...)
	w.refused(a, b, dns)
	w.open(b, a, dns)
	w.enforce(red, add(servers, allIngress))
	w.open(a, b, https)
}

func neighbourChurnDropsNothing(w *world) {
	a, b := w.pair(w.h2)
	w.allowServices()
	defer w.stream(w.open(a, b, dns), w.flow(b, a, dns).out)()
	for i := range 8 {
		g := w.boot(blue, w.hosts()[i%2], clients, servers)
		w.enforce(blue, add(clients, allIngress), add(servers, allEgress))
		w.enforce(blue, g.deleted(), remove(clients, allIngress), remove(servers, allEgress))
		g.port.Close()
	}
}

// randomWindows compares the filter with package policy's verdict, on random
// edits under floors that lag by a random amount.
func randomWindows(w *world) {
	const rounds, flowsPerRound = 40, 25
	rng := rand.New(rand.NewPCG(1, 2))
	var guests []*guest
	for i := range 6 {
		guests = append(guests, w.boot(red, w.hosts()[i%2], randomGroups(rng)...))
	}
	allowed, denied := 0, 0
	for range rounds {
		for range 1 + rng.IntN(3) {
			w.change(red, w.randomEdits(rng, guests)...)
		}
		w.raiseFloor(w.head()-id.Version(rng.IntN(5)), w.hosts()...)
		if rng.IntN(8) == 0 {
			w.reset(w.hosts()[rng.IntN(2)])
		}
		var model policy.Set
		w.must(model.Apply(w.snapshot(w.h1.floor)))
		for range flowsPerRound {
			order := rng.Perm(len(guests))
			a, b := guests[order[0]], guests[order[1]]
			s := pick(rng, ping, service{pick(rng, policy.TCP, policy.UDP), uint16(1 + rng.IntN(6))}, service{policy.TCP, 3})
			f := policy.Flow{From: policy.End{Addr: a.Addr, VM: a.ID}, To: policy.End{Addr: b.Addr, VM: b.ID}, Proto: s.proto, Port: s.port}
			if model.Judge(red, f) == policy.Allow {
				w.flow(a, b, s).passes()
				allowed++
			} else {
				w.refused(a, b, s)
				denied++
			}
		}
	}
	if min(allowed, denied) < rounds*flowsPerRound/10 {
		w.t.Errorf("%d flows allowed and %d denied: too one-sided to prove much", allowed, denied)
	}
}

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

func randomGroups(rng *rand.Rand) []id.Group {
	return slices.DeleteFunc([]id.Group{clients, servers, spare}, func(id.Group) bool { return rng.IntN(3) == 0 })
}

// randomEdits touches no fact twice, like any change that the state machine accepts.
func (w *world) randomEdits(rng *rand.Rand, guests []*guest) []policy.Op {
	var ops []policy.Op
	if rng.IntN(3) == 0 {
		ops = append(ops, pick(rng, guests...).in(randomGroups(rng)...))
	}
	removable := w.undoRules(red)
	if rng.IntN(16) < len(removable) {
		ops = append(ops, pick(rng, removable...))
	}
	r := policy.Rule{
		Direction: pick(rng, policy.Ingress, policy.Egress),
		Proto:     pick(rng, policy.TCP, policy.UDP, policy.ICMP, policy.AnyProto),
		Hi:        65535,
	}
	switch r.Proto {
	case policy.TCP, policy.UDP:
		r.Lo = uint16(rng.IntN(4))
		r.Hi = r.Lo + uint16(rng.IntN(5))
	case policy.ICMP:
		r.Lo = pick(rng, 0, ping.port)
		r.Hi = r.Lo | 0xff
	}
	if rng.IntN(2) == 0 {
		r.Peer = pick(rng, clients, servers, spare)
	} else {
		bits := pick[uint8](rng, 0, 16, 30, 32)
		r.CIDR = policy.Prefix{Addr: pick(rng, guests...).Addr >> (32 - bits) << (32 - bits), Bits: bits}
	}
	g := pick(rng, clients, servers, spare)
	if !slices.ContainsFunc(removable, func(op policy.Op) bool { return op.Group == g && op.Rule == r }) {
		ops = append(ops, add(g, r))
	}
	return ops
}
