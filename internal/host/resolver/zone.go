package resolver

import (
	"context"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Every record of the zone has a TTL of zero. An address may pass to another VM within milliseconds of its deletion, so no cache may keep one.

// recordSize is that of an address in an answer, with its name compressed.
const recordSize = 16

// answerName asks only the name's owner.
func (s *Server) answerName(ctx context.Context, q query, name names.Name) []byte {
	if name.Text == "" {
		return q.withAddrs(dns.RcodeSuccess, nil)
	}
	most := 1
	if q.wantsAddrs() {
		most = min(q.room/recordSize, names.MostMembers) // That is more than fit, so a datagram that lacks some is marked as cut short.
	}
	switch found := s.resolve(ctx, q.asker, name, most); found.Outcome {
	case names.Operators:
		return s.askOperator(ctx, q, name)
	case names.Present:
		return q.withAddrs(dns.RcodeSuccess, found.Addrs) // Even with none, since NXDOMAIN would deny the names beneath it too: RFC 8020.
	case names.Absent:
		return q.withAddrs(dns.RcodeNameError, nil)
	default:
		return q.fail(dns.RcodeServerFailure, dns.ExtendedErrorCodeNoReachableAuthority, "the host cannot look this name up for now: no controller answers, or the tenant has asked for too many")
	}
}

func (s *Server) askOperator(ctx context.Context, q query, name names.Name) []byte {
	theirs, denial := s.forward(ctx, q)
	var aboveVMs bool
	switch denial {
	case deniedByFallback:
		return q.fail(dns.RcodeServerFailure, dns.ExtendedErrorCodeNetworkError, "a resolver that may have this name has failed")
	case denied:
		s.withBook(func() { aboveVMs = s.book.HasOthersBeneath(q.asker.Tenant, name) })
	case undenied:
	}
	if aboveVMs {
		return q.withAddrs(dns.RcodeSuccess, nil)
	}
	return theirs
}

func (q query) wantsAddrs() bool {
	return q.Qtype == dns.TypeA || q.Qtype == dns.TypeANY
}

func (q query) withAddrs(rcode int, addrs []policy.Addr) []byte {
	m := q.reply(rcode)
	m.Authoritative = true
	if len(addrs) == 0 || !q.wantsAddrs() {
		m.Ns = []dns.RR{&dns.SOA{Hdr: dns.RR_Header{Name: names.Zone, Rrtype: dns.TypeSOA, Class: dns.ClassINET}, Ns: names.Zone, Mbox: "nobody.invalid.", Serial: 1}}
		return q.pack(m)
	}
	for _, a := range addrs {
		m.Answer = append(m.Answer, &dns.A{Hdr: dns.RR_Header{Name: q.Name, Rrtype: dns.TypeA, Class: dns.ClassINET}, A: a.IP().AsSlice()})
	}
	return q.pack(m)
}
