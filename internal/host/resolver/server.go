// Package resolver answers the DNS queries of a host's VMs: their own tenant's names by package names,
// and all others by the operator's resolvers, for a VM that could call those itself or has a rule for the name.
package resolver

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/miekg/dns"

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

	// mu guards the next three. It is held while the filter takes an update, so the book and the filter always agree.
	mu   sync.Mutex
	book *names.Book
	// updated is closed by the next update, and saved once the next save to begin has ended.
	updated, saved chan struct{}
	// changes wakes keepSaved, and doubts keepKnown.
	changes, doubts chan struct{}

	ask func(context.Context, names.Question) (names.Answer, error)
	// silent reports whether the host's requests for its lease get no answer.
	silent func() bool

	// silences has when each began.
	silences *lru.Cache[silence, time.Time]

	limits
}

// New reads the names that the last agent saved.
func New(cfg Config) *Server {
	s := &Server{
		Config: cfg, born: time.Now(), limits: newLimits(), book: names.NewBook(cfg.Network, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))),
		updated: make(chan struct{}), saved: make(chan struct{}), changes: make(chan struct{}, 1), doubts: make(chan struct{}, 1),
		silences: newCache[silence, time.Time](),
	}
	if err := s.restore(); err != nil {
		s.Log.Warn("cannot read all the names that were in use", "file", s.File, "err", err)
	}
	return s
}

func (s *Server) withBook(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
	if s.book.Unsaved() {
		raise(s.changes)
	}
}

func raise(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// Resume is names.Book.Resume.
func (s *Server) Resume(at names.Position, last names.Serial) {
	s.withBook(func() { s.book.Resume(at, last) })
}

// Follow is names.Book.Follow.
func (s *Server) Follow(u *policy.Update, has func(id.Tenant) bool, apply func(names.Serial) error) (err error) {
	s.withBook(func() {
		err = s.book.Follow(u, has, apply)
		close(s.updated)
		s.updated = make(chan struct{})
		if s.book.Unsaved() {
			raise(s.doubts)
		}
	})
	return err
}

// Serve answers queries until ctx ends. ask puts a question to a controller, and silent reports whether none is answering the host.
func (s *Server) Serve(ctx context.Context, ask func(context.Context, names.Question) (names.Answer, error), silent func() bool) {
	s.ask, s.silent = ask, silent
	var keepers sync.WaitGroup
	defer keepers.Wait()
	keepers.Go(func() { s.keepSaved(ctx) })
	keepers.Go(func() { s.keepKnown(ctx) })
	for {
		err := s.listenAndServe(ctx)
		if pause.For(ctx, time.Second) != nil {
			return
		}
		s.Log.Error("cannot serve the VMs' DNS queries; trying again", "err", err)
	}
}

// handle gives nil for a query that is over one of its VM's limits. To be ignored makes a resolver wait, and a refusal would make it fail.
func (s *Server) handle(ctx context.Context, a names.Asker, proto policy.Proto, raw []byte) []byte {
	const headers = 28 // of IP and UDP
	q, is := readQuery(raw)
	if !is {
		return nil
	}
	q.asker, q.proto, q.room = a, proto, dns.MaxMsgSize
	if proto == policy.UDP {
		q.room = dns.MinMsgSize
		if q.ednsSize() > q.room {
			q.room = max(q.room, min(q.ednsSize(), largestDatagram, s.Network.MTU()-headers))
		}
	}
	answer := s.answer(ctx, q)
	s.work.Charge(time.Now(), a, len(answer)/answerBytesPerWork)
	return answer
}

func (s *Server) answer(ctx context.Context, q query) []byte {
	switch {
	case q.Opcode != dns.OpcodeQuery:
		return q.pack(q.reply(dns.RcodeNotImplemented))
	case q.Name == "":
		return q.pack(q.reply(dns.RcodeFormatError))
	case q.ednsVersion() != 0:
		return q.pack(q.reply(dns.RcodeBadVers))
	case q.Qclass != dns.ClassINET, q.Qtype == dns.TypeAXFR, q.Qtype == dns.TypeIXFR:
		return q.pack(q.reply(dns.RcodeNotImplemented))
	}
	if name, isOurs := names.Parse(q.Name); isOurs {
		return s.answerName(ctx, q, name)
	}
	theirs, _ := s.forward(ctx, q)
	return theirs
}
