package replica

import (
	"hash/fnv"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// rounds decides which hosts this replica sends to, and when. They clock themselves: what is due
// leaves at once while little is in flight, and gathers only while a wide round is out.
type rounds struct {
	self    Peer
	tracker *rollout.Tracker
	began   time.Time
	heavy   int // the bytes that make an update so
	// live are the replicas that share the racks, as the leader last said.
	live  []Peer
	racks map[string]*rack

	// These are indexed by slot. A wide change reads only marks.
	marks []mark
	links []link
	mine  int // hosts with that mark

	// prompt are the hosts that wait for no round. The racks of the others that are due are in gathered or, once their round has begun, in going.
	prompt          []int32
	gathered, going []*rack
	// inFlight counts the hosts whose update went in a round, and is neither acknowledged nor overdue.
	// bytesInFlight is about what they were sent.
	inFlight, bytesInFlight int

	// unacked lists, the longest unchased first, the hosts that may not have acknowledged what they were sent.
	unacked  []int32
	chasedAt time.Duration
	// trip is about the median time from an update to its acknowledgement.
	trip time.Duration
}

type mark uint8

const (
	mine mark = 1 << iota
	gathered
	prompt
	unshared // in stepper.unshared
	unsaid   // its newest word on its lease came here, and the other replicas lack it
)

// rack is hosts that one replica sends to, and that relay for each other. A host that names no rack is one by itself.
type rack struct {
	hash   uint64
	due    []int32
	listed bool // in gathered or going
}

// link is this replica's dealings with one host. It holds all that sending needs, in two lines of the cache.
type link struct {
	channel wire.Channel // zero if the host is revoked
	tenants []int32      // indexes of feeds, or nil if they must be listed again
	// profileAt is no earlier than the last change of what is in this host's profile alone.
	profileAt id.Version
	rack      *rack

	// sent is the newest version sent, at sentAt. waitingSince is zero once that is acknowledged.
	sent                 id.Version
	sentAt, waitingSince time.Duration
	// omittedFrom, unless zero, is one more than the head from which the changes did not fit. A newer head may do.
	omittedFrom id.Version
	addr        policy.Endpoint // of the latest session
	bytes       int32           // its part of bytesInFlight
	// failures counts the chases since the host last answered promptly. Until it does, it is sent to only alone, with a back-off.
	failures uint8
	// again says that the host was woken meanwhile.
	again, inFlight bool
	// unfit keeps the host from being a relay, from a chase until it has answered promptly and directly.
	unfit bool
	// heavy says that the last update was large. The next would repeat all of it, so a host that is short of time
	// would get ever more to read. While this is unacknowledged, a chase only asks whether it came.
	heavy  bool
	listed bool // in unacked
	called bool
}

func newRounds(now time.Time, cfg *Config, t *rollout.Tracker) rounds {
	return rounds{self: cfg.Self, heavy: cfg.MaxUpdate / 4, tracker: t, began: now, racks: map[string]*rack{}, trip: timing.MinChase / tripsPerChase}
}

func (s *rounds) grow(slot int32) {
	s.marks, s.links = rollout.Grown(s.marks, slot), rollout.Grown(s.links, slot)
}

// follow takes note of a host that is new, or whose rack or address may have changed.
func (s *rounds) follow(h *rollout.Host) *link {
	slot := h.Slot()
	s.grow(slot)
	name := h.Rack
	if name == "" {
		name = "\x00" + h.ID.String()
	}
	if s.racks[name] == nil {
		hash := fnv.New64a()
		hash.Write([]byte(name))
		s.racks[name] = &rack{hash: hash.Sum64()}
	}
	l := &s.links[slot]
	l.rack, l.failures = s.racks[name], 0
	if n := len(h.Sessions); n > 0 {
		l.addr = h.Sessions[n-1].Witness
	}
	s.assign(slot)
	return l
}

// sender picks a rack's replica by rendezvous hashing, so that one that comes or goes moves only its own racks.
func (k *rack) sender(live []Peer) (best Peer) {
	var highest uint64
	for _, p := range live {
		x := (k.hash ^ uint64(p)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
		x = (x ^ x>>31) * 0x94d049bb133111eb
		if x ^= x >> 29; x >= highest {
			best, highest = p, x
		}
	}
	return best
}

func (s *rounds) sendsTo(slot int32) bool { return s.marks[slot]&mine != 0 }

func (s *rounds) assign(slot int32) {
	if is := s.links[slot].rack.sender(s.live) == s.self; is == s.sendsTo(slot) {
		return
	} else if s.marks[slot] ^= mine; !is {
		s.mine--
		return
	}
	if s.mine++; s.tracker.Owes(slot) != id.Forever {
		s.enqueue(slot, false)
	}
}

func (s *rounds) setLive(live []Peer) {
	if slices.Equal(live, s.live) {
		return
	}
	s.live = live
	for slot := range s.links {
		if s.links[slot].rack != nil {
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

// stepIn sends to the hosts that the leader misses, if it is this replica's turn: their own sender may be at fault.
func (s *rounds) stepIn(hosts []id.Host, turn uint64) {
	for _, host := range hosts {
		slot, ok := s.tracker.SlotOf(host)
		if ok && len(s.live) > 0 && s.live[(s.links[slot].rack.hash+turn)%uint64(len(s.live))] == s.self {
			s.enqueue(slot, false)
		}
	}
}

func (s *rounds) enqueue(slot int32, atOnce bool) {
	l := &s.links[slot]
	switch {
	case (l.failures > 0 || l.heavy) && l.waitingSince != 0:
		if l.again = true; atOnce && (l.omittedFrom != 0 || l.absorbing(s.chasedAt)) {
			s.enqueuePrompt(slot) // its revocations go ahead of what is large
		}
	case atOnce || l.failures > 0:
		s.enqueuePrompt(slot)
	default:
		s.gather(slot)
	}
}

// gather puts a host in the next round.
func (s *rounds) gather(slot int32) {
	if l := &s.links[slot]; s.marks[slot]&gathered == 0 {
		s.marks[slot] |= gathered
		if l.rack.due = append(l.rack.due, slot); !l.rack.listed {
			l.rack.listed, s.gathered = true, append(s.gathered, l.rack)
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
func (s *rounds) mayBegin() bool {
	return len(s.gathered) > 0 && s.inFlight <= max(s.mine/8, minBundle)
}

// roundWindow is the most bytes in flight. A round of large updates would otherwise leave faster than any link takes it.
const roundWindow = 4 << 20

func (s *rounds) maySend() bool {
	return (len(s.going) > 0 || s.mayBegin()) && s.bytesInFlight < roundWindow
}

// nextRack returns the next rack of the round that is going out, which it may begin. Call it only if maySend.
func (s *rounds) nextRack() *rack {
	if len(s.going) == 0 {
		s.going, s.gathered = s.gathered, nil
	}
	k := s.going[0]
	s.going, k.listed = s.going[1:], false
	return k
}

// inRound reports whether a round, of any replica, will bring the host its changes, or may be doing so. A round can carry more than a datagram.
func (s *rounds) inRound(slot int32) bool {
	l := &s.links[slot]
	others := !s.sendsTo(slot) && s.tracker.Owes(slot) != id.Forever
	usual := l.failures == 0 && (l.inFlight || others)
	return l.omittedFrom == 0 && !l.called && (usual || l.heavy && l.waitingSince != 0 || s.marks[slot]&gathered != 0)
}

// noteSent records that a host has been sent an update, whose acknowledgement is awaited from now on.
func (s *rounds) noteSent(now time.Duration, slot int32, u *wire.Update, shared int) {
	l := &s.links[slot]
	l.heavy = !u.Omitted && len(u.Edits)+len(u.Directory)+shared > s.heavy
	if l.sent, l.sentAt, l.again, l.called, l.omittedFrom = u.To, now, false, false, 0; u.Omitted {
		l.omittedFrom = u.From + 1
	}
	if l.waitingSince == 0 {
		l.waitingSince = now
		if !l.listed {
			l.listed, s.unacked = true, append(s.unacked, slot)
		}
	}
}

// absorbing reports that a heavy update may still be on its way, or being applied.
func (l *link) absorbing(now time.Duration) bool {
	return l.heavy && l.waitingSince != 0 && now-l.sentAt < timing.Renew
}

func (s *rounds) takeOff(l *link, bytes int) {
	s.leaveFlight(l)
	l.inFlight, l.bytes = true, int32(bytes)
	s.inFlight, s.bytesInFlight = s.inFlight+1, s.bytesInFlight+bytes
}

func (s *rounds) leaveFlight(l *link) {
	if l.inFlight {
		l.inFlight = false
		s.inFlight, s.bytesInFlight = s.inFlight-1, s.bytesInFlight-int(l.bytes)
	}
}

const (
	// tripsPerChase covers the spread of round trips within a wide round.
	tripsPerChase = 4
	// chasesAtOnce keeps a stall of many hosts, or of the network, from being answered with a flood.
	chasesAtOnce = 64
	// fewUnacked hosts are cheap to chase early, so that other hosts' slowness does not delay the repair of a loss.
	fewUnacked = 16
	// earlyChases of such a host are at most a timing.Retry apart. So few in a row may be chance, and its revocations wait for them.
	earlyChases = 8
)

// patience is how long an acknowledgement may take.
func (s *rounds) patience() time.Duration {
	return min(max(tripsPerChase*s.trip, timing.MinChase), timing.MaxRetry)
}

// clock turns a time into the form that links keep, which is never zero.
func (s *rounds) clock(now time.Time) time.Duration { return now.Sub(s.began) + 1 }

func stamp(now time.Duration) wire.Stamp { return wire.Stamp(now.Microseconds()) | 1 }

func age(sent wire.Stamp, now time.Duration) time.Duration {
	return time.Duration(stamp(now)-sent) * time.Microsecond
}

// acknowledged follows the tracker's hearing of an acknowledgement. One that another replica passed on has no stamp.
func (s *rounds) acknowledged(now time.Duration, slot int32, a *wire.Ack, direct bool) {
	l := &s.links[slot]
	chases := l.failures
	if a.Stamp != 0 {
		took := age(a.Stamp, now)
		// An answer to an update that held nothing shows only that the host is there. It is pulling, and its chases back off.
		if took < s.patience() && (l.omittedFrom == 0 || a.Head >= l.omittedFrom) {
			l.failures, l.unfit = 0, l.unfit && !direct
		}
		// Equal steps up and down settle at the median, whatever a few slow hosts do.
		step := s.trip / time.Duration(min(4+s.mine, 256))
		if took < s.trip {
			step = -step
		}
		s.trip = min(max(s.trip+step, timing.Step/10), timing.Lease)
	}
	switch token, head := s.tracker.Head(slot); {
	case token != a.Token || l.waitingSince == 0:
	case head >= l.sent:
		s.settle(slot)
	case l.omittedFrom != 0 && head >= l.omittedFrom:
		// It has pulled. Sent alone, what has come since might again be too much, and it would never stop pulling.
		l.omittedFrom, l.failures, l.waitingSince = 0, 0, now
		s.enqueue(slot, false)
	case l.heavy && chases > 0 && a.Stamp != 0 && int32(a.Stamp-stamp(l.sentAt)) > 0:
		l.heavy, l.waitingSince = false, now // it has answered something later, so that update was lost
		if !direct {
			l.failures = chases // which sends it the way that the chase went, since no other may reach the host
		}
		s.enqueuePrompt(slot)
	case a.Stamp != 0 && l.failures == 0:
		l.waitingSince = max(l.waitingSince, l.sentAt) // this answers an earlier update
	}
}

func (s *rounds) settle(slot int32) {
	l := &s.links[slot]
	s.leaveFlight(l)
	if l.waitingSince = 0; l.again {
		l.again = false
		s.enqueue(slot, false)
	}
}

// chase sends again to the hosts whose acknowledgement is overdue. It returns when to call it next, or zero.
func (s *rounds) chase(now time.Duration) time.Duration {
	patience, early := s.patience(), timing.MaxRetry
	if len(s.unacked) <= fewUnacked {
		patience, early = min(patience, timing.Retry), timing.Retry
	}
	if now-s.chasedAt >= patience/4 {
		s.chasedAt = now
		var chased []int32
		s.unacked = slices.DeleteFunc(s.unacked, func(slot int32) bool {
			l, longest := &s.links[slot], timing.MaxRetry
			if l.failures < earlyChases {
				longest = early
			}
			if l.waitingSince != 0 && now-l.waitingSince < timing.Backoff(patience, int(l.failures), longest) {
				return false
			}
			if token, head := s.tracker.Head(slot); token == 0 || head >= l.sent {
				s.settle(slot) // another replica may have heard it
			}
			if s.leaveFlight(l); l.waitingSince == 0 || !s.sendsTo(slot) && !l.again && !l.absorbing(now) {
				l.waitingSince, l.listed = 0, false // one that only stepped in will again, if it is asked to
				return true
			}
			if len(chased) == chasesAtOnce {
				return false
			}
			// The count goes on alternating once the back-off is at its limit.
			if l.failures++; l.failures == 0 {
				l.failures = 128
			}
			l.unfit, l.waitingSince, chased = true, now, append(chased, slot)
			s.enqueuePrompt(slot)
			return true
		})
		s.unacked = append(s.unacked, chased...)
	}
	if len(s.unacked) == 0 {
		return 0
	}
	return s.chasedAt + patience/4
}
