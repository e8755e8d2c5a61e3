package resolver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// Every record of the zone has a TTL of zero. An address may pass to another VM within milliseconds of its deletion, so no cache may keep one.

// recordSize is that of an address in an answer, with its name compressed.
const recordSize = 16

func (s *Server) answerName(ctx context.Context, q query, name names.Name) *dns.Msg {
	if name.Text == "" {
		return q.withAddrs(dns.RcodeSuccess, nil)
	}
	most := 1
	if q.wantsAddrs() {
		most = min(q.room/recordSize, names.MostMembers) // That is more than fit, so a datagram that lacks some is marked as cut short.
	}
	found := s.resolve(ctx, q.asker, name, most)
	if len(found.Addrs) > 0 {
		return q.withAddrs(dns.RcodeSuccess, found.Addrs)
	}
	if name.MayBeOperators() && !found.Failed {
		if theirs := s.forward(ctx, q); theirs == nil || theirs.Rcode == dns.RcodeSuccess || theirs.Rcode == dns.RcodeServerFailure {
			return theirs
		}
	}
	if found.Failed || !found.Sure {
		return q.fail(dns.RcodeServerFailure, dns.ExtendedErrorCodeNoReachableAuthority, "the host cannot look this name up for now: no controller answers, or the tenant has asked for too many")
	}
	return q.withAddrs(dns.RcodeNameError, nil)
}

func (q query) wantsAddrs() bool {
	return q.Question[0].Qtype == dns.TypeA || q.Question[0].Qtype == dns.TypeANY
}

func (q query) withAddrs(rcode int, addrs []policy.Addr) *dns.Msg {
	m := q.reply(rcode)
	m.Authoritative = true
	if len(addrs) == 0 || !q.wantsAddrs() {
		m.Ns = []dns.RR{&dns.SOA{Hdr: dns.RR_Header{Name: names.Zone, Rrtype: dns.TypeSOA, Class: dns.ClassINET}, Ns: names.Zone, Mbox: "nobody.invalid.", Serial: 1}}
		return m
	}
	for _, a := range addrs {
		m.Answer = append(m.Answer, &dns.A{Hdr: dns.RR_Header{Name: q.Question[0].Name, Rrtype: dns.TypeA, Class: dns.ClassINET}, A: a.IP().AsSlice()})
	}
	return m
}

// resolve asks a controller if the book is not sure. While none answers, a name that has addresses does not wait for that.
func (s *Server) resolve(ctx context.Context, a names.Asker, name names.Name, most int) names.Result {
	look := func() names.Result {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.book.Resolve(time.Since(s.born), a.Tenant, name, most)
	}
	found := look()
	if found.Sure || found.Failed || !s.waits.Take(a) {
		return found
	}
	learnt := make(chan error, 1)
	go func() {
		defer s.waits.Give(a)
		_, err, shared := s.asking.Do(fmt.Sprint(a.Tenant, name), func() (any, error) { return nil, s.learn(ctx, a.Tenant, name) })
		// Another's question may have been put before a change that was confirmed before this query.
		if err == nil && shared && !look().Sure {
			err = s.learn(ctx, a.Tenant, name)
		}
		learnt <- err
	}()
	var err error
	if len(found.Addrs) > 0 {
		err = s.awaitUnlessOutage(learnt)
	} else {
		err = <-learnt
	}
	found = look()
	found.Sure = found.Sure || err == nil
	return found
}

var errOutage = errors.New("no controller answers")

// awaitUnlessOutage gives up as soon as the host knows of an outage. A question takes seconds to fail, and may be queued behind others.
func (s *Server) awaitUnlessOutage(learnt <-chan error) error {
	for !s.unheard.Load() && !s.silent() {
		select {
		case err := <-learnt:
			return err
		case <-time.After(timing.Retry):
		}
	}
	return errOutage
}

var errTooManyQuestions = errors.New("the tenant has had its share of the controllers")

func (s *Server) learn(ctx context.Context, t id.Tenant, name names.Name) error {
	const patience = 2 * time.Second // With the question's own, that is as long as a guest waits.
	queued, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	turn := s.turnOf(t)
	if err := turn.Acquire(queued, 1); err != nil {
		return err
	}
	defer turn.Release(1)
	s.mu.Lock()
	ticket, may := s.book.BeginAsking(time.Since(s.born), t)
	s.mu.Unlock()
	if !may {
		return errTooManyQuestions
	}
	answer, err := s.ask(ctx, names.Question{Tenant: t, Name: name})
	s.unheard.Store(err != nil)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.book.Learn(ticket, name, answer)
	}
	return err
}
