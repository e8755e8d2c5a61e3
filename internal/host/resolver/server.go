// Package resolver answers the DNS queries of a host's VMs: their own tenant's names by package names,
// and all others by the operator's resolvers, for a VM that could call those itself.
package resolver

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Network is a filter that brings VMs' queries to the host.
type Network interface {
	filter.Names
	ListenForQueries() (net.PacketConn, net.Listener, error)
	// Asker gives the VM that those sockets see at an address, or zeros.
	Asker(policy.Addr) (id.Tenant, id.VM)
	// Mute drops a VM's queries for some time.
	Mute(id.VM, time.Duration)
	// MTU is the VMs'.
	MTU() int
}

// Config sets up a Server.
type Config struct {
	Network Network
	// Upstream are the operator's resolvers, in the order in which they are tried.
	Upstream []netip.AddrPort
	// File keeps the names in use for the next agent.
	File string
	Log  *slog.Logger
}

// Server is one host's resolver.
type Server struct {
	Config
	born time.Time

	mu   sync.Mutex
	book *names.Book

	ask    func(context.Context, names.Question) (names.Answer, error)
	asking singleflight.Group
	// unheard says that the last question to the controllers got no answer.
	unheard atomic.Bool
	// silent reports whether the host's requests for its lease get none either.
	silent func() bool
	// preferred is the index of the upstream resolver that answered last.
	preferred atomic.Int64

	limits
}

// New reads the names that the last agent saved.
func New(cfg Config) *Server {
	s := &Server{Config: cfg, born: time.Now(), limits: newLimits()}
	s.book = names.NewBook(cfg.Network, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	s.restore()
	return s
}

// Follow is names.Book.Follow.
func (s *Server) Follow(u *policy.Update) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.book.Follow(u)
}

// Serve answers queries until ctx ends. ask puts a question to a controller, and silent reports whether none is answering the host.
func (s *Server) Serve(ctx context.Context, ask func(context.Context, names.Question) (names.Answer, error), silent func() bool) {
	s.ask, s.silent = ask, silent
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() { s.keepSaved(ctx) })
	for {
		err := s.listenAndServe(ctx)
		if pause.For(ctx, time.Second) != nil {
			return
		}
		s.Log.Error("cannot serve the VMs' DNS queries; trying again", "err", err)
	}
}

func (s *Server) listenAndServe(ctx context.Context) error {
	udp, tcp, err := s.Network.ListenForQueries()
	if err != nil {
		return err
	}
	servers, ctx := errgroup.WithContext(ctx)
	handler := dns.HandlerFunc(func(w dns.ResponseWriter, m *dns.Msg) { s.handle(ctx, w, m) })
	rationed := func(r dns.Reader) dns.Reader { return rationedReader{r, s} }
	servers.Go((&dns.Server{PacketConn: udp, UDPSize: largestDatagram, Handler: handler, DecorateReader: rationed}).ActivateAndServe)
	servers.Go((&dns.Server{Listener: sharedListener{tcp, s}, Handler: handler, DecorateReader: rationed}).ActivateAndServe)
	<-ctx.Done()
	return errors.Join(udp.Close(), tcp.Close(), servers.Wait())
}

// largestDatagram is the size that resolvers have agreed on, since it needs no fragments on nearly any path.
const largestDatagram = 1232

func (s *Server) askerAt(remote net.Addr) (a names.Asker) {
	a.Tenant, a.VM = s.Network.Asker(policy.AddrFrom(remote.(interface{ AddrPort() netip.AddrPort }).AddrPort().Addr()))
	return a
}

type query struct {
	*dns.Msg
	asker names.Asker
	proto policy.Proto
	// room is the size of the largest answer.
	room int
}

func (s *Server) handle(ctx context.Context, w dns.ResponseWriter, m *dns.Msg) {
	const headers = 28 // of IP and UDP
	q := query{m, s.askerAt(w.RemoteAddr()), policy.TCP, dns.MaxMsgSize}
	if q.asker.VM == 0 {
		return
	}
	if w.RemoteAddr().Network() == "udp" {
		q.proto, q.room = policy.UDP, dns.MinMsgSize
		if edns := m.IsEdns0(); edns != nil {
			q.room = max(q.room, min(int(edns.UDPSize()), largestDatagram, s.Network.MTU()-headers))
		}
	}
	if answer := s.answer(ctx, q); answer != nil {
		s.work.Charge(q.asker, (len(answer.Answer)+len(answer.Ns)+len(answer.Extra))/recordsPerWork)
		answer.Truncate(q.room)
		_ = w.WriteMsg(answer) // The VM asks again.
	}
}

// answer gives nil for a query that is over one of its VM's limits. To be ignored makes a resolver wait, and a refusal would make it fail.
func (s *Server) answer(ctx context.Context, q query) *dns.Msg {
	switch {
	case len(q.Question) != 1:
		return q.reply(dns.RcodeFormatError)
	case q.IsEdns0() != nil && q.IsEdns0().Version() != 0:
		return q.reply(dns.RcodeBadVers)
	case q.Opcode != dns.OpcodeQuery, q.Question[0].Qclass != dns.ClassINET, q.Question[0].Qtype == dns.TypeAXFR, q.Question[0].Qtype == dns.TypeIXFR:
		return q.reply(dns.RcodeNotImplemented)
	}
	if name, isOurs := names.Parse(q.Question[0].Name); isOurs {
		return s.answerName(ctx, q, name)
	}
	return s.forward(ctx, q)
}

func (q query) reply(rcode int) *dns.Msg {
	m := new(dns.Msg).SetRcode(q.Msg, rcode)
	m.RecursionAvailable = true
	if q.IsEdns0() != nil {
		m.SetEdns0(largestDatagram, false)
	}
	return m
}

// fail gives the cause in an extended error, which dig shows.
func (q query) fail(rcode int, code uint16, cause string) *dns.Msg {
	m := q.reply(rcode)
	if edns := m.IsEdns0(); edns != nil {
		edns.Option = append(edns.Option, &dns.EDNS0_EDE{InfoCode: code, ExtraText: cause})
	}
	return m
}
