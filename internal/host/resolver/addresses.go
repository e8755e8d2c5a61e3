package resolver

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

const (
	// longestTTL is the cap that RFC 8767 advises.
	longestTTL = 7 * 24 * time.Hour
	// longestChain is more aliases than resolvers follow.
	longestChain = 32
	// answersPerWork is how many flow.Answers cost the filter as much as one query does the resolver.
	answersPerWork = 16
)

// tell relays an answer once the filter has its addresses, so no packet can come too soon.
func (s *Server) tell(q query, name domain.Name, answer []byte) []byte {
	addrs, ttl := addressesIn(answer)
	if len(addrs) == 0 || len(answer) > q.room {
		return q.relay(answer)
	}
	s.work.Charge(time.Now(), q.asker, len(addrs)*len(name.Covering)/answersPerWork)
	if err := s.Network.Learn(q.asker.VM, flow.Resolution{Name: name, Addrs: addrs, TTL: ttl}); err != nil {
		return q.fail(dns.RcodeServerFailure, dns.ExtendedErrorCodeOther, "the host cannot open this name's addresses: "+err.Error())
	}
	return q.relay(answer)
}

// link is a record of an answer: an alias, or else an address.
type link struct {
	owner, alias string
	addr         policy.Addr
	ttl          time.Duration
}

// addressesIn follows the aliases from an answer's question, and gives the shortest TTL on the way. Records about any other name count for nothing.
func addressesIn(raw []byte) (addrs []policy.Addr, ttl time.Duration) {
	question, at, err := readQuestion(raw)
	if err != nil {
		return nil, 0
	}
	links, name, ttl := readLinks(raw, at), question.Name, longestTTL
	for range longestChain {
		i := slices.IndexFunc(links, func(l link) bool { return l.alias != "" && strings.EqualFold(l.owner, name) })
		if i < 0 {
			break
		}
		name, ttl = links[i].alias, min(ttl, links[i].ttl)
	}
	for _, l := range links {
		if l.alias == "" && strings.EqualFold(l.owner, name) {
			addrs, ttl = append(addrs, l.addr), min(ttl, l.ttl)
		}
	}
	slices.Sort(addrs)
	return slices.Compact(addrs), ttl
}

// readLinks reads the answer section as far as it is whole.
func readLinks(raw []byte, at int) (links []link) {
	for range count(raw, 1) {
		owner, tail, err := dns.UnpackDomainName(raw, at)
		data := tail + recordTail
		if err != nil || data > len(raw) {
			break
		}
		if at = data + int(be.Uint16(raw[data-2:])); at > len(raw) {
			break
		}
		l := link{owner: owner}
		if seconds := be.Uint32(raw[tail+4:]); seconds <= math.MaxInt32 { // RFC 2181 takes any more for zero.
			l.ttl = time.Duration(seconds) * time.Second
		}
		switch kind := be.Uint16(raw[tail:]); {
		case be.Uint16(raw[tail+2:]) != dns.ClassINET:
		case kind == dns.TypeA && at-data == 4:
			l.addr = policy.Addr(be.Uint32(raw[data:]))
			links = append(links, l)
		case kind == dns.TypeCNAME:
			if l.alias, _, err = dns.UnpackDomainName(raw, data); err == nil {
				links = append(links, l)
			}
		}
	}
	return links
}
