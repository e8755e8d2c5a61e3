package filtertest

import (
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// These cases are about a responder that speaks first at a host that has no record of
// its flow. Where it may open flows of its own, that host takes it for the initiator.

// forgetful runs a case with each way for hosts to forget the responder's flows. The clients may
// reach the servers' services, and for now the servers may open anything towards the clients.
func (w *world) forgetful(run func(a, b *guest, forget func(*guest))) {
	for _, forget := range []func(*guest){w.moveAway, w.rebootUnder} {
		a, b := w.pair(w.h2)
		w.allowServices()
		w.enforce(red, add(clients, allIngress))
		run(a, b, forget)
		w.enforce(red, w.undoRules(red)...)
	}
}

func (w *world) hostOf(g *guest) (own, other *host) {
	if g.Host == w.h1.id {
		return w.h1, w.h2
	}
	return w.h2, w.h1
}

func (w *world) move(g *guest) {
	w.t.Helper()
	w.net.Settle()
	_, other := w.hostOf(g)
	g.port.Close()
	w.connect(g, other)
	w.enforce(red, g.in(g.Groups...))
}

// moveAway moves a VM to the other host and back, which leaves it with a new port.
func (w *world) moveAway(g *guest) {
	w.t.Helper()
	w.move(g)
	w.move(g)
}

func (w *world) rebootUnder(g *guest) {
	w.t.Helper()
	h, _ := w.hostOf(g)
	w.restart(h)
	w.lease(h, longLease)
}

// unheard sends a packet that its sender's host passes, and its receiver's does not.
func (h *half) unheard() {
	w := h.w
	w.t.Helper()
	far, _ := w.hostOf(h.to)
	w.net.Settle()
	far.Wipe()
	h.dropped()
	w.rebootUnder(h.to)
}

// The answer is lost, and the initiator's host forgets too. The initiator's next packets
// pass as answers of the reversed flow, which must not make anyone sure of that direction.
func lostAnswerReversesNoFlow(w *world) {
	w.forgetful(func(a, b *guest, forget func(*guest)) {
		for _, s := range []service{dns, https} {
			for _, heard := range []int{0, 2} {
				w.enforce(red, add(clients, allIngress))
				f := w.open(a, b, s)
				forget(b)
				f.back.unheard()
				for range heard {
					f.passes()
				}
				w.enforce(red, remove(clients, allIngress))
				f.passes()
				f.passes()

				w.enforce(red, remove(servers, from(clients, s)))
				f.dropped()
				w.allowServices()
			}
		}
	})
}

// The initiator's host remembers the flow, whether or not it has heard an answer.
func earlyAnswerReversesNoFlow(w *world) {
	w.forgetful(func(a, b *guest, forget func(*guest)) {
		unanswered := w.flow(a, b, dns)
		unanswered.out.passes()
		flows := []flow{unanswered, w.open(a, b, dns), w.open(a, b, https)}
		forget(b)
		for _, f := range flows {
			f.back.passes()
			f.passes()
		}
		w.enforce(red, remove(clients, allIngress))
		for _, f := range flows {
			f.passes()
			f.passes()
		}
		w.enforce(red, remove(servers, from(clients, dns)), remove(servers, from(clients, https)))
		for _, f := range flows {
			for range 3 {
				f.dropped()
				w.net.Settle()
			}
		}
	})
}

// A SYN leaves no doubt, so its flow is cut though the server may open one the other way.
func calledFlowNeverTurnsBack(w *world) {
	a, b := w.pair(w.h2)
	for _, admitted := range []bool{false, true} {
		w.enforce(red, add(servers, from(clients, https)))
		f := w.flow(a, b, https)
		if admitted {
			f.stray().passes()
		} else {
			f.stray().dropped()
			w.net.Settle()
		}
		f.passes()
		f.passes()
		if !admitted {
			w.enforce(red, add(clients, allIngress))
		}
		w.enforce(red, add(servers, from(clients, ssh))) // so that the flow is judged again
		f.passes()
		w.enforce(red, remove(servers, from(clients, https)), remove(servers, from(clients, ssh)))
		for range 3 {
			f.dropped()
			w.net.Settle()
		}
	}
}

// Another tenant uses up the room for notes of calls. The call may then be refused, but must not outlive its rule.
func floodOfCallsSavesNoFlowFromARevocation(w *world) {
	a, b := w.pair(w.h2)
	w.enforce(blue, add(clients, allEgress))
	x, y := w.boot(blue, w.h1, clients), w.boot(blue, w.h2, servers)
	for i := range 70000 {
		h := packet.Header{Src: x.Addr, Dst: y.Addr, Proto: packet.TCP, SrcPort: uint16(1 + i%60000), DstPort: uint16(1 + i/60000), Flags: packet.SYN | packet.FIN}
		if x.port.Send(h.Append(nil, nil)); i%200 == 0 {
			w.net.Settle()
		}
	}
	w.enforce(red, add(servers, from(clients, https)), add(clients, allIngress))
	w.open(a, b, https) // An ordinary call needs no note.
	f := w.flow(a, b, https)
	f.stray().passes()
	call := f.out.send()
	w.net.Settle()
	w.mu.Lock()
	_, called := w.arrived[call]
	w.mu.Unlock()
	if !called {
		return
	}
	f.back.passes()
	f.passes()
	w.enforce(red, remove(servers, from(clients, https)))
	f.dropped()
}

// The responder's host remembers, so a revocation of the reverse direction touches nothing, and one of the flow's own cuts it.
func forgottenInitiatorKeepsItsDirection(w *world) {
	w.forgetful(func(a, b *guest, forget func(*guest)) {
		flows := w.openAll(a, b)
		forget(a)
		for _, f := range flows {
			f.passes()
		}
		w.enforce(red, remove(clients, allIngress))
		for _, f := range flows {
			f.passes()
		}
		w.enforce(red, add(clients, allIngress), remove(servers, from(clients, https)), remove(servers, from(clients, dns)), remove(servers, from(clients, ping)))
		for _, f := range flows {
			f.dropped()
		}
	})
}

// However the hosts came to disagree, a flow that is allowed neither way passes neither way.
func disputedFlowNeedsARule(w *world) {
	w.forgetful(func(a, b *guest, forget func(*guest)) {
		for _, s := range []service{dns, https} {
			w.allowServices()
			w.enforce(red, add(clients, allIngress))
			f := w.open(a, b, s)
			forget(b)
			f.back.unheard()
			f.passes()
			w.enforce(red, remove(clients, allIngress), remove(servers, from(clients, s)))
			for range 3 {
				f.dropped()
				w.net.Settle()
			}
		}
	})
}

// A flow that passes the way that it was first seen is cut once both hosts have a revocation, before the floor rises.
// Until then a host that is behind may pass it, having judged the whole flow by a version that is still in force.
func disputedFlowIsJudgedWhole(w *world) {
	a, b := w.pair(w.h2)
	w.allowServices()
	for _, s := range []service{dns, https} {
		for _, c := range []struct {
			informed *host
			rule     policy.Op
		}{{w.h2, add(clients, allEgress)}, {w.h2, add(servers, from(clients, s))}, {w.h1, add(clients, allEgress)}} {
			w.enforce(red, add(clients, allIngress))
			f := w.open(a, b, s)
			w.rebootUnder(b)
			f.back.passes()
			w.enforce(red, remove(clients, allIngress))
			f.passes()
			w.change(red, remove(c.rule.Group, c.rule.Rule))
			w.push(c.informed)
			for range 2 {
				f.out.dropped()
				if c.informed == w.h1 {
					f.back.dropped()
				}
				w.net.Settle()
			}
			w.push(w.hosts()...)
			for range 2 {
				f.dropped()
				w.net.Settle()
			}
			w.enforce(red, c.rule)
		}
	}
}

// The responder moves to the initiator's host, and the initiator speaks first.
func neighboursKeepTheirDirection(w *world) {
	a, b := w.pair(w.h2)
	w.allowServices()
	w.enforce(red, add(clients, allIngress))
	f := w.open(a, b, dns)
	w.move(b)
	f.passes()
	w.enforce(red, remove(clients, allIngress))
	f.passes()
}

// Both ends were still sending on a connection that both hosts had forgotten.
func callSettlesADispute(w *world) {
	a, b := w.pair(w.h2)
	w.enforce(red, add(servers, from(clients, https)))
	f := w.flow(a, b, https)
	f.stray().dropped()
	w.net.Settle()
	flow{back: f.out}.stray().passes()
	w.rebootUnder(a)
	f.passes()
	f.passes()
	w.enforce(red, add(clients, allIngress), remove(servers, from(clients, https)))
	for range 3 {
		f.dropped()
		w.net.Settle()
	}
}

// A third VM that knows a flow's ports has no part in it, whichever end it writes to.
func onlyAFlowsEndsReportErrors(w *world) {
	w.pairs(func(a, b *guest) {
		w.enforce(red, add(servers, from(clients, dns)), add(spare, allEgress))
		f := w.open(a, b, dns)
		request, answer := f.out.passes(), f.back.passes()
		for _, h := range w.hosts() {
			third := w.boot(red, h, spare)
			w.forbid(w.flow(third, a, dns).out.errorAbout(request), "a third VM's error to the initiator")
			w.forbid(w.flow(third, b, dns).out.errorAbout(answer), "a third VM's error to the responder")
		}
	})
}
