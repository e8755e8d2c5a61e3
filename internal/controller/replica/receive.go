package replica

import (
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Receive hands a copy of a host's datagram to its lane or, if it asks for an answer, to the renewer.
func (r *Replica) Receive(d Datagram) {
	from, datagram := route{addr: d.Addr}, d.Data
	if relay, only := wire.SoleGathered(datagram); wire.KindOf(only) == wire.KindRequest {
		from.relay, datagram = relay, only
	}
	if kind := wire.KindOf(datagram); kind != wire.KindRequest && kind != wire.KindPing {
		r.deal(r.newest.Load(), from, datagram)
	} else if r.renewer.arrivals.post(from, datagram) {
		r.cfg.WantRenew()
	}
}

// deal gives a datagram to the lane of the host that it claims to be from, or else to the first.
func (r *Replica) deal(e *edition, from route, datagram []byte) {
	lane := 0
	if h := e.hosts.Get(wire.SenderOf(datagram)); h != nil {
		lane = h.lane
	}
	if r.lanes[lane].arrivals.post(from, datagram) {
		r.cfg.WantTurn(lane)
	}
}

// route is the way that a datagram came, and so the way back.
type route struct {
	addr  policy.Endpoint
	relay id.Host // zero if it came direct
}

// arrivals is the datagrams that wait for a lane, or for the renewer. Two buffers take turns, so none is allocated.
type arrivals struct {
	mu             sync.Mutex
	waiting, taken struct {
		list  []arrival
		bytes []byte
	}
}

type arrival struct {
	from route
	data []byte
}

// Past these a lane loses datagrams, as a full socket would.
const mostArrivals, mostArrivalBytes = 1 << 16, 8 << 20

// post reports whether the datagram is the only one that waits.
func (a *arrivals) post(from route, datagram []byte) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	w := &a.waiting
	if start := len(w.bytes); len(w.list) < mostArrivals && start < mostArrivalBytes {
		w.bytes = append(w.bytes, datagram...)
		w.list = append(w.list, arrival{from, slices.Clip(w.bytes[start:])})
	}
	return len(w.list) == 1
}

// take returns datagrams that are valid until its next call.
func (a *arrivals) take() []arrival {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waiting, a.taken = a.taken, a.waiting
	a.waiting.list, a.waiting.bytes = a.waiting.list[:0], a.waiting.bytes[:0]
	return a.taken.list
}

func (l *Lane) receiveAll(now time.Time, datagrams []arrival) {
	if l.edition.epoch == 0 {
		return
	}
	clock := l.rounds.clock(now)
	for _, d := range datagrams {
		switch wire.KindOf(d.data) {
		case wire.KindAck, wire.KindRequest: // the renewer could not open it
			if slot, own := l.slots.Of(wire.HostOf(d.data)); own {
				l.receive(clock, d.from, slot, d.data)
			} else {
				l.cannotOpen(d.from, d.data)
			}
		case wire.KindReport:
			if slot, own := l.slots.Of(wire.HostOf(d.data)); own {
				l.receiveReport(clock, d.from, slot, d.data)
			}
		case wire.KindPull:
			if !l.cfg.Pulled(now, d.from.addr, 0, d.data) {
				l.cannotOpen(d.from, d.data)
			}
		case wire.KindGathered:
			l.prefetchGathered(d.data)
			wire.EachGathered(d.data, func(relay id.Host, datagram []byte) {
				slot, own := l.slots.Of(wire.HostOf(datagram))
				switch from := (route{d.from.addr, relay}); {
				case wire.KindOf(datagram) == wire.KindPull:
					l.cfg.Pulled(now, from.addr, relay, datagram)
				case wire.KindOf(datagram) == wire.KindReport && own:
					l.receiveReport(clock, from, slot, datagram)
				case wire.KindOf(datagram) == wire.KindReport:
					l.replica.deal(l.edition, from, datagram)
				case wire.KindOf(datagram) != wire.KindAck:
				case own:
					l.receive(clock, from, slot, datagram)
				default: // a witness relays for any rack
					l.replica.deal(l.edition, from, datagram)
				}
			})
		}
	}
}

// back returns where an answer goes, for a host with a socket at addr. through is the channel to the route's relay. relay is zero if it goes direct.
func (from route) back(addr policy.Endpoint, channel, through wire.Channel) (to, relay recipient, ok bool) {
	if from.relay == 0 {
		return recipient{from.addr, channel}, relay, true
	}
	return recipient{addr, channel}, recipient{from.addr, through}, through != wire.Channel{}
}

func (l *Lane) wayBack(from route, addr policy.Endpoint, channel wire.Channel) (to, relay recipient, ok bool) {
	return from.back(addr, channel, l.channelTo(l.edition.hosts.Get(from.relay)))
}

// cannotOpen has the sender of a datagram told to ask for its keys.
func (l *Lane) cannotOpen(from route, datagram []byte) {
	if from.relay == 0 && wire.HostOf(datagram) != 0 && len(l.answers.unopened) < updatesAtOnce {
		l.answers.unopened = append(l.answers.unopened, from.addr)
	}
}

func (l *Lane) receive(now time.Duration, from route, slot int32, datagram []byte) {
	a, k := &l.scratch.ack, &l.rounds.links[slot]
	l.receiveRevoked(from, datagram)
	body, opened := k.channel.Open(datagram)
	if !opened {
		l.cannotOpen(from, datagram)
		return
	}
	if a.Parse(body) == nil {
		l.hearAck(now, from, slot, a)
	}
}

func (l *Lane) hearAck(now time.Duration, from route, slot int32, a *wire.Ack) {
	k := &l.rounds.links[slot]
	host := k.id
	if !l.replica.inHistory(l.edition, host, a) {
		return
	}
	// An old answer may be a copy, which the network has kept since before a cut.
	if a.Stamp != 0 && age(a.Stamp, now) < max(timing.Retry, 2*l.rounds.patience()) {
		l.tidings.answered = true
	}
	k.noteLink(now, a.SlowLink)
	awaited := l.rounds.awaits(slot, a)
	l.rounds.acknowledged(now, slot, a, from)
	l.note(host, slot, a, awaited)
}
