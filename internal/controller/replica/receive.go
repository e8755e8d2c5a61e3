package replica

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Receive handles datagrams from hosts, which it overwrites and does not keep.
func (r *Replica) Receive(now time.Time, datagrams []Datagram) {
	r.soft.Lock()
	defer r.soft.Unlock()
	if r.epoch == 0 {
		return
	}
	for _, d := range datagrams {
		switch wire.KindOf(d.Data) {
		case wire.KindAck:
			r.receive(now, route{addr: d.Addr}, d.Data)
		case wire.KindPull:
			if !r.cfg.Pulled(now, d.Addr, 0, d.Data) {
				r.noteUnopened(d.Addr)
			}
		case wire.KindPing:
			// Pings may fill only half of the room for requests.
			r.ask(request{from: route{addr: d.Addr}}, len(r.rounds.links))
		case wire.KindGathered:
			wire.EachGathered(d.Data, func(relay id.Host, datagram []byte) {
				switch wire.KindOf(datagram) {
				case wire.KindAck:
					r.receive(now, route{d.Addr, relay}, datagram)
				case wire.KindPull:
					r.cfg.Pulled(now, d.Addr, relay, datagram)
				}
			})
		}
	}
	r.wantSend()
}

// route is the way that a datagram came, and so the way back.
type route struct {
	addr  policy.Endpoint
	relay id.Host // zero if it came direct
}

// wayBack returns where an answer goes, for a host with a socket at addr. relay is zero if it goes direct.
func (r *Replica) wayBack(from route, addr policy.Endpoint, channel wire.Channel) (to, relay recipient, ok bool) {
	if from.relay == 0 {
		return recipient{from.addr, channel}, relay, true
	}
	through, _ := r.channel(from.relay)
	if through == nil {
		return to, relay, false
	}
	return recipient{addr, channel}, recipient{from.addr, *through}, true
}

func (r *Replica) receive(now time.Time, from route, datagram []byte) {
	host, a := wire.HostOf(datagram), &r.scratch.ack
	r.receiveRevoked(now, from, datagram)
	var body []byte
	channel, slot := r.channel(host)
	opened := channel != nil
	if opened {
		body, opened = channel.Open(datagram)
	}
	if !opened {
		if from.relay == 0 && host != 0 {
			r.noteUnopened(from.addr)
		}
		return
	}
	if a.Parse(body) != nil {
		return
	}
	if a.Request != nil {
		r.ask(request{host: host, from: from, token: a.Token, head: a.Head, start: a.Start, Request: a.Request}, 2*len(r.rounds.links))
	}
	if !r.inHistory(host, a) {
		return
	}
	// Waking a goroutine costs more than all the rest, so Step is left asleep for what can wait for the next Share.
	awaited := r.tracker.Hear(now, slot, a)
	r.rounds.acknowledged(r.rounds.clock(now), slot, a, from.relay == 0 || from.relay == host)
	r.heard(now, host, slot, a, awaited)
	if awaited || a.Vouches != nil {
		r.cfg.WantStep()
	}
}

// noteUnopened has the sender of a datagram that could not be opened told to ask for its keys.
func (r *Replica) noteUnopened(from policy.Endpoint) {
	if len(r.renewals.unopened) < updatesAtOnce {
		r.renewals.unopened = append(r.renewals.unopened, from)
	}
}
