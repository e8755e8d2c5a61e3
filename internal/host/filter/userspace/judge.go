package userspace

import (
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Tracking never admits a packet. It only says which end initiated the flow,
// and every packet is then judged in that direction against the present window.
//
// The two hosts agree on the initiator through packet.Role. A host that is sure
// is believed, and one that guesses is overruled by the other's record, so a
// flow lives on as long as either host remembers it.
//
// If each host only guesses that its own VM is the initiator, either may be wrong. Neither
// becomes sure until the rules refuse one direction, and the flow then takes the other.
// A record that is sure is never turned by a guess: a revocation must cut the replies
// of a responder whose host has forgotten the flow.
//
// An ICMP error about a tracked flow is judged as a packet of that flow.

// judgeSent judges a packet from the port's VM, and returns what to tell the peer's host.
func (c *Core) judgeSent(j *journey, p *Port, peer policy.End) (packet.Role, refusal) {
	if quoted, ok := j.Quoted(); ok && quoted.Src == j.Dst && quoted.Dst == j.Src {
		key := keyOfReceived(&quoted, peer)
		if s, tracked := p.flows.find(key, j.now); tracked {
			return s.role(), c.judge(p, key, s)
		}
	}
	key := keyOfSent(&j.Header, peer)
	known, tracked := p.flows.find(key, j.now)
	s := state{initiator: true, sure: opens(&j.Header)}
	if tracked && !s.sure {
		s = known
	}
	r := c.judge(p, key, s)
	switch {
	case !r.refused():
		p.flows.record(key, s, j)
	case !s.sure && peer.VM != 0 && !c.judge(p, key, state{}).refused():
		// This may answer a flow that the host has forgotten. The peer's host knows.
		return packet.Role{Reply: true}, refusal{}
	case tracked:
		// A revoked flow that keeps sending must not age into a new one the other way round.
		p.flows.record(key, known, j)
	}
	return s.role(), r
}

// judgeReceived judges a packet for the port's VM.
func (c *Core) judgeReceived(j *journey, p *Port, peer policy.End) refusal {
	// Outside the pools an error may come from any router on the way.
	if quoted, ok := j.Quoted(); ok && quoted.Src == j.Dst && (quoted.Dst == j.Src || peer.VM == 0) {
		key := keyOfSent(&quoted, policy.End{Addr: quoted.Dst, VM: peer.VM})
		if s, tracked := p.flows.find(key, j.now); tracked {
			return c.judge(p, key, s)
		}
	}
	key := keyOfReceived(&j.Header, peer)
	known, tracked := p.flows.find(key, j.now)
	told := j.tunnel.Role
	s := known
	switch {
	case opens(&j.Header):
		s = state{}
	case told.Sure:
		s.initiator = told.Reply
	case told.Reply && !known.initiator:
		return refusal{reason: StrayReply}
	}
	r := c.judge(p, key, s)
	guessed := s.initiator && !s.sure && !told.Sure && peer.VM != 0
	if r.refused() && guessed && !told.Reply && !c.judge(p, key, state{}).refused() {
		// This admits only what a host with no record would.
		s, r, guessed = state{}, refusal{}, false
	}
	if !r.refused() {
		s.sure, s.heard = !guessed, true
		p.flows.record(key, s, j)
	} else if tracked {
		p.flows.record(key, known, j)
	}
	return r
}

func (c *Core) judge(p *Port, key flowKey, s state) refusal {
	flow := policy.Flow{From: key.peer, To: p.end, Proto: policy.Proto(key.proto), Port: key.local.service()}
	if s.initiator {
		flow.From, flow.To, flow.Port = p.end, key.peer, key.remote.service()
	}
	return refusalOf(c.set.Judge(p.tenant, flow))
}
