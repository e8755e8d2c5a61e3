package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/client"
)

const (
	resolver          = "169.254.1.1:53"
	vmZone, groupZone = ".internal.", ".group.internal."
	unanswered        = -1 // in place of a response code
)

// lookup is a guest's query for a name.
type lookup struct {
	Guest           int
	Name            string
	Asked, Answered instant
	Got             resolution
}

type resolution struct {
	Code      int
	Addresses []netip.Addr
	TTL       uint32 // the highest
}

// resolve runs in a helper.
func (g *inmate) resolve(name string) resolution {
	var conn *dns.Conn
	err := within(func() (err error) {
		conn, err = dns.Dial("udp4", resolver)
		return err
	}, g.ns)
	if err != nil {
		return resolution{Code: unanswered}
	}
	defer conn.Close()
	reply, _, err := (&dns.Client{Timeout: long / 2}).ExchangeWithConn(new(dns.Msg).SetQuestion(name, dns.TypeA), conn)
	if err != nil {
		return resolution{Code: unanswered}
	}
	r := resolution{Code: reply.Rcode}
	for _, rr := range reply.Answer {
		if a, ok := rr.(*dns.A); ok {
			r.Addresses, r.TTL = append(r.Addresses, netip.MustParseAddr(a.A.String())), max(r.TTL, a.Hdr.Ttl)
		}
	}
	return r
}

// resolve has a guest look a name up.
func (a *audit) resolve(s *sockets, name string) resolution {
	done := make(chan resolution, 1)
	var tag int
	a.note(func(*record) { tag, a.queries = len(a.queries), append(a.queries, done) })
	s.link.post(order{Verb: resolveName, Guest: s.handle, Name: name, Tag: tag})
	select {
	case r := <-done:
		return r
	case <-time.After(long): // Its host has lost power.
		return resolution{Code: unanswered}
	}
}

// keepResolving has guests ask for their tenant's groups and VMs, deleted ones included, for other tenants' VMs, and for names outside.
func (a *audit) keepResolving(load context.Context, rng *rand.Rand) {
	for sleep(load, 20*time.Millisecond) {
		vms := a.liveVMs()
		if len(vms) == 0 {
			continue
		}
		from, name := pick(rng, vms), pick(rng, vms).VM+vmZone
		switch n := rng.IntN(9); {
		case n > 5:
			name = pick(rng, []string{siteName, siteName, strayName})
		case n < 2:
			name = string(pick(rng, with(groups, "steady"))) + groupZone
		case n < 5:
			name = pick(rng, slices.DeleteFunc(vms, func(s *sockets) bool { return s.Tenant != from.Tenant })).VM + vmZone
		}
		a.work.Go(func() {
			l := lookup{Guest: from.index, Name: name, Asked: now()}
			l.Got = a.resolve(from, name)
			l.Answered = now()
			a.note(func(r *record) {
				if r.Lookups = append(r.Lookups, l); name == siteName && len(l.Got.Addresses) > 0 {
					from.Told = cmp.Or(from.Told, l.Answered)
				}
			})
		})
	}
}

// resolve gives the addresses that a name stands for.
func (p policy) resolve(name string) (addresses []netip.Addr) {
	group, isGroup := strings.CutSuffix(name, groupZone)
	for vmName, vm := range p.vms {
		if vmName+vmZone == name || isGroup && slices.Contains(vm.groups, client.GroupID(group)) && !vm.quarantined && !p.quarantined {
			addresses = append(addresses, vm.address)
		}
	}
	return addresses
}

// names checks what each lookup gave, and that it was answered if it had to be.
func (c *checker) names() {
	type use struct {
		tenant     int
		host, name string
	}
	used := map[use]lookup{} // the last that gave an address
	for _, l := range c.Lookups {
		if !strings.HasSuffix(l.Name, vmZone) {
			c.outsideLookup(l)
			continue
		}
		g := c.Guests[l.Guest]
		key := use{g.Tenant, g.Host, l.Name}
		answered := l.Got.Code == dns.RcodeSuccess || l.Got.Code == dns.RcodeNameError
		if answered {
			c.resolution(l)
		}
		if promise := c.owesAnswer(l, used[key]); promise != "" {
			c.expect(promise, answered, c.describeLookup(l, "it was owed an answer"))
		}
		if len(l.Got.Addresses) > 0 {
			used[key] = l
		}
	}
}

func (c *checker) describeLookup(l lookup, format string, args ...any) func() string {
	return func() string {
		return fmt.Sprintf("%v asked for %s at %v%s, and got %+v: ", c.Guests[l.Guest], l.Name, l.Asked, c.during(l.Asked), l.Got) + fmt.Sprintf(format, args...)
	}
}

// resolution checks that each address was the name's in some version that may have held, and that none is left out which was in all.
func (c *checker) resolution(l lookup) {
	h := c.tenants[c.Guests[l.Guest].Tenant]
	oldest, newest := h.allConfirmed.step(l.Asked), h.allAsked.step(l.Answered)
	c.expect(namesHold, l.Got.TTL == 0, c.describeLookup(l, "a guest may cache that"))
	for _, address := range l.Got.Addresses {
		named := h.find(oldest, newest, func(s policy) bool { return slices.Contains(s.resolve(l.Name), address) })
		c.expect(namesHold, named >= 0, c.describeLookup(l, "%v was not that name's", address))
	}
	for _, address := range h.steps[oldest].resolve(l.Name) {
		left := h.find(oldest, newest, func(s policy) bool { return !slices.Contains(s.resolve(l.Name), address) })
		c.expect(namesHold, left >= 0 || slices.Contains(l.Got.Addresses, address), c.describeLookup(l, "%v is missing", address))
	}
}

// owesAnswer names the promise, if any, by which a lookup had to be answered. earlier is the host's last use of the name.
func (c *checker) owesAnswer(l, earlier lookup) string {
	g, end := c.Guests[l.Guest], l.Answered+slack
	h := c.tenants[g.Tenant]
	ever := func(since instant, f func(policy) bool) bool {
		return h.find(h.allConfirmed.step(since), h.allAsked.step(end), f) >= 0
	}
	switch {
	case !c.fit(l.Guest, l.Asked, end, false) || ever(l.Asked, func(s policy) bool { return s.vms[g.VM].host != g.Host || s.suspended }):
	case c.anyFault(func(f *fault) bool { return f.touches(g.Host) && f.overlaps(l.Asked, end, catchingUp) }): // Its agent may be down.
	case !touch(c.Lossy, l.Asked, end) && !c.anyFault(func(f *fault) bool { return f.Controllers && f.overlaps(l.Asked, end, healing) }):
		return namesHold
	case earlier.Asked == 0 || earlier.Answered > l.Asked || c.sick(g.Host, earlier.Asked, end, false):
	case !strings.HasSuffix(l.Name, groupZone) && ever(l.Asked, func(s policy) bool { return s.resolve(l.Name) == nil }): // Its VM is deleted.
	case ever(earlier.Asked, func(s policy) bool { return !s.isOn(g.Host) }): // All the VMs that had used it have left.
	default:
		return namesInOutage
	}
	return ""
}
