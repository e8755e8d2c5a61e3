package resolver

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

const (
	// upstreamPatience lets two resolvers be tried within the 5 s that glibc waits. The last one gets twice as long.
	upstreamPatience = 2 * time.Second
	// A resolver that a later one has had to stand in for is still asked first. But until it answers, or for silenceLife,
	// that VM waits only so long for it. No other VM is affected, since the fault may lie with the name.
	silentPatience, silenceLife = 250 * time.Millisecond, 30 * time.Second
)

// A silence is that of a resolver towards one VM.
type silence struct {
	vm       id.VM
	resolver netip.AddrPort
}

// A denial says whether the operator's resolvers have said that a name does not exist.
type denial uint8

const (
	undenied denial = iota
	// denied is the word of the first resolver that the VM may call, and deniedByFallback that of a later one, which may lack the first's zones.
	denied
	deniedByFallback
)

// forward passes a query to the first of the operator's resolvers that the VM may ask for its name, and that answers. It keeps no cache, which tenants could learn from.
func (s *Server) forward(ctx context.Context, q query) ([]byte, denial) {
	if len(s.Upstream) == 0 {
		return q.fail(dns.RcodeRefused, dns.ExtendedErrorCodeNotAuthoritative, "the operator has given this host no resolver for other names"), undenied
	}
	if !s.waits.Take(q.asker) {
		return nil, undenied
	}
	defer s.waits.Give(q.asker)
	var failure, refusal []byte
	name := domain.NameOf(q.Name)
	allowed := func(resolver netip.Addr) bool {
		reason := s.Network.MayQuery(q.asker.VM, policy.AddrFrom(resolver), q.proto, name)
		if reason != 0 {
			cause := "this VM may not call the resolver " + resolver.String() + ": " + reason.Causes()
			if reason.LacksRule() {
				cause = "no rule allows this name, and " + cause
			}
			refusal = q.fail(dns.RcodeRefused, dns.ExtendedErrorCodeProhibited, cause)
		}
		return reason == 0
	}
	for n, resolver := range s.Upstream {
		if !allowed(resolver.Addr()) {
			continue
		}
		answer, err := s.askUpstream(ctx, q, resolver, n == len(s.Upstream)-1)
		switch header, _ := readHeader(answer); {
		case err != nil:
			failure = q.fail(dns.RcodeServerFailure, dns.ExtendedErrorCodeNetworkError, "the resolver "+resolver.Addr().String()+" does not answer")
		case !allowed(resolver.Addr()): // A revocation also stops the answer that is on its way.
		case header.Rcode == dns.RcodeSuccess:
			return s.tell(q, name, answer), undenied
		case header.Rcode == badCookie:
			return q.relay(answer), undenied
		case header.Rcode != dns.RcodeNameError:
			failure = q.relay(answer)
		case failure != nil:
			return q.relay(answer), deniedByFallback
		default:
			return q.relay(answer), denied
		}
	}
	if failure == nil {
		return refusal, undenied
	}
	for _, resolver := range s.Upstream { // None has done better than another.
		s.silences.Remove(silence{q.asker.VM, resolver})
	}
	return failure, undenied
}

// badCookie has the VM ask again. A header holds only the low bits of that code, but no other answer to a query has those.
const badCookie = dns.RcodeBadCookie & 0xf

func (s *Server) askUpstream(ctx context.Context, q query, resolver netip.AddrPort, last bool) ([]byte, error) {
	key, patience := silence{q.asker.VM, resolver}, upstreamPatience
	if since, _ := s.silences.Get(key); last {
		patience *= 2
	} else if time.Since(since) < silenceLife {
		patience = silentPatience
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answer, err := q.exchange(ctx, resolver)
	if err == nil {
		s.silences.Remove(key)
	} else if patience == upstreamPatience {
		s.silences.Add(key, time.Now())
	}
	return answer, err
}

// asAVM sends with the TTL by which a machine that has gained the resolver's address knows a VM's packet.
var asAVM = net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
	var refused error
	err := c.Control(func(fd uintptr) {
		refused = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_TTL, policy.MaxOutsideTTL)
	})
	return cmp.Or(err, refused)
}}

// exchange uses the protocol that the VM did, a socket of its own, and an id that the VM cannot know.
func (q query) exchange(ctx context.Context, resolver netip.AddrPort) ([]byte, error) {
	network := "udp4"
	if q.proto == policy.TCP {
		network = "tcp4"
	}
	socket, err := asAVM.DialContext(ctx, network, resolver.String())
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	if tcp, is := socket.(*net.TCPConn); is {
		// An orderly end would hold one of the host's ports for a minute, and one VM could use them all up.
		if err := tcp.SetLinger(0); err != nil {
			return nil, err
		}
	}
	conn, id := dns.Conn{Conn: socket, UDPSize: largestDatagram + 1}, dns.Id()
	if _, err := conn.Write(q.forUpstream(id)); err != nil {
		return nil, err
	}
	for {
		if answer, err := conn.ReadMsgHeader(nil); err != nil && !errors.Is(err, dns.ErrShortRead) || q.isAnsweredBy(answer, id) {
			return answer, err
		}
	}
}
