package fault

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// A Passage is what the conditions do to one control datagram. Its zero value lets it through untouched.
//
// Controllers are the real binary, so all is done at the hosts. A datagram between a host and a controller meets
// its path at the host, either way. One between two hosts meets it at the sender. Scrambles are the receiver's.
type Passage struct {
	lost bool
	// loss is the chance of each of its packets to be lost.
	loss float64
	// Each copy is held for delay, and then for up to scramble.
	delay, scramble time.Duration
}

// doubledShare is the share of scrambled datagrams that come twice.
const doubledShare = 0.2

// Outbound gives the passage of a control datagram that a host sends, to a controller or to another host.
func (b *Board) Outbound(host record.Host, to netip.AddrPort) Passage {
	c := b.Now()
	if c.quiet() {
		return Passage{}
	}
	h := c.host(host)
	to = netip.AddrPortFrom(to.Addr().Unmap(), to.Port())
	if i := slices.Index(c.ControllerAddrs, to); i >= 0 {
		p := c.passage(h, c.controller(i))
		p.lost = p.lost || h.Partitioned
		return p
	}
	return c.passage(h, c.socket(to))
}

// Inbound gives the passage of a control datagram that has reached a host's socket.
func (b *Board) Inbound(host record.Host, from netip.AddrPort) Passage {
	c := b.Now()
	if c.quiet() {
		return Passage{}
	}
	h := c.host(host)
	i := slices.Index(c.ControllerAddrs, netip.AddrPortFrom(from.Addr().Unmap(), from.Port()))
	if i < 0 {
		// The sender may be in a process that has not heard of the cut yet.
		return Passage{lost: h.Cut, scramble: h.Scramble}
	}
	p := c.passage(c.controller(i), h)
	p.lost, p.scramble = p.lost || h.Partitioned, max(h.Scramble, c.Controllers[i].Scramble)
	return p
}

func (c *Conditions) passage(from, to end) Passage {
	blocked, delay := c.oneWay(from, to)
	return Passage{lost: blocked || from.Cut || to.Cut, loss: c.PacketLoss, delay: delay}
}

// Direct reports whether the datagram goes on at once, and once. A caller that then passes it on by itself needs no closure.
func (p Passage) Direct() bool { return p == Passage{} }

// packetRoom is how much of a datagram one packet of an ordinary network carries.
const packetRoom = 1472

// Loses draws whether a datagram of some size never arrives. One lost fragment loses all of it.
func (p Passage) Loses(size int) bool {
	return p.lost || p.loss > 0 && rand.Float64() >= math.Pow(1-p.loss, float64(1+max(size-1, 0)/packetRoom))
}

// copies are used again, or a cold return between zones would make garbage of all its gigabytes.
var copies = sync.Pool{New: func() any { return new([]byte) }}

// Carry calls deliver for each copy that arrives: before it returns if nothing delays it, and otherwise
// from a timer's goroutine with a copy of the bytes, which deliver must not keep.
func (p Passage) Carry(datagram []byte, deliver func([]byte)) {
	hold := func() {
		held := copies.Get().(*[]byte)
		*held = append((*held)[:0], datagram...)
		time.AfterFunc(p.delay+rand.N(p.scramble+1), func() {
			deliver(*held)
			copies.Put(held)
		})
	}
	switch {
	case p.Loses(len(datagram)):
	case p.delay == 0 && p.scramble == 0:
		deliver(datagram)
	case p.scramble > 0 && rand.Float64() < doubledShare:
		hold()
		hold()
	default:
		hold()
	}
}
