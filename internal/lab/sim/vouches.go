package sim

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// A wait for a fenced host is safe if no witness vouches after it has acknowledged the fence, and the log writes a session off only
// once enough witnesses have. Both are judged by the datagrams that have left the machines, whatever the agents believe.

// witnessAt is a witness in one epoch. A clone at another address is another.
type witnessAt struct {
	epoch id.Epoch
	seat  rollout.Seat
}

// word is the most that a witness has ever told a replica, in any life of its agent or its machine.
type word struct{ fences, unseated id.Version }

// linkKeys are all that a channel is derived from, which costs too much to do for each datagram.
type linkKeys struct {
	of               witnessAt
	secret, enrolled [32]byte
}

func (p *process) witnessAt() witnessAt {
	return witnessAt{p.w.truth.Ledger().Epoch(), rollout.Seat{Host: p.host.id, Addr: p.endpoint()}}
}

// noteWords finds the host's own acknowledgement in what it sends to a replica or to a relay, or gathers as a relay.
// What a host asks witnesses to pass on, it also sends directly.
func (p *process) noteWords(datagram []byte) {
	switch kind := wire.KindOf(datagram); {
	case isAck(datagram) && wire.HostOf(datagram) == p.host.id:
		p.noteWord(datagram)
	case kind == wire.KindVia:
		_, _, carried := wire.ParseVia(datagram)
		p.noteWords(carried)
	case kind == wire.KindGathered:
		wire.EachGathered(datagram, func(_ id.Host, gathered []byte) { p.noteWords(gathered) })
	}
}

func isAck(datagram []byte) bool {
	return wire.KindOf(datagram) == wire.KindAck || wire.KindOf(datagram) == wire.KindRequest
}

func (p *process) noteWord(datagram []byte) {
	t, at, a := &p.w.truth, p.witnessAt(), wire.Ack{}
	if t.words == nil {
		t.words, t.channels = map[witnessAt]word{}, map[linkKeys]wire.Channel{}
	}
	keys := linkKeys{at, t.Ledger().Secret(), p.host.key}
	channel, derived := t.channels[keys]
	if !derived {
		channel = p.w.channel(p.host)
		t.channels[keys] = channel
	}
	if body, ok := channel.Open(slices.Clone(datagram)); !ok || a.Parse(body) != nil || a.Vouches == nil || a.Vouches.Addr != p.endpoint() { // it may relay for its clone
		return
	}
	t.words[at] = word{max(t.words[at].fences, a.Vouches.Head, a.Vouches.RevokedAt), max(t.words[at].unseated, a.Vouches.UnseatedAt)}
}

// noteReturn comes before a join is applied. A seat that was off has counted for every fence so far, so its host is held to them all.
func (w *world) noteReturn(join *rollout.Join) {
	if join == nil || w.truth.words == nil {
		return
	}
	ledger := w.truth.Ledger()
	resigned := slices.Contains(slices.Concat(ledger.Panel().Seats, ledger.PreviousPanel().Seats), rollout.Seat{Host: join.Host, Addr: join.Witness, Off: true})
	if h := ledger.Host(join.Host); h != nil && (h.Off || h.ShutDownAt == join.Witness || resigned) {
		at := witnessAt{ledger.Epoch(), rollout.Seat{Host: h.ID, Addr: join.Witness}}
		w.truth.words[at] = word{ledger.Version(), w.truth.words[at].unseated}
	}
}

// checkVouch holds a witness to the fences that it has acknowledged. What its agent would acknowledge now can only add to those.
func (p *process) checkVouch(datagram []byte) {
	ledger, asker := p.w.truth.Ledger(), wire.HostOf(datagram)
	key := wire.EpochKey(ledger.Secret(), ledger.Epoch()).ForWitness(p.host.id).ForAsker(asker)
	channel := new(wire.Sender).Channel(asker, key)
	var vouch wire.Ask
	if body, ok := channel.Open(slices.Clone(datagram)); !ok || vouch.Parse(body) != nil {
		return
	}
	for _, head := range []id.Version{p.w.truth.words[p.witnessAt()].fences, p.core.Status().Fences} {
		if d := p.w.truth.directoryAt(ledger.Epoch(), head); d != nil && vouch.Session.Joined() <= head && vouch.Session != d.sessions[asker] {
			p.w.reportOnce(TrueDirectory, "%s vouches for session %d, which is over at its version %d", p.name, vouch.Session, head)
		}
	}
}

// checkLosses comes before a command is applied. The witnesses that have not acknowledged a session's fence must be no majority of any panel that it may know.
func (w *world) checkLosses(losses []rollout.SessionRef) {
	ledger := w.truth.Ledger()
	for _, lost := range losses {
		h := ledger.Host(lost.Host)
		if h == nil {
			continue
		}
		for _, s := range h.Sessions {
			for _, panel := range []rollout.Panel{ledger.Panel(), ledger.PreviousPanel()} {
				if s.ID == lost.Session && len(panel.Seats) > 0 && panel.ID <= s.FencedAt && !w.knowsFence(panel, s.FencedAt) {
					w.reportOnce(TrueDirectory, "%s was written off on the word of witnesses that lack its fence", w.hostByID(h.ID).name)
				}
			}
		}
	}
}

func (w *world) knowsFence(panel rollout.Panel, fence id.Version) bool {
	ledger := w.truth.Ledger()
	return panel.Blocked(func(seat rollout.Seat) bool {
		h, said := ledger.Host(seat.Host), w.truth.words[witnessAt{ledger.Epoch(), seat}]
		return said.fences >= fence || said.unseated > panel.ID || h != nil && (h.Off || h.ShutDownAt == seat.Addr)
	})
}
