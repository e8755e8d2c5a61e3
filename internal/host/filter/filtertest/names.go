package filtertest

import (
	"fmt"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func (h *host) members(t id.Tenant, g id.Group) []policy.Addr {
	return slices.Sorted(slices.Values(h.Members(t)[g]))
}

func theDirectoryIsTheHeadUnderALease(w *world) {
	a, crowded, rival := w.boot(red, w.h2, servers), w.boot(red, w.h1, 1, 2, 3, 4, servers), w.boot(blue, w.h1, servers)
	has := func(want ...*guest) {
		w.t.Helper()
		for _, g := range []*guest{a, crowded, rival} {
			v, serves := w.h1.VMAt(red, g.Addr)
			listed, found := slices.Contains(w.h1.members(red, servers), g.Addr), v.ID == g.ID && slices.Contains(v.Groups, servers)
			if wanted := slices.Contains(want, g); !serves || listed != wanted || found != wanted {
				w.t.Errorf("%s is listed: %v, and found as %+v; want it there: %v", g.ID, listed, v, wanted)
			}
		}
	}
	w.enforce(red, policy.Op{Kind: policy.Renamed, VM: policy.VM{Addr: a.Addr}}, policy.Op{Kind: policy.Renamed, Group: servers})
	has(a, crowded)
	w.change(red, a.deleted())
	w.push(w.h1)
	has(crowded)

	w.net.Sleep(longLease + time.Second)
	if v, serves := w.h1.VMAt(red, crowded.Addr); serves || v.ID != 0 {
		w.t.Errorf("a host with no lease gives %+v", v)
	}
}

func aQueryIsJudgedAsTheVMsOwnPacket(w *world) {
	a, private := w.boot(red, w.h1, clients), Office.Addr+53
	judged := func(resolver policy.Addr, proto policy.Proto, want packet.Reason) {
		w.t.Helper()
		before := w.drops(a).From[want]
		if got := w.h1.MayQuery(a.ID, resolver, proto, domain.NameOf("pypi.org")); got != want || want != 0 && w.drops(a).From[want] != before+1 {
			w.t.Errorf("a query to %s by protocol %d gets %q, want %q; the drops are %v", resolver, proto, got, want, w.drops(a))
		}
	}
	judged(stranger, policy.UDP, packet.NoEgressRule)
	queries := policy.Rule{Direction: policy.Egress, Proto: policy.UDP, Lo: policy.DNSPort, Hi: policy.DNSPort}
	w.change(red, add(clients, queries))
	w.push(w.h1)
	judged(stranger, policy.UDP, packet.NoEgressRule)
	w.raiseFloor(w.head(), w.h1)
	judged(stranger, policy.UDP, 0)
	judged(stranger, policy.TCP, packet.NoEgressRule)
	judged(controller, policy.UDP, packet.Reserved)
	judged(private, policy.UDP, packet.Closed)
	w.setOutside(policy.Outside{Resolvers: []policy.Addr{private}})
	judged(private, policy.UDP, 0)

	queries.CIDR = policy.Prefix{Addr: private, Bits: 32}
	w.change(red, policy.Op{Kind: policy.AddBlock, Rule: queries})
	w.push(w.h1)
	judged(private, policy.UDP, packet.Blocked)
	w.must(w.h1.EndLease())
	judged(stranger, policy.UDP, packet.NoLease)
}

// lookUp is a step of a stream that asks a host what its resolver would.
func (s *stream) lookUp() (did, result string) {
	g, h, group := pick(s.rng, s.guests...), pick(s.rng, s.hosts()...), pick(s.rng, clients, servers)
	v, serves := h.VMAt(red, g.Addr)
	name := domain.NameOf(pick(s.rng, someNames...))
	reason := h.MayQuery(g.ID, pick(s.rng, stranger, site, controller), policy.UDP, name)
	s.must(s.host(g).Learn(g.ID, flow.Resolution{Name: name, Addrs: []policy.Addr{pick(s.rng, stranger, stranger, site)}, TTL: pick(s.rng, 0, 24*time.Hour)}))
	return fmt.Sprint(h.id, " looks up ", g.ID, " and ", name.Text), fmt.Sprint(v.ID, slices.Sorted(slices.Values(v.Groups)), serves, h.members(red, group), reason, s.outcome())
}
