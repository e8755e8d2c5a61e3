package core

import (
	"bytes"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/release"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// grant is a replica's, for a request made at a time. It is of use only once the filter holds its version.
type grant struct {
	asked   time.Time
	version id.Version
}

// grantsKept is how many wait for their versions. The newest takes the last place.
const grantsKept = 4

// keepGrant lets no late copy of an old answer displace a newer one.
func (c *Core) keepGrant(g grant) {
	if len(c.grants) < grantsKept {
		c.grants = append(c.grants, g)
	} else if last := &c.grants[grantsKept-1]; !g.asked.Before(last.asked) {
		*last = g
	}
}

// newestGrant needs one to be waiting.
func (c *Core) newestGrant() grant {
	return slices.MaxFunc(c.grants, func(a, b grant) int { return a.asked.Compare(b.asked) })
}

// unansweredToWarn is about a lease's worth of requests.
const unansweredToWarn = int(timing.Lease / timing.MaxRetry)

// route is how answers reach the host.
type route struct {
	// relayed is the time of the first request that a witness got an answer to, since one last came direct.
	relayed int64
	// cutOff says that a later renewal went the same way. The host then pulls through witnesses too.
	cutOff bool
	// untold says that no request has said so yet. An update that overtakes its grant comes too soon to hurry one.
	untold bool
	// witness relayed the latest.
	witness policy.Endpoint
}

// prompter is the host that relayed the latest word to pull. It may be a witness that only that pull will name.
type prompter struct {
	addr policy.Endpoint
	to   id.Version // what the pull was to reach
}

// heardDirect forgets the prompter, unless the update is older than its word: the network may have kept a copy since before a cut.
func (p *prompter) heardDirect(u *wire.Update) {
	if u.To >= p.to {
		*p = prompter{}
	}
}

// answered takes the answer to a request. witness is zero if it came direct.
func (r *route) answered(request wire.RequestID, witness policy.Endpoint) {
	r.witness = witness
	switch {
	case witness == policy.Endpoint{}:
		*r = route{}
	case r.relayed == 0:
		r.relayed = request.At
	case !r.cutOff:
		r.cutOff = time.Duration(request.At-r.relayed) >= timing.WitnessSilence
		r.untold = r.cutOff
	}
}

// heardThrough takes the way by which a replica's answer or grant came. witness is zero if it came direct.
func (c *Core) heardThrough(request wire.RequestID, witness policy.Endpoint) {
	c.unansweredSince = time.Time{}
	if seat := slices.IndexFunc(c.memo.Panel.Seats, func(s wire.Seat) bool { return s.Addr == witness }); seat >= 0 {
		c.holder.RelayedBy(seat)
	}
	if c.route.answered(request, witness); c.route.untold {
		c.holder.Hurry()
	}
}

// ask sends a request for a lease or, with no session, to join.
func (c *Core) ask(now time.Time) {
	if now.Sub(c.checkedAt) >= timing.WitnessRenew {
		if err := c.checkFilter(now); err != nil {
			c.Log.Error("cannot read the filter's state", "err", err)
		}
	}
	if c.expiryDue.IsZero() { // or else the lease is bounded, and a stride for each request would leave no time for answers
		c.expireRules(now)
	}
	if c.memo.Epoch == 0 {
		c.holder.Rest(now, timing.Renew)
		return
	}
	due, session := c.holder.Due, c.claim(now)
	attempt, a := c.holder.Ask(now), c.acknowledgement(now, 0)
	if c.isCold(now) && !due.IsZero() {
		c.holder.Due = c.holder.Due.Add(slack(now, due))
	}
	urgent := c.runsOut(now) && !c.unansweredSince.IsZero() && now.Sub(c.unansweredSince) >= max(timing.Retry, 2*c.holder.Took())
	if urgent {
		c.holder.Appeal(now, &attempt)
	}
	a.Request = &wire.Request{
		ID: attempt.ID, Session: session, Addr: c.Addr, Release: release.Number,
		CutOff: c.route.cutOff || c.cannotPull(now), Dark: c.memo.Leased && now.After(c.leasedUntil),
		// A host that has gone deaf since its grant is pulling nothing, and a waiver would only lengthen the wait for it.
		Behind:     len(c.grants) > 0 && attempt.Unanswered < timing.Renew,
		Unanswered: attempt.Unanswered, Deaf: c.holder.SeemsDeaf(now, len(c.seats)), Returns: c.returning(), Small: attempt.Overdue, Kind: c.Kind, Store: c.reports.storeStatus(),
		Resolvers: c.Resolvers, Faults: c.reportedFaults(), RoundTrip: c.holder.Took(), Term: c.term,
	}
	c.route.untold = false
	if a.Request.Deaf {
		a.SlowLink = c.pulls.gauge.deafened(now)
	}
	c.reportAddresses(a.Request)
	c.reportClocks(now, a.Request)
	a.Request.Unreported = c.reports.unreported()
	if a.Vouches != nil && !c.holder.Unserved(now) {
		// The network splits a long list, and that may be why the last request was lost.
		a.Vouches.Dependants = c.witness.Dependants(now, attempt.Replica > 0)
	}
	if c.Certificate != nil {
		a.Request.CertificateEnds = c.Certificate.Expires().Unix()
	}
	if c.memo.Session == 0 && c.epoch != 0 && c.profile != nil && !c.profile.Cloned && c.departure == staying && !c.catchesUp(now) {
		a.Request.Join = &wire.Join{After: c.profile.Latest, Tunnel: c.Tunnel, NAT: c.natAddr, KeptFloating: c.memo.KeptFloating}
	}
	c.send(c.NthReplica(attempt.Replica), c.link.Seal(c.out[:0], a))
	if c.unansweredSince.IsZero() {
		c.unansweredSince = now
	}
	if attempt.Replica == unansweredToWarn {
		c.Log.Warn("no controller answers; they must be reachable by UDP as well as TCP", "controllers", c.controllers)
	}
	// A host that has just caught up falls behind again while it waits, so its join does not wait for direct tries that it knows will fail.
	joinsCutOff := a.Request.Join != nil && c.route.cutOff
	if !attempt.Witnesses && !joinsCutOff {
		return
	}
	ask := &wire.Ask{Vouch: wire.Vouch{Request: attempt.ID}, Waited: attempt.Waited, Urgent: urgent}
	c.askWitnesses(now, ask, a)
}

// askWitnesses asks all of them for a vouch, and one to pass the request on.
func (c *Core) askWitnesses(now time.Time, ask *wire.Ask, request *wire.Ack) {
	seats := c.memo.Panel.Seats
	if len(seats) == 0 {
		return
	}
	relay := c.holder.Relay(len(seats))
	if seats[relay].Addr == c.Addr {
		relay = c.holder.Relay(len(seats))
	}
	for i, seat := range seats {
		ask.Session, ask.Relay = 0, nil
		if c.memo.Leased && c.holder.MayHear(now, i) {
			ask.Session = c.memo.Session
		}
		if i == relay {
			ask.Relay = c.link.Seal(nil, request)
		}
		c.send(seat.Addr, c.seats[i].Seal(c.out[:0], ask))
	}
}

// runsOut follows a request or a grant. It reports whether the lease is about to end while the host catches up with a grant, and has it ask often then.
// No witness vouches while replicas answer. If they fell silent now, the witnesses' usual patience would outlast the lease.
// It stays true for a moment after the end, so that a host which the witnesses were too late for does not then wait out that patience.
func (c *Core) runsOut(now time.Time) bool {
	left := c.leasedUntil.Sub(now)
	if len(c.grants) == 0 || left <= -lastChance {
		return false
	}
	if next := now.Add(max(timing.Retry, left-lastChance)); next.Before(c.holder.Due) {
		c.holder.Due = next
	}
	return left <= lastChance
}

// HearsNoController reports whether several requests for a lease, to one replica after another, have gone unanswered.
func (c *Core) HearsNoController(now time.Time) bool {
	return !c.unansweredSince.IsZero() && now.Sub(c.unansweredSince) >= timing.WitnessSilence
}

// answered takes what a replica's update says of a request.
func (c *Core) answered(now time.Time, a *wire.Answer) {
	asked, own := c.holder.Asked(a.Request)
	if own && !c.claimed {
		c.term = a.Term
	}
	switch {
	case !own:
	case c.returning() != 0:
		if a.Returned == c.returning() {
			c.departure = left
		}
	case c.memo.Session == 0 && a.Joining:
		c.holder.Proposed(now, asked)
	case c.memo.Session == 0 && c.leasedUntil.IsZero() || c.catchesUp(now):
		c.holder.Rest(now, timing.Renew) // it must wait its turn
	case c.memo.Session == 0:
		c.holder.Rest(now, timing.MaxRetry)
	case a.Live == c.memo.Session:
		c.holder.Updated(asked)
		c.recorded.answered(a)
	}
}

// takeGrant handles the leader's word on a request. witness is zero if it came direct.
func (c *Core) takeGrant(now time.Time, replica, witness policy.Endpoint, datagram []byte) {
	var g wire.Grant
	if body, ok := c.link.Open(datagram); !ok || g.Parse(body) != nil {
		return
	}
	// A leader may have yet to apply a revocation that the host has heard of.
	if asked, own := c.holder.Asked(g.Request); own && c.returning() == 0 && g.Version >= c.revokedAt {
		had := c.complete
		if c.granted(now, replica, asked, &g); c.complete > had { // it has shed a tenant, whose floor must move before its snapshot is pulled
			c.sendSealed(&c.link, replica, witness, c.acknowledgement(now, 0))
		}
		c.heardThrough(g.Request, witness)
	}
}

func (c *Core) granted(now time.Time, replica policy.Endpoint, asked time.Time, g *wire.Grant) {
	newTerm := g.Term != c.term
	if c.term = g.Term; g.Session == 0 || g.Session != c.memo.Session {
		c.holder.Refused(now, asked, newTerm)
		return
	}
	if err := c.markTime(now, asked, g.Time); err != nil {
		c.Log.Error("cannot write to the filter, and so cannot use a grant", "err", err)
		return
	}
	if asked.Add(timing.Lease).After(c.leasedUntil) {
		c.replica = replica
	}
	if c.holder.Heard(now, asked) {
		c.overdue = g.Overdue
	}
	c.keepGrant(grant{asked, g.Version})
	if g.Waived && g.Version > c.complete && asked.After(c.waiver) {
		c.waiver = asked
	}
	c.useGrants(now)
	c.shedForGrant(now)
	c.runsOut(now)
}

// revoked takes a replica's word that the host is shut out. No grant from before that may renew its witness.
func (c *Core) revoked(at id.Version) {
	if err := c.voidRoster(); err != nil {
		c.Log.Error("cannot write to the filter", "err", err)
		return
	}
	if c.revokedAt == 0 {
		c.newHolder()
		c.witness.Retire()
	}
	c.revokedAt = max(c.revokedAt, at)
}

func (c *Core) useGrants(now time.Time) {
	if c.newMark {
		c.expireRules(now)
	}
	// A host that is dark comes back only with the tenants whose grants did not wait for it.
	// One whose lease still runs keeps it: it denies what it is loading, and its other tenants must not suffer.
	if len(c.grants) == 0 || now.After(c.leasedUntil) && c.awaitsLoads() {
		return
	}
	c.useReached(now)
	// No barrier from before a session's join has waited for it, so its first lease needs its version.
	if asked := c.waiver; !asked.IsZero() && c.memo.Leased {
		c.waiver = time.Time{}
		c.extend(c.holder.Waived(now, asked), true)
	}
}

// useReached uses the grants whose versions the filter holds.
func (c *Core) useReached(now time.Time) {
	var asked time.Time
	c.grants = slices.DeleteFunc(c.grants, func(g grant) bool {
		if g.version <= c.complete && g.asked.After(asked) {
			asked = g.asked
		}
		return g.version <= c.complete
	})
	if asked.IsZero() || !c.extend(c.holder.Granted(now, asked), false) {
		return
	}
	if m := c.memo; !m.Leased {
		m.Leased = true
		if err := c.remember(m); err != nil {
			c.Log.Error("cannot write to the filter", "err", err)
		}
	}
	if !c.served {
		c.served = true
		c.witness.Renewed(c.memo.Session)
		c.pulls.unplanned = c.pulls.unplanned || c.lacksFences()
		c.Log.Info("leased", "controller", c.replica.String(), "session", c.memo.Session, "version", c.head)
		c.reportAll()
	}
}

func (c *Core) extend(until time.Time, vouched bool) bool {
	until, ok := c.boundLease(until)
	if !ok {
		return false
	}
	if c.OnLease != nil {
		c.OnLease(vouched)
	}
	if err := c.Filter.Extend(until); err != nil {
		c.Log.Error("cannot extend the lease in the filter", "err", err)
		c.holder.Hurry()
		return false
	}
	if until.After(c.leasedUntil) {
		c.leasedUntil = until
	}
	return true
}

// replied handles a witness's vouch or receipt. Only the key that opens it says whose it is.
func (c *Core) replied(now time.Time, datagram []byte) {
	for i := range c.seats {
		var v wire.Ask
		if body, ok := c.seats[i].Open(bytes.Clone(datagram)); ok && v.Parse(body) == nil {
			c.takeReply(now, i, v.Vouch)
			return
		}
	}
}

func (c *Core) takeReply(now time.Time, seat int, v wire.Vouch) {
	asked, own := c.holder.Asked(v.Request)
	if !own {
		return
	}
	c.holder.Replied(now, seat, asked)
	if v.Session == 0 || v.Session != c.memo.Session {
		return
	}
	if until, ok := c.holder.Vouched(now, seat, len(c.seats), asked); ok {
		c.overdue = 0 // no leader is heard, so none may be there to fence it
		c.extend(until, true)
	}
}

// asked handles another host's request to this one as a witness.
func (c *Core) asked(now time.Time, from policy.Endpoint, datagram []byte) {
	host, ask := wire.HostOf(datagram), wire.Ask{}
	channel := c.sealer.Channel(host, c.memo.Keys.Witness.ForAsker(host))
	if body, ok := channel.Open(datagram); !ok || ask.Parse(body) != nil {
		return
	}
	if ask.Urgent {
		c.holder.Probe()
	}
	vouch := c.witness.Asked(now, host, &ask, c.holder.Unserved(now) || ask.Urgent && c.holder.Unanswered(now))
	if len(ask.Relay) > 0 && !c.holder.Unserved(now) {
		c.send(c.replica, wire.AppendGathered(wire.BeginGathered(c.out[:0], c.Host), ask.Relay))
	}
	if !vouch {
		c.send(from, channel.Seal(c.out[:0], &wire.Receipt{Vouch: wire.Vouch{Request: ask.Request}}))
		return
	}
	if m := c.memo; now.UnixNano() > m.Vouched {
		if now.Sub(time.Unix(0, m.Vouched)) > timing.Lease {
			c.Log.Warn("vouching for hosts that no controller serves", "first", host, "this_host_unserved", c.holder.Unserved(now))
		}
		// Writing ahead spares a write for each of thousands of vouches.
		m.Vouched = now.Add(timing.Retry).UnixNano()
		if err := c.remember(m); err != nil {
			c.Log.Error("cannot write to the filter, and so cannot vouch", "err", err)
			return
		}
	}
	c.send(from, channel.Seal(c.out[:0], &ask.Vouch))
}
