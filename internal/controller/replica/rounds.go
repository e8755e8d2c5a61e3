package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// rounds decides which of its hosts a lane sends to, and when. They clock themselves: what is due
// leaves at once while little is in flight, and gathers only while a wide round is out.
type rounds struct {
	self  Peer
	began time.Time
	heavy int // the bytes that make an update so
	// senders are as the leader last said, in orders.
	senders senders
	orders  *orders
	racks   map[uint64]*rack

	// These are indexed by slot. Another lane's host has no mark, and an empty link.
	marks []mark
	links []link
	mine  int // hosts with that mark
	// perLane is the mean number of hosts, whichever replica sends to them, of the lanes that have any.
	perLane int

	// owed is, by slot, the newest edition that a barrier has asked of the host, and owedByAll the same for all hosts of a large tenant.
	owed      []id.Version
	owedByAll map[id.Tenant]id.Version
	// wholes has the latest such barrier of each tenant since the last round began.
	wholes []*barrier

	// prompt are the hosts that wait for no round. The racks of the others that are due are in gathered or, once their round has begun, in going.
	// A rack that was busy when its turn came is in held, and goes as soon as it is free.
	prompt                []int32
	gathered, going, held []*rack
	// inFlight counts the hosts whose update went in a round, and is neither acknowledged nor overdue.
	// bytesInFlight is about what they were sent.
	inFlight, bytesInFlight int

	// restedAt is when the racks so far will have been paid for: see restPerHost. spaced says that the latest round has waited for that.
	restedAt time.Duration
	spaced   bool
	// repeatsPaidAt is the same for the updates that went ahead of their rounds: see repeatRate.
	repeatsPaidAt time.Duration

	// unacked lists, the longest unchased first, the hosts that may not have acknowledged what they were sent.
	unacked  []int32
	chasedAt time.Duration
	// silent counts those that had then left a chase unanswered.
	silent int
	// trip is about the median time from an update to its acknowledgement.
	trip  time.Duration
	timed bool // or trip is only a guess
}

type mark uint8

const (
	dealt mark = 1 << iota // to this lane
	mine
	gathered
	prompt
)

// link is a lane's dealings with one host. It holds all that sending needs.
type link struct {
	host *hostCopy
	id   id.Host
	// token is that of the host's latest session, or zero. head is the newest version that it is known to have received whole.
	token            id.Token
	head, joined     id.Version
	channel          wire.Channel // zero if the host is revoked
	tenants          []int32      // indexes of logs, or nil if they must be listed again
	profileAt, vmsAt id.Version   // the host's
	rack             *rack
	answer           *wire.Answer // or nil, for its next update

	// sent is the newest version sent, at sentAt. waitingSince is zero once that is acknowledged.
	sent                 id.Version
	sentAt, waitingSince time.Duration
	// direct is the latest round trip that passed no relay.
	direct time.Duration
	// omittedFrom, unless zero, is one more than the head from which the changes did not fit. A newer head may do.
	omittedFrom id.Version
	pushes
	addr  policy.Endpoint // of the latest session
	bytes int32           // its part of bytesInFlight
	// failures counts the chases since the host last answered promptly. Until it does, it is sent to only alone, with a back-off.
	failures uint8
	// unanswered counts those since it last answered at all, up to silentAfter.
	unanswered uint8
	// again says that the host was woken meanwhile.
	again, inFlight bool
	// relayed says that the last update went in its rack's bundle, and repeated that it was chased in one.
	relayed, repeated bool
	// unfit keeps the host from being a relay, from a chase until it has answered promptly and directly.
	unfit bool
	// heavy says that the last update was large. The next would repeat all of it, so a host that is short of time
	// would get ever more to read. While this is unacknowledged, a chase only asks whether it came.
	heavy  bool
	listed bool // in unacked
	called bool
	// sole says that the host has one session, which is not fenced. plain says that a tally could stand for its last acknowledgement.
	sole, plain bool
}

func (k *link) setHost(h *hostCopy) {
	if k.host == nil || k.id != h.ID || k.profileAt != h.profileAt {
		k.tenants = nil
	}
	k.host, k.id, k.profileAt, k.vmsAt = h, h.ID, h.profileAt, h.vms.latest()
}

// indexes lists those of the logs of the host's tenants.
func (k *link) indexes() []int32 {
	if k.tenants == nil {
		k.tenants = make([]int32, len(k.host.feeds))
		for i, f := range k.host.feeds {
			k.tenants[i] = f.index
		}
	}
	return k.tenants
}

func newRounds(now time.Time, cfg *Config) rounds {
	return rounds{
		self: cfg.Self, heavy: cfg.MaxUpdate / 4, began: now, trip: firstTrip, racks: map[uint64]*rack{}, owedByAll: map[id.Tenant]id.Version{},
	}
}

func (s *rounds) grow(slot int32) {
	s.marks, s.links, s.owed = rollout.Grown(s.marks, slot), rollout.Grown(s.links, slot), rollout.Grown(s.owed, slot)
}

// follow takes note of a host that is new, or whose rack or sessions may have changed.
func (s *rounds) follow(h *hostCopy) {
	if s.racks[h.rackHash] == nil {
		s.racks[h.rackHash] = &rack{hash: h.rackHash}
	}
	k := &s.links[h.Slot()]
	k.setHost(h)
	if k.rack != s.racks[h.rackHash] {
		s.leaveFlight(k)
	}
	k.rack, k.sole = s.racks[h.rackHash], len(h.Sessions) == 1 && h.Live() != nil
	if h.Live() != nil { // a fence is no reason to put a silent host back in the rounds
		k.failures = 0
	}
	var latest rollout.Session
	if n := len(h.Sessions); n > 0 {
		latest = h.Sessions[n-1]
	}
	if latest.Token != k.token {
		k.head, k.unanswered, k.answer = 0, 0, nil
	}
	k.token, k.joined, k.addr = latest.Token, latest.ID.Joined(), latest.Witness
	s.marks[h.Slot()] |= dealt
	s.assign(h.Slot())
}

// forget is for a host that has been removed, or has gone to another lane. Lists that still have it find no one to send to.
func (s *rounds) forget(slot int32) {
	if s.sendsTo(slot) {
		s.marks[slot], s.mine = s.marks[slot]&^mine, s.mine-1
	}
	s.marks[slot] &^= dealt
	k := &s.links[slot]
	k.host, k.token, k.channel, k.answer = nil, 0, wire.Channel{}, nil
}

// await has a barrier's hosts sent an edition.
func (s *rounds) await(b *barrier, v id.Version) {
	if b.whole {
		s.owedByAll[b.tenant] = v
		s.wholes = append(slices.DeleteFunc(s.wholes, func(old *barrier) bool { return old.tenant == b.tenant }), b)
		return
	}
	for _, slot := range b.hosts {
		s.owed[slot] = v
	}
	s.wake(b.hosts, b.prompt)
}

// owes reports whether a barrier may be waiting for a host's latest session. It only says how soon to send or report.
func (s *rounds) owes(slot int32) bool {
	k := &s.links[slot]
	paid := max(k.head, k.joined)
	owesAll := func(t id.Tenant) bool { return paid < s.owedByAll[t] }
	return k.token != 0 && (paid < s.owed[slot] || owesAll(id.Fleet) || slices.ContainsFunc(k.host.Tenants(), owesAll))
}

func (s *rounds) sendsTo(slot int32) bool { return s.marks[slot]&mine != 0 }

func (s *rounds) assign(slot int32) {
	if is := s.senders.of(s.links[slot].rack.hash, s.links[slot].host.Zone) == s.self; is == s.sendsTo(slot) {
		return
	} else if s.marks[slot] ^= mine; !is {
		s.mine--
		return
	}
	s.mine++
	if s.owes(slot) {
		s.enqueue(slot, false)
	}
}

func (s *rounds) setSenders(o *orders) {
	same := o == s.orders || o.equal(s.senders)
	if s.orders, s.senders = o, o.senders; same {
		return
	}
	for slot := range s.links {
		if s.links[slot].host != nil {
			s.assign(int32(slot))
		}
	}
}

// wake has those of the hosts that are this replica's sent the present version.
func (s *rounds) wake(slots []int32, atOnce bool) {
	ignored := mine | prompt | gathered
	if atOnce {
		ignored = mine | prompt
	}
	for _, slot := range slots {
		if s.marks[slot]&ignored == mine {
			s.enqueue(slot, atOnce)
		}
	}
}

func (s *rounds) enqueue(slot int32, atOnce bool) {
	k := &s.links[slot]
	switch {
	case (k.failures > 0 || k.heavy) && k.waitingSince != 0:
		k.again = true
		if atOnce && (k.omittedFrom != 0 || k.absorbing(s.chasedAt)) {
			s.enqueuePrompt(slot) // its revocations go ahead of what is large
		}
	case atOnce || k.failures > 0 || k.slowAt != 0:
		s.enqueuePrompt(slot)
	default:
		s.gather(slot)
	}
}

// gather puts a host in the next round.
func (s *rounds) gather(slot int32) {
	if k := &s.links[slot]; s.marks[slot]&gathered == 0 {
		s.marks[slot] |= gathered
		k.rack.due = append(k.rack.due, slot)
		if !k.rack.listed {
			k.rack.listed, s.gathered = true, append(s.gathered, k.rack)
		}
	}
}

func (s *rounds) enqueuePrompt(slot int32) {
	if s.marks[slot]&prompt == 0 {
		s.marks[slot] |= prompt
		s.prompt = append(s.prompt, slot)
	}
}

// mayBegin lets no stragglers, such as the racks that have lost a datagram, hold up the next round.
// The last racks of a round that was spaced out have only just been sent to, so the next waits for fewer.
func (s *rounds) mayBegin() bool {
	stragglers := s.mine / 8
	if s.spaced {
		stragglers = s.mine / 2
	}
	return len(s.going) == 0 && len(s.gathered)+len(s.wholes) > 0 && s.inFlight <= max(stragglers, minBundle)
}

func (s *rounds) begin() {
	for _, b := range s.wholes {
		v := s.owedByAll[b.tenant]
		for _, slot := range b.hosts {
			if s.marks[slot] == dealt|mine && s.links[slot].sent < v {
				s.enqueue(slot, false)
			}
		}
	}
	s.wholes, s.going, s.gathered, s.spaced = nil, s.gathered, nil, false
}

// Rounds that followed each other at once would take every processor, here and on hosts, and leave none for the log.
// They would also leave in bursts, behind which the log's messages would queue. So each rack must be paid for
// with some time before the next goes. journal/measurements/separate-machines.md has the trade.
const (
	// restPerHost is over twice what an update and its acknowledgement cost a lane.
	restPerHost = 13 * time.Microsecond
	// savedRest is the most that an idle lane has in hand. So a lone change hardly waits.
	savedRest = timing.MinChase
)

// restFor is the time that pays for some hosts' updates. It makes a whole round as long in each lane of each replica, though
// racks fall to them unevenly. A wide barrier waits for the longest round, so shorter ones elsewhere would only add work.
func (s *rounds) restFor(hosts int) time.Duration {
	own := max(s.mine, hosts, 1)
	even := max(s.perLane/max(len(s.senders.Live), 1), own/2)
	return time.Duration(hosts*even) * restPerHost / time.Duration(own)
}

// roundWindow is the most bytes in flight. A round of large updates would otherwise leave faster than any link takes it.
const roundWindow = 4 << 20

func (s *rounds) maySend() bool { return len(s.going) > 0 && s.bytesInFlight < roundWindow }

// nextRack returns the next rack of the round that is going out, or nil if none may go now.
func (s *rounds) nextRack(now time.Duration) *rack {
	for s.maySend() && now >= s.restedAt {
		r := s.going[0]
		s.going = s.going[1:]
		r.listed = len(r.due) > 0 && r.busy(s.trip)
		if !r.listed {
			s.restedAt = max(s.restedAt, now-savedRest) + s.restFor(len(r.due))
			s.spaced = s.spaced || s.restedAt > now
			return r
		}
		s.held = append(s.held, r)
	}
	return nil
}

// release puts the held racks that are now free ahead of all others.
func (s *rounds) release() {
	s.held = slices.DeleteFunc(s.held, func(r *rack) bool {
		free := !r.busy(s.trip)
		if free {
			s.going = slices.Insert(s.going, 0, r)
		}
		return free
	})
}

// inRound reports whether a round, of any replica, will bring the host its changes, or may be doing so. A round can carry more than a datagram.
func (s *rounds) inRound(slot int32) bool {
	k := &s.links[slot]
	usual := k.failures == 0 && (k.inFlight || s.owes(slot))
	due := s.marks[slot]&gathered != 0 || s.sendsTo(slot) && k.waitingSince == 0 && s.owes(slot)
	return k.omittedFrom == 0 && !k.called && !s.choked(slot) && (usual || due || k.heavy && k.waitingSince != 0)
}

// noteSent records that a host has been sent an update, whose acknowledgement is awaited from now on.
func (s *rounds) noteSent(now time.Duration, slot int32, u *wire.Update, shared int) {
	k := &s.links[slot]
	k.relayed, k.heavy = false, !u.Omitted && len(u.Edits)+len(u.Directory)+shared > s.heavy
	s.notePushed(now, slot, len(u.Edits)+shared)
	k.sent, k.sentAt, k.again, k.called, k.omittedFrom, k.answer = u.To, now, false, false, 0, nil
	if u.Omitted {
		k.omittedFrom = u.From + 1
	}
	if k.waitingSince == 0 {
		k.waitingSince = now
		if !k.listed {
			k.listed, s.unacked = true, append(s.unacked, slot)
		}
	}
}

// absorbing reports that a heavy update may still be on its way, or being applied.
func (k *link) absorbing(now time.Duration) bool {
	return k.heavy && k.waitingSince != 0 && now-k.sentAt < timing.Renew
}

func (s *rounds) takeOff(k *link, bytes int) {
	s.leaveFlight(k)
	k.inFlight, k.bytes = true, int32(bytes)
	k.rack.inFlight++
	s.inFlight, s.bytesInFlight = s.inFlight+1, s.bytesInFlight+bytes
}

func (s *rounds) leaveFlight(k *link) {
	if k.inFlight {
		k.inFlight = false
		k.rack.inFlight--
		s.inFlight, s.bytesInFlight = s.inFlight-1, s.bytesInFlight-int(k.bytes)
	}
}

// clock turns a time into the form that links keep, which is never zero.
func (s *rounds) clock(now time.Time) time.Duration { return now.Sub(s.began) + 1 }

func stamp(now time.Duration) wire.Stamp { return wire.Stamp(now.Microseconds()) | 1 }

func age(sent wire.Stamp, now time.Duration) time.Duration {
	return time.Duration(stamp(now)-sent) * time.Microsecond
}

// awaits reports whether a barrier may be waiting for an acknowledgement.
func (s *rounds) awaits(slot int32, a *wire.Ack) bool {
	k := &s.links[slot]
	return k.token == a.Token && a.Head > k.head && (k.waitingSince != 0 || s.owes(slot))
}

// acknowledged takes an acknowledgement, however late. One that another replica passed on has no stamp.
func (s *rounds) acknowledged(now time.Duration, slot int32, a *wire.Ack, from route) {
	k := &s.links[slot]
	direct := from.relay == 0 || from.relay == k.id
	chases := k.failures
	if a.Stamp != 0 {
		took := age(a.Stamp, now)
		if from.relay == 0 {
			k.direct = took
		} else {
			k.rack.noteAnswer(now, a.Stamp)
		}
		// An answer to an update that held nothing shows only that the host is there. It is pulling, and its chases back off.
		if took < s.patience() && (k.omittedFrom == 0 || a.Head >= k.omittedFrom) {
			k.failures, k.repeated, k.unfit = 0, false, k.unfit && !direct
		}
		// Equal steps up and down settle at the median, whatever a few slow hosts do.
		step := s.trip / time.Duration(min(4+s.mine, 256))
		if took < s.trip {
			step = -step
		}
		s.trip, s.timed = min(max(s.trip+step, timing.Step/10), timing.Lease), true
	}
	if k.token != a.Token {
		return
	}
	k.head, k.unanswered = max(k.head, a.Received()), 0
	switch {
	case k.waitingSince == 0:
	case k.head >= k.sent:
		// With no stamp, the host was reached some other way. The way of the last chase may be dead, so chases begin again with the direct one.
		if a.Stamp == 0 {
			k.failures = min(k.failures, 1)
		}
		s.settle(slot)
	case k.omittedFrom != 0 && k.head >= k.omittedFrom:
		// It has pulled. Sent alone, what has come since might again be too much, and it would never stop pulling.
		k.omittedFrom, k.failures, k.waitingSince = 0, 0, now
		s.enqueue(slot, false)
	case k.heavy && chases > 0 && a.Stamp != 0 && int32(a.Stamp-stamp(k.sentAt)) > 0:
		k.heavy, k.waitingSince = false, now // it has answered something later, so that update was lost
		if !direct {
			k.failures = chases // which sends it the way that the chase went, since no other may reach the host
		}
		s.enqueuePrompt(slot)
	case a.Stamp != 0 && k.failures == 0:
		k.waitingSince = max(k.waitingSince, k.sentAt) // this answers an earlier update
	}
}

func (s *rounds) settle(slot int32) {
	k := &s.links[slot]
	s.leaveFlight(k)
	k.waitingSince = 0
	if k.again {
		k.again = false
		s.enqueue(slot, false)
	}
}
