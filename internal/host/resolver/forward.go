package resolver

import (
	"cmp"
	"context"
	"time"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// upstreamPatience lets two resolvers be tried within the 5 s that glibc waits. The last one gets twice as long.
const upstreamPatience = 2 * time.Second

// forward passes a query to the first of the operator's resolvers that the VM may call, and that answers. It keeps no cache, which tenants could learn from.
func (s *Server) forward(ctx context.Context, q query) *dns.Msg {
	if len(s.Upstream) == 0 {
		return q.fail(dns.RcodeRefused, dns.ExtendedErrorCodeNotAuthoritative, "the operator has given this host no resolver for other names")
	}
	if !s.waits.Take(q.asker) {
		return nil
	}
	defer s.waits.Give(q.asker)
	var failure, refusal *dns.Msg
	allowed := func(resolver policy.Addr) bool {
		reason := s.Network.MayQuery(q.asker.VM, resolver, q.proto)
		if reason != 0 {
			refusal = q.fail(dns.RcodeRefused, dns.ExtendedErrorCodeProhibited, "this VM may not call the resolver "+resolver.String()+": "+reason.Causes())
		}
		return reason == 0
	}
	first := int(s.preferred.Load())
	for n := range s.Upstream {
		i, patience := (first+n)%len(s.Upstream), upstreamPatience
		if n == len(s.Upstream)-1 {
			patience *= 2
		}
		resolver := policy.AddrFrom(s.Upstream[i].Addr())
		if !allowed(resolver) {
			continue
		}
		answer, err := q.exchange(ctx, s.Upstream[i].String(), patience)
		switch {
		case err != nil:
			failure = cmp.Or(failure, q.fail(dns.RcodeServerFailure, dns.ExtendedErrorCodeNetworkError, "the resolver "+resolver.String()+" does not answer"))
		case !allowed(resolver): // A revocation also stops the answer that is on its way.
		case answer.Rcode == dns.RcodeServerFailure || answer.Rcode == dns.RcodeRefused:
			failure = answer
		default:
			if failure != nil {
				s.preferred.Store(int64(i))
			}
			return answer
		}
	}
	return cmp.Or(failure, refusal)
}

// exchange uses the protocol that the VM did, a socket of its own, and an id that the VM cannot know.
func (q query) exchange(ctx context.Context, resolver string, patience time.Duration) (*dns.Msg, error) {
	client, m := dns.Client{Net: "udp4", Timeout: patience}, q.Copy()
	if q.proto == policy.TCP {
		client.Net = "tcp4"
	}
	m.Id = dns.Id()
	if edns := m.IsEdns0(); edns != nil {
		edns.SetUDPSize(uint16(min(q.room, largestDatagram)))
	}
	conn, err := client.DialContext(ctx, resolver)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })() // The agent's end must not wait for a resolver.
	answer, _, err := client.ExchangeWithConnContext(ctx, m, conn)
	if err == nil {
		answer.Id = q.Id
	}
	return answer, err
}
