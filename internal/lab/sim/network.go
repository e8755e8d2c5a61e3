package sim

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// maxNodes bounds controllers, hosts and clones together.
const maxNodes = 32

// onePacket is the most that a datagram holds on an ordinary network without being split.
const onePacket = 1472

// The rates of clocks that the promises assume.
const slowest, fastest = 0.99, 1.01

// Linux's first pauses before it repeats a segment, and a SYN.
const resendAfter, reopenAfter = 200 * time.Millisecond, time.Second

// network carries datagrams and streams between nodes.
type network struct {
	*schedule
	nodes int
	// cuts counts the faults that silently drop what one node sends to another.
	cuts    [maxNodes][maxNodes]int
	latency time.Duration
	// distance, unless nil, adds to the delay between two nodes.
	distance func(from, to *node) time.Duration
}

func (n *network) newNode(name string) *node {
	n.nodes++
	return &node{
		schedule: n.schedule, name: name, index: n.nodes - 1, since: n.now, rate: pick(n.schedule, slowest, 1, fastest),
		reading: time.Unix(1_800_000_000+n.rng.Int64N(1_000_000), 0),
	}
}

func (n *network) open(from, to *node) bool { return n.cuts[from.index][to.index] == 0 }

// cut drops what one side sends to the other.
func (n *network) cut(from, to []*node) (heal func()) {
	change := func(by int) {
		for _, a := range from {
			for _, b := range to {
				if a.index != b.index {
					n.cuts[a.index][b.index] += by
				}
			}
		}
	}
	change(+1)
	return func() { change(-1) }
}

func (n *network) sever(a, b []*node) (heal func()) {
	there, back := n.cut(a, b), n.cut(b, a)
	return func() { there(); back() }
}

func (n *network) delay(from, to *node) time.Duration {
	delay := n.between(50*time.Microsecond, n.latency) + from.lag + to.lag
	if n.distance != nil {
		delay += n.distance(from, to)
	}
	return delay
}

// datagram delivers a message out of order, now and then twice, and by chance lost never.
// A stray copy may come seconds later, to a process that has restarted since.
func (n *network) datagram(from, to *node, loss float64, deliver func()) {
	if !n.open(from, to) || n.chance(loss) {
		return
	}
	delay := n.delay(from, to) + n.between(0, max(from.scramble, to.scramble))
	n.after(delay, deliver)
	if n.chance(0.01) {
		n.after(delay+n.spread(time.Millisecond, 10*time.Second), deliver)
	}
}

// sendDatagram carries one between agents and replicas. Each copy that arrives is its receiver's to overwrite.
func (w *world) sendDatagram(sender *node, from, to policy.Endpoint, b []byte) {
	if len(b) > wire.MaxDatagram {
		w.fail(NoCrash, "%s sends a datagram of %d bytes", sender.name, len(b))
	}
	receiver, receive := w.listener(to)
	if receiver == nil || receiver.noFragments && len(b) > onePacket || receiver.losesDatagram != nil && receiver.losesDatagram(b) {
		return
	}
	loss, b := w.linkLoss, slices.Clone(b)
	if sender.lossy+receiver.lossy > 0 {
		loss = 1.0 / 3
	}
	if sender.muted+receiver.muted > 0 && sender != receiver {
		return
	}
	w.net.datagram(sender, receiver, loss, func() {
		if receiver.muted == 0 {
			receiver.carry(len(b), func() { receive(from, slices.Clone(b)) })
		}
	})
}

// linkQueue is the longest that a datagram waits for a slow link. One that would wait longer is lost.
const linkQueue = 300 * time.Millisecond

// carry delivers a datagram over the node's own link.
func (n *node) carry(size int, deliver func()) {
	switch {
	case n.byteTime == 0:
		deliver()
	case n.linkFreeAt.Sub(n.now) <= linkQueue:
		n.linkFreeAt = max(n.linkFreeAt, n.now).Add(n.byteTime * time.Duration(size))
		n.after(n.linkFreeAt.Sub(n.now), deliver)
	}
}

func (w *world) listener(at policy.Endpoint) (*node, func(from policy.Endpoint, b []byte)) {
	if c := w.controllerAt(at); c != nil {
		return c.node, c.receive
	}
	if i := int(at.Addr - firstMachine); at.Port == agentPort && i < len(w.machines) {
		return w.machines[i].node, w.machines[i].receive
	}
	return nil, nil
}

// pipe is one direction of a connection. It keeps order. What meets a cut is sent again after
// ever longer pauses, as TCP does, so a connection can stay silent long after the cut has healed.
type pipe struct {
	net      *network
	from, to *node
	last     time.Duration // when the latest message arrives, in true time
	held     []func()
	used     bool // its first message, which opens the connection, has arrived
}

func (p *pipe) send(deliver func()) {
	n := p.net
	arrive := func() {
		p.held = append(p.held, deliver)
		if len(p.held) == 1 {
			p.flush(0)
		}
	}
	// TCP turns a scramble into delay.
	p.last = max(p.last, time.Duration(n.now)+n.delay(p.from, p.to)+n.between(0, max(p.from.scramble, p.to.scramble)))
	n.after(p.last-time.Duration(n.now), arrive)
}

// flush follows a pause of the length given.
func (p *pipe) flush(pause time.Duration) {
	if !p.net.open(p.from, p.to) {
		pause = max(2*pause, resendAfter)
		if !p.used {
			pause = max(pause, reopenAfter)
		}
		p.net.after(pause, func() { p.flush(pause) })
		return
	}
	p.used = true
	for _, deliver := range p.held {
		p.net.after(0, deliver)
	}
	p.held = nil
}
