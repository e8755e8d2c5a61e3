package resolver

import (
	"context"
	"strings"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Every record of the zone has a TTL of zero. An address may pass to another VM within milliseconds of its deletion, so no cache may keep one.

// recordSize is that of an address in an answer, with its name compressed.
const recordSize = 16

// An operatorsZone is a label under names.Zone, beneath which the operator's resolvers have shown a tenant some name.
type operatorsZone struct {
	tenant id.Tenant
	label  string
}

// answerName says that a name does not exist only if each of its possible sources has said so.
func (s *Server) answerName(ctx context.Context, q query, name names.Name) []byte {
	if name.Text == "" {
		return q.withAddrs(dns.RcodeSuccess, nil)
	}
	most := 1
	if q.wantsAddrs() {
		most = min(q.room/recordSize, names.MostMembers) // That is more than fit, so a datagram that lacks some is marked as cut short.
	}
	isZone := !name.Group && s.zones.Contains(operatorsZone{q.asker.Tenant, name.Text})
	shared := (name.MayBeOperators() || isZone) && len(s.Upstream) > 0
	found := s.resolve(ctx, q.asker, name, most, shared)
	if shared && found.Outcome >= names.Unheld && len(found.Addrs) == 0 {
		if theirs, settled := s.askOperator(ctx, q, name, found.Outcome); settled {
			return theirs
		}
		if found.Outcome == names.Unheld {
			found = s.resolve(ctx, q.asker, name, most, false)
		}
	}
	switch {
	case found.Outcome != names.Absent && found.Outcome != names.Present:
		return q.fail(dns.RcodeServerFailure, dns.ExtendedErrorCodeNoReachableAuthority, "the host cannot look this name up for now: no controller answers, or the tenant has asked for too many")
	case found.Outcome == names.Present || isZone:
		return q.withAddrs(dns.RcodeSuccess, found.Addrs) // Even with none, since NXDOMAIN would deny the names beneath it too: RFC 8020.
	}
	return q.withAddrs(dns.RcodeNameError, nil)
}

// askOperator forwards the query for a name that no VM has. That settles it unless the operator's resolvers deny the name.
func (s *Server) askOperator(ctx context.Context, q query, name names.Name, ours names.Outcome) (answer []byte, settled bool) {
	theirs, finding := s.forward(ctx, q)
	switch finding {
	case exists:
		s.zones.Add(operatorsZone{q.asker.Tenant, name.Text[strings.LastIndexByte(name.Text, '.')+1:]}, struct{}{})
	case absentAtFallback:
		return q.fail(dns.RcodeServerFailure, dns.ExtendedErrorCodeNetworkError, "a resolver that may have this name has failed"), true
	case absent:
		return theirs, ours == names.Absent && count(theirs, 1) > 0 // The name is then an alias, and what is absent is its target.
	case unsettled:
	}
	return theirs, true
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
