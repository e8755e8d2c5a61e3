package filtertest

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

const (
	api, beneathGitHub domain.Pattern = "api.github.com", "*.github.com"
	// ttl is that of most answers, and lapse is long enough for one to end.
	ttl, lapse = time.Minute, time.Minute + flow.AnswerGrace + 5*time.Second
)

var (
	somePatterns = []domain.Pattern{api, beneathGitHub, "github.com", "*.com"}
	someNames    = []string{string(api), "a.b.github.com", "github.com", "pypi.org"}
	nameServer   = Outside.Addr + 53
)

// name returns the edits that give a group a rule for a pattern.
func (w *world) name(g id.Group, p domain.Pattern, s service) (ops []policy.Op) {
	if w.domains[p] == 0 {
		w.domains[p] = 0xd0000001 + id.Group(w.head())<<8 + id.Group(len(w.domains))
		ops = append(ops, policy.Op{Kind: policy.AddDomain, Group: w.domains[p], Digest: p.Digest()})
	}
	return append(ops, add(g, to(w.domains[p], s)))
}

// unname returns those that remove a pattern's last rule.
func (w *world) unname(g id.Group, p domain.Pattern, s service) []policy.Op {
	defer delete(w.domains, p)
	return []policy.Op{remove(g, to(w.domains[p], s)), {Kind: policy.RemoveDomain, Group: w.domains[p], Digest: p.Digest()}}
}

func (w *world) tell(g *guest, name domain.Pattern, addrs ...policy.Addr) {
	w.t.Helper()
	w.net.Settle()
	w.must(w.host(g).Learn(g.ID, flow.Resolution{Name: domain.NameOf(string(name)), Addrs: addrs, TTL: ttl}))
}

func (w *world) asks(g *guest, name domain.Pattern, want packet.Reason) {
	w.t.Helper()
	for _, proto := range []policy.Proto{policy.UDP, policy.TCP} {
		if got := w.host(g).MayQuery(g.ID, nameServer, proto, domain.NameOf(string(name))); got != want {
			w.t.Errorf("a query for %s gets %q, want %q", name, got, want)
		}
	}
}

// namer boots a VM whose one rule is for api, and which has been told that stranger is that.
func (w *world) namer() (*guest, *guest) {
	w.enforce(red, w.name(clients, api, https)...)
	a := w.boot(red, w.h1, clients)
	w.tell(a, api, stranger)
	return a, outsider(w.h1, stranger)
}

// call opens a masqueraded connection, as far as its handshake's end.
func (w *world) call(g *guest) conversation {
	w.t.Helper()
	f := w.masqueraded(g, https)
	f.passes()
	return f
}

func anAnswerOpensOnlyWhatARuleNames(w *world) {
	a, out := w.namer()
	neighbour, other := w.boot(red, w.h1, clients), outsider(w.h1, stranger+1)
	w.call(a)
	w.refused(a, out, ssh)
	w.refused(out, a, https)
	w.refused(neighbour, out, https)
	w.tell(a, "pypi.org", other.Addr)
	w.tell(a, "x."+api, other.Addr)
	w.refused(a, other, https)
	for i := range policy.Addr(50) {
		w.tell(neighbour, api, Outside.Addr+100+i)
		w.flow(neighbour, outsider(w.h1, Outside.Addr+100+i), https).out.passes()
	}
	answers, inRules, err := w.h1.Answers(a.ID)
	w.must(err)
	if !maps.Equal(inRules, map[domain.Digest]bool{api.Digest(): true}) ||
		!slices.ContainsFunc(answers, func(a flow.Answer) bool {
			return a.Addr == stranger && a.Digest == api.Digest() && a.Name == string(api)
		}) {
		w.t.Errorf("the VM's answers are %v, and its rules have %v", answers, inRules)
	}
}

func aRuleForANameLetsItBeLookedUp(w *world) {
	a, bystander := w.boot(red, w.h1, spare, clients), w.boot(red, w.h1, servers)
	w.enforce(red, append(w.put(office, nameServer.Network(32)), add(clients, to(office, https)), add(clients, to(servers, ssh)), add(spare, policy.Rule{Direction: policy.Egress, Proto: policy.TCP, Lo: 1, Hi: 52}))...)
	w.change(red, w.name(clients, beneathGitHub, https)...)
	w.push(w.h1)
	w.asks(a, api, packet.NoEgressRule)
	w.raiseFloor(w.head(), w.h1)
	w.asks(a, api, 0)
	w.asks(a, "a.b.c.d.github.com", 0)
	w.asks(bystander, api, packet.NoEgressRule)
	for _, name := range []domain.Pattern{"github.com", "notgithub.com", "api.github.com.evil.test", `evil\.github.com`} {
		w.asks(a, name, packet.NoEgressRule)
	}
	w.refused(a, outsider(w.h1, nameServer), dns)
	want := flow.RefusalKey{Peer: nameServer, Service: policy.DNSPort, Proto: packet.UDP, Reason: packet.NoEgressRule, Name: "notgithub.com"}
	if got, _ := w.refusals(a); got[want] != 1 {
		w.t.Errorf("the refusals are %v, want %v among them", got, want)
	}
}

func aRevocationCutsAFlowByName(w *world) {
	a, out := w.namer()
	f := w.call(a)
	w.change(red, w.unname(clients, api, https)...)
	w.push(w.h1)
	f.dropped()
	w.asks(a, api, packet.NoEgressRule)
	w.change(red, w.name(clients, api, https)...)
	w.push(w.h1)
	w.refused(a, out, https)
	w.raiseFloor(w.head(), w.h1)
	w.call(a)
	w.change(red, a.in(spare))
	w.push(w.h1)
	w.refused(a, out, https)
}

func aSwapOfNamesLosesNothing(w *world) {
	w.enforce(red, add(clients, allEgress))
	a := w.boot(red, w.h1, clients)
	w.tell(a, api, stranger)
	f := w.call(a)
	for _, swap := range []func() []policy.Op{
		func() []policy.Op { return append(w.name(clients, api, https), remove(clients, allEgress)) },
		func() []policy.Op {
			return append(w.name(clients, beneathGitHub, https), w.unname(clients, api, https)...)
		},
		func() []policy.Op { return append(w.name(servers, api, https), a.in(servers)) },
	} {
		swapped := w.change(red, swap()...)
		for _, floor := range []id.Version{swapped - 1, swapped} {
			w.raiseFloor(floor, w.h1)
			for range 2 {
				f.passes()
				w.call(a)
				w.asks(a, api, 0)
				w.reset(w.h1)
			}
		}
	}
}

// OutliveAnAnswer runs one case of the suite, for a network that upsets its hosts in ways of its own.
func OutliveAnAnswer(t *testing.T, newNetwork NewNetwork) {
	w := newWorld(t, newNetwork)
	aFlowOutlivesItsAnswer(w)
	w.checkForbidden()
}

func aFlowOutlivesItsAnswer(w *world) {
	a, out := w.namer()
	w.enforce(red, w.name(clients, api, dns)...)
	w.net.Sleep(lapse - 20*time.Second)
	f, datagrams := w.call(a), w.masqueraded(a, dns)
	w.net.Sleep(20 * time.Second)
	w.refused(a, out, https)
	for _, upset := range []func(){
		func() { w.enforce(red, add(servers, from(clients, ssh))) },
		func() { w.reset(w.h1) },
		func() { w.reload(w.h1, w.head()-1, w.head()) },
		func() { w.must(w.fill(a, "%d.pypi.org", flow.MostAnswers/2)) },
		func() { w.shedAndLoad(w.h1) },
	} {
		upset()
		w.enforce(red, a.in(clients))
		f.passes()
		datagrams.passes()
	}
	again := f.out.with(packet.SYN)
	again.dropped()
	f.passes()
}

// shedAndLoad takes red from a host, as one that has fallen behind does, and gives it back.
func (w *world) shedAndLoad(h *host) {
	w.net.Settle()
	w.must(h.Apply(&policy.Update{Epoch: epoch, From: h.head, To: h.head, Drops: []id.Tenant{red}}))
	w.reload(h, w.head(), w.head())
}

func aNamedEndIsBilledAndLimitedAsTheOutside(w *world) {
	a, _ := w.namer()
	w.enforce(red, w.name(clients, api, dns)...)
	f := w.masqueraded(a, dns)
	w.net.Settle()
	if got := w.reading(w.h1, a).Traffic; got[vm.SentOutside] == 0 || got != (vm.Traffic{vm.SentOutside: got[vm.SentOutside], vm.ReceivedOutside: got[vm.SentOutside]}) {
		w.t.Errorf("the traffic is %v, want the same each way, and all with the outside", got)
	}
	w.must(w.h1.Limit(a.ID, trickle))
	w.isHeld(f.out, 1200)
	w.isHeld(f.back, 1200)
}

// An answer that was over before a flow began has nothing to do with that flow.
func anOldAnswerKeepsNoLaterFlow(w *world) {
	a, _ := w.namer()
	early := w.call(a)
	w.net.Sleep(lapse)
	w.enforce(red, add(clients, allEgress))
	late := w.call(a)
	w.enforce(red, remove(clients, allEgress))
	early.passes()
	late.dropped()
}

func anAnswerOpensNothingThatIsBarred(w *world) {
	a, out := w.namer()
	w.enforce(blue, add(spare, allIngress))
	block := policy.Block{Direction: policy.Both, Proto: policy.AnyProto, Hi: 65535, CIDR: stranger.Network(32)}
	w.enforce(red, add(servers, allIngress), policy.Op{Kind: policy.AddBlock, Rule: block.Rule()})
	for _, to := range []*guest{
		out, outsider(w.h1, Office.Addr+1), outsider(w.h1, controller), outsider(w.h1, w.h2.Tunnel().Addr), outsider(w.h1, Pool.Addr+9),
		w.boot(blue, w.h1, spare), w.boot(red, w.h1, servers), w.boot(red, w.h2, servers),
	} {
		w.tell(a, api, to.Addr)
		w.refused(a, to, https)
	}
	block.CIDR = nameServer.Network(32)
	w.enforce(red, policy.Op{Kind: policy.AddBlock, Rule: block.Rule()})
	w.asks(a, api, packet.Blocked)
}

func aWildcardOpensNoPrivateAddress(w *world) {
	w.enforce(red, w.name(clients, beneathGitHub, https)...)
	w.setOutside(policy.Outside{Opened: []policy.Prefix{Office}})
	a, private := w.boot(red, w.h1, clients), outsider(w.h1, Office.Addr+1)
	for _, name := range []domain.Pattern{api, beneathGitHub} {
		w.tell(a, name, private.Addr, stranger)
		w.refused(a, private, https)
	}
	w.call(a)
	w.enforce(red, w.name(clients, api, https)...)
	w.flow(a, private, https).out.passes()
}

func theNextVMInheritsNoAnswer(w *world) {
	a, out := w.namer()
	w.call(a)
	w.enforce(red, a.deleted())
	a.port.Close()
	next := w.plug(red, w.h1, a.Addr)
	w.enforce(red, next.in(clients))
	w.refused(next, out, https)
	if err := w.h1.Learn(a.ID, flow.Resolution{Name: domain.NameOf(string(api)), Addrs: []policy.Addr{stranger}}); err == nil {
		w.t.Error("a VM that has gone is given an answer")
	}
	w.refused(next, out, https)
}

// A quarantine takes a VM out of its groups, and a host ends an expired rule by itself.
func queriesStopWithTheFlows(w *world) {
	a, _ := w.namer()
	f := w.call(a)
	w.change(red, a.in())
	w.push(w.h1)
	f.dropped()
	w.asks(a, api, packet.NoEgressRule)

	w.enforce(red, a.in(clients), addUntil(clients, to(w.domains[api], https), 100))
	f = w.call(a)
	w.asks(a, api, 0)
	w.tellTime(100, w.h1)
	f.dropped()
	w.asks(a, api, packet.NoEgressRule)
}

func anAddressInTheMostListsHasAnyNumberOfNames(w *world) {
	const names = 60
	a := w.boot(red, w.h1, clients)
	var ops []policy.Op
	for i := range id.Group(policy.MostLists) {
		ops = append(append(ops, w.put(office+i, stranger.Network(32))...), add(clients, to(office+i, service{policy.UDP, 1 + uint16(i)})))
	}
	for i := range uint16(names) {
		p := domain.Pattern(fmt.Sprintf("n%d.example", i))
		ops = append(ops, w.name(clients, p, service{policy.UDP, 1 + policy.MostLists + i})...)
		if i < names-1 {
			w.tell(a, p, stranger)
		}
	}
	w.enforce(red, ops...)
	for port := uint16(1); port < policy.MostLists+names; port++ {
		w.flow(a, outsider(w.h1, stranger), service{policy.UDP, port}).out.passes()
	}
	w.refused(a, outsider(w.h1, stranger), service{policy.UDP, policy.MostLists + names})
}

func answersFollowALiveMove(w *world) {
	a, out := w.namer()
	w.enforce(red, a.floats(site))
	f := w.flow(a, out, https).via(site)
	f.passesAs(site)
	w.net.Sleep(lapse)
	cached := outsider(w.h2, stranger+1)
	w.tell(a, api, cached.Addr)
	m := w.beginMove(a, w.h1, w.h2)
	m.pause()
	var source, target flow.Replica
	target.Follow(source.Revise(m.cargo))
	m.cargo = target.Cargo()
	m.resume()
	out.port = uplink{w.h2}
	m.finish(func() {
		f.passesAs(site)
		w.flow(a, cached, https).out.passes()
		w.refused(a, out, https)
	})
	w.net.Sleep(lapse)
	w.refused(a, cached, https)
}

// fill tells a VM of so many addresses, for names of three labels. It returns the first error.
func (w *world) fill(g *guest, format string, addrs int) error {
	const each = 64
	for i := 0; i < addrs; i += each {
		r := flow.Resolution{Name: domain.NameOf(fmt.Sprintf(format, i)), TTL: ttl}
		for j := range each {
			r.Addrs = append(r.Addrs, 198<<24|18<<16|policy.Addr(i+j))
		}
		if err := w.host(g).Learn(g.ID, r); err != nil {
			return err
		}
	}
	return nil
}

func aFullVMKeepsWhatItsRulesNeed(w *world) {
	a, _ := w.namer()
	neighbour := w.boot(red, w.h1, clients)
	w.enforce(red, w.name(clients, beneathGitHub, ssh)...)
	w.must(w.fill(a, "%d.pypi.org", flow.MostAnswers))
	w.call(a)
	w.must(w.fill(a, "%d.github.com", flow.MostAnswers-64))
	if err := w.fill(a, "%d.github.com", flow.MostAnswers); !errors.Is(err, flow.ErrTooManyAnswers) {
		w.t.Errorf("past its limit a VM gets %v", err)
	}
	w.must(w.fill(a, "%d.pypi.org", 64))
	w.call(a)
	w.tell(neighbour, api, stranger)
	w.call(neighbour)
	w.net.Sleep(lapse)
	w.must(w.fill(a, "%d.pypi.org", 64))
	if left, _, _ := w.h1.Answers(a.ID); len(left) > 200 {
		w.t.Errorf("the VM still has %d answers", len(left))
	}
}

// A crawler's oldest answer is that of its longest connection.
func aBusyVMKeepsTheAnswersOfItsFlows(w *world) {
	w.enforce(red, add(clients, allEgress))
	a := w.boot(red, w.h1, clients)
	w.tell(a, api, stranger)
	f := w.call(a)
	w.net.Sleep(5 * time.Second)
	w.must(w.fill(a, "%d.pypi.org", flow.MostAnswers/2))
	w.enforce(red, append(w.name(clients, api, https), remove(clients, allEgress))...)
	f.passes()
}

// The record of a connection from before an upgrade from 0.5.0 has a sequence number, where later ones have when they were opened.
func anAnswerCoversAFlowFromBeforeNames(w *world) {
	w.enforce(red, add(clients, allEgress))
	a := w.boot(red, w.h1, clients)
	w.enforce(red, a.floats(site))
	out := outsider(w.h1, stranger)
	f := w.flow(a, out, https).via(site)
	f.passesAs(site)
	m := w.beginMove(a, w.h1, w.h2) // It is the one way to write a record.
	m.pause()
	m.cargo.Records[0].Opened, m.cargo.Records[0].Ack = 0, 0xc0ffee00
	m.resume()
	out.port = uplink{w.h2}
	m.finish(func() { f.passesAs(site) })
	w.tell(a, api, stranger)
	w.enforce(red, append(w.name(clients, api, https), remove(clients, allEgress))...)
	w.net.Sleep(lapse)
	w.must(w.fill(a, "%d.pypi.org", 512))
	w.enforce(red, a.in(clients))
	f.passesAs(site)
}

// Each version is judged by itself, by comparing text, and the filter must pass what all those of its window allow.
func randomNamesMeanTheirAnswers(w *world) {
	type rule struct {
		group   id.Group
		pattern domain.Pattern
	}
	a, rng := w.boot(red, w.h1, clients), rand.New(rand.NewPCG(1, 2))
	for i, name := range someNames {
		w.tell(a, domain.Pattern(name), stranger+policy.Addr(i))
	}
	rules, allowed, counts := map[rule]bool{}, map[id.Version]map[int]bool{}, map[bool]int{}
	for range 150 {
		ops := []policy.Op{a.in(pick(rng, a.Groups, a.Groups, []id.Group{clients}, []id.Group{servers}, []id.Group{clients, servers})...)}
		r := rule{pick(rng, clients, servers), pick(rng, somePatterns...)}
		switch rules[r] = !rules[r]; {
		case rules[r]:
			ops = append(ops, w.name(r.group, r.pattern, dns)...)
		case rules[rule{clients ^ servers ^ r.group, r.pattern}]:
			ops = append(ops, remove(r.group, to(w.domains[r.pattern], dns)))
		default:
			ops = append(ops, w.unname(r.group, r.pattern, dns)...)
		}
		v := w.change(red, ops...)
		allowed[v] = map[int]bool{}
		for r, held := range rules {
			for i, name := range someNames {
				allowed[v][i] = allowed[v][i] || held && slices.Contains(a.Groups, r.group) && r.pattern.Includes(domain.Pattern(name))
			}
		}
		w.raiseFloor(v-min(v, id.Version(rng.IntN(8))), w.h1)
		if rng.IntN(10) == 0 {
			w.reset(w.h1)
		}
		for i, name := range someNames {
			passes, f := true, w.flow(a, outsider(w.h1, stranger+policy.Addr(i)), dns)
			for at := w.h1.floor; at <= v; at++ {
				passes = passes && allowed[at][i]
			}
			if counts[passes]++; passes {
				f.out.passes()
				w.asks(a, domain.Pattern(name), 0)
			} else {
				f.out.dropped()
				w.asks(a, domain.Pattern(name), packet.NoEgressRule)
			}
		}
	}
	if min(counts[true], counts[false]) < 100 {
		w.t.Errorf("too one-sided to prove much: %v", counts)
	}
}

// rename gives a group a rule for a name, or takes one away. Half the time it also closes the group's way to anywhere, which would hide that.
func (s *stream) rename() {
	g := pick(s.rng, clients, servers, spare)
	ops := s.name(g, pick(s.rng, somePatterns...), service{proto: policy.AnyProto})
	rule := &ops[len(ops)-1]
	if rule.Rule.Hi = 65535; s.rng.IntN(3) == 0 {
		rule.Kind = policy.RemoveRule
	}
	s.change(red, append(ops, pick(s.rng, add, remove)(g, allEgress))...)
}
