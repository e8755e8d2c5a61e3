package main

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/client"
)

// Rules can name a host's outside in two more ways: by their tenant's one address list, and by a DNS name. That outside is also the host's resolver.

const (
	edgeList = "edge"
	// siteName gives the outsideAddress, and strayName gives strayAddress, to which nothing is sent.
	siteName, strayName = "site.audit.test.", "stray.example.test."
	strayAddress        = "198.51.100.99"
	// siteTTL outlasts a run.
	siteTTL = 24 * 60 * 60
)

var (
	// No entry holds a floating address or a host's. The pool must admit no VM.
	listEntries  = []string{"198.51.100.1/32", "198.51.100.0/24", "198.51.100.128/25", pool}
	namePatterns = []string{"site.audit.test", "*.audit.test", "audit.test", "*.example.test"}
)

func putEdgeList(rng *rand.Rand) client.Edit {
	entries := slices.DeleteFunc(slices.Clone(listEntries), func(string) bool { return rng.IntN(3) > 0 })
	return client.Edit{PutAddressList: &client.PutAddressList{Name: edgeList, AddressListSpec: client.AddressListSpec{Entries: entries}}}
}

// nameTheOutside gives a rule one of those peers.
func nameTheOutside(rng *rand.Rand, r *client.Rule) {
	if r.CIDR, r.PeerGroup = "", ""; r.Direction == client.Egress && rng.IntN(3) > 0 {
		r.PeerDNS = pick(rng, namePatterns)
	} else {
		r.PeerList = edgeList
	}
}

func coversName(pattern, name string) bool {
	suffix, isWildcard := strings.CutPrefix(pattern, "*")
	return name == pattern+"." || isWildcard && strings.HasSuffix(name, suffix+".")
}

// namesTheOutside reports whether a rule of a guest's matches its host's outside by a list or a name.
func (p policy) namesTheOutside(r client.Rule, own *guest) bool {
	holds := func(entry string) bool { return netip.MustParsePrefix(entry).Contains(outsideAddress) }
	return r.PeerList != "" && slices.ContainsFunc(p.listed, holds) || coversName(r.PeerDNS, siteName) && p.wasTold(own)
}

// mayAsk reports whether a guest's host may pass on its query.
func (p policy) mayAsk(g *guest, name string) bool {
	vm, covers := p.vms[g.VM], func(r client.Rule) bool { return coversName(r.PeerDNS, name) }
	return vm.host == g.Host && !p.cutsOff(g.VM) &&
		(p.hasRule(g, client.Egress, modelVM{address: outsideAddress}, client.UDP, 53) || p.hasTimedRule(vm, covers) ||
			slices.ContainsFunc(vm.groups, func(g client.GroupID) bool { return slices.ContainsFunc(p.rules[g], covers) }))
}

// outsideLookup checks a query for a name that is not the tenant's.
func (c *checker) outsideLookup(l lookup) {
	g := c.Guests[l.Guest]
	h := c.tenants[g.Tenant]
	some := func(f func(policy) bool) bool {
		return h.find(h.allConfirmed.step(l.Asked), h.allAsked.step(l.Answered), f) >= 0
	}
	switch {
	case len(l.Got.Addresses) > 0:
		c.expect(namesConfine, some(func(s policy) bool { return s.atBest(l.Asked, l.Answered).mayAsk(g, l.Name) }), c.describeLookup(l, "no rule had that name"))
	case l.Got.Code == dns.RcodeRefused && c.fit(l.Guest, l.Asked, l.Answered, true):
		c.expect(namesConfine, some(func(s policy) bool { return !s.atWorst(l.Answered).mayAsk(g, l.Name) }), c.describeLookup(l, "a rule had that name all the while"))
	}
}

// serveNames runs in a helper, within its outside.
func serveNames() error {
	queries, err := net.ListenPacket("udp4", netip.AddrPortFrom(outsideAddress, 53).String())
	if err != nil {
		return err
	}
	go dns.ActivateAndServe(nil, queries, dns.HandlerFunc(func(w dns.ResponseWriter, q *dns.Msg) { //nolint:errcheck // It ends with the helper.
		m, address := new(dns.Msg).SetReply(q), net.ParseIP(strayAddress)
		if q.Question[0].Name == siteName {
			address = outsideAddress.AsSlice()
		}
		m.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: q.Question[0].Name, Rrtype: dns.TypeA, Class: dns.ClassINET, Ttl: siteTTL}, A: address}}
		_ = w.WriteMsg(m) // The guest asks again.
	}))
	return nil
}
