package replica

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Receive handles datagrams from hosts, which it overwrites and does not keep.
func (r *Replica) Receive(now time.Time, datagrams []Datagram) {
	r.lock()
	defer r.unlock()
	if !r.state.Ledger().Serves() {
		return
	}
	for _, d := range datagrams {
		switch wire.KindOf(d.Data) {
		case wire.KindAck:
			r.receive(now, route{addr: d.Addr}, d.Data)
		case wire.KindGathered:
			wire.EachGathered(d.Data, func(relay id.Host, datagram []byte) {
				if wire.KindOf(datagram) == wire.KindAck {
					r.receive(now, route{d.Addr, relay}, datagram)
				}
			})
		}
	}
	r.cfg.WantStep()
	if s := &r.rounds; len(s.prompt)+len(r.grants.strangers) > 0 || s.mayBegin() {
		r.cfg.WantSend()
	}
}

// route is the way that a datagram came, and so the way back.
type route struct {
	addr  policy.Endpoint
	relay id.Host // zero if it came direct
}

func (r *Replica) receive(now time.Time, from route, datagram []byte) {
	h, a := r.state.Ledger().Host(wire.HostOf(datagram)), &r.scratch.ack
	var body []byte
	opened := h != nil && r.channel(h) != nil
	if opened {
		body, opened = r.channel(h).Open(datagram)
	}
	if !opened {
		if from.relay == 0 && wire.HostOf(datagram) != 0 && len(r.grants.strangers) < updatesAtOnce {
			r.grants.strangers = append(r.grants.strangers, from.addr)
		}
		return
	}
	if a.Parse(body) != nil {
		return
	}
	r.tracker.Hear(now, h, a)
	r.rounds.acknowledged(now, h.Slot(), a, from.relay == 0 || from.relay == h.ID)
	r.stepper.heard(h, a, r.tracker.Latest(h.Slot()))
	if a.Request != nil {
		r.proposals.consider(now, r, h, a)
		r.grants.ask(request{h.ID, from, a.Token, a.Head, a.Request}, r.state.Ledger().Slots())
	}
}
