package controller

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

const (
	balanceEvery = 250 * time.Millisecond
	// A replica sends away a quarter of the hosts that it has too many each round, but no more than maxMoves.
	maxMoves = 64
	// hostSlack keeps a fleet that is nearly even, or small, from moving at all.
	hostSlack = 32
	// settleTime is how long a replica must have served, and a host have stayed, before the one is sent to the other.
	settleTime = 5 * time.Second
	// With so many settled peers a replica can stay without hosts, which adds a fifth at most to the load of each.
	// The leader does: every change passes it three times or more, and would queue behind its updates.
	peersToSpare = 5

	// Hosts get a change only once their replica has applied it, so one slow machine would slow nearly every tenant.
	// A replica whose Lag is lagSlack over twice a peer's for lagRounds sends
	// a quarter of its hosts away, and asks for none for lagPenalty if it can be spared.
	lagSlack   = 100 * time.Millisecond
	lagRounds  = 4
	lagPenalty = 20 * time.Second
	// tooLate is a Lag at which all hosts must go at once, before the leader blames them for it.
	tooLate = 600 * time.Millisecond
)

// balance spreads hosts over the replicas that can serve them.
type balance struct {
	mu    sync.Mutex
	peers map[consensus.NodeID]peerLoad

	// Only balanceLoop uses these.
	lagging     int // rounds in a row
	closedUntil time.Time
}

// load is what a replica that can reach a quorum tells the others.
type load struct {
	Addr  string `cbor:"1,keyasint"`
	Hosts int    `cbor:"2,keyasint"`
	// Lag is how long it took to apply all that was committed, up to tooLate.
	Lag time.Duration `cbor:"3,keyasint"`
}

type peerLoad struct {
	load
	since, heard time.Time
}

func (b *balance) hear(from consensus.NodeID, l load) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.peers == nil {
		b.peers = map[consensus.NodeID]peerLoad{}
	}
	p := peerLoad{l, b.peers[from].since, time.Now()}
	if p.since.IsZero() {
		p.since = p.heard
	}
	b.peers[from] = p
}

// settled returns the peers that have taken hosts for some time, those with the fewest first.
func (b *balance) settled() (peers []load) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for node, p := range b.peers {
		if time.Since(p.heard) > 3*balanceEvery {
			delete(b.peers, node)
		} else if time.Since(p.since) > settleTime {
			peers = append(peers, p.load)
		}
	}
	slices.SortFunc(peers, func(a, b load) int { return cmp.Compare(a.Hosts, b.Hosts) })
	return peers
}

func (c *controller) balanceLoop(ctx context.Context) {
	tick := time.NewTicker(balanceEvery)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
		case <-ctx.Done():
			return
		}
		began := time.Now()
		readCtx, cancel := context.WithTimeout(ctx, tooLate)
		err := c.log.Read(readCtx)
		cancel()
		own := load{c.Node.Advertise.Hosts, c.hosts.count(), time.Since(began)}
		if refuges := c.balance.refuges(time.Now(), own); len(refuges) > 0 {
			c.move(c.hosts.pick(own.Hosts, 0), refuges...)
			continue
		}
		peers := c.balance.settled()
		moves, open := c.balance.plan(time.Now(), own, peers, c.log.Leader() == c.Node.ID)
		if open && err == nil {
			c.broadcast(encodeMessage(loadMessage, own))
		}
		c.move(c.hosts.pick(moves, settleTime), destinations(peers, moves)...)
	}
}

// destinations names a peer for each of so many hosts, each time the one that then has the fewest.
func destinations(peers []load, hosts int) (addrs []string) {
	for range hosts {
		lightest := &peers[0]
		for i := range peers {
			if peers[i].Hosts < lightest.Hosts {
				lightest = &peers[i]
			}
		}
		lightest.Hosts++
		addrs = append(addrs, lightest.Addr)
	}
	return addrs
}

func (c *controller) move(conns []*hostConn, to ...string) {
	for i, conn := range conns {
		_ = conn.Send(&wire.Down{Move: to[i%len(to)]}) // its pump notices a broken connection
	}
}

// refuges returns, if this replica is too late, the peers that have been prompt while it waited.
// When the whole cluster stalls there is none.
func (b *balance) refuges(now time.Time, own load) (addrs []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, p := range b.peers {
		if own.Lag >= tooLate && now.Sub(p.heard)+p.Lag < tooLate/2 {
			b.closedUntil, addrs = now.Add(lagPenalty), append(addrs, p.Addr)
		}
	}
	return addrs
}

// plan says how many hosts to send to the settled peers this round, and whether to ask for any.
func (b *balance) plan(now time.Time, own load, peers []load, leading bool) (moves int, open bool) {
	if len(peers) == 0 {
		b.lagging = 0
		return 0, true
	}
	lightest := peers[0]
	if b.lagging++; own.Hosts <= hostSlack || own.Lag < 2*lightest.Lag+lagSlack {
		b.lagging = 0
	}
	if b.lagging >= lagRounds {
		b.lagging, b.closedUntil = 0, now.Add(lagPenalty)
		return own.Hosts / 4, false
	}
	all := own.Hosts
	for _, p := range peers {
		all += p.Hosts
	}
	// Those above the mean fill one that is far below it, and one that is far above it empties into the rest.
	spare, excess := len(peers) >= peersToSpare, 0
	switch {
	case spare && leading:
		excess = own.Hosts
	case own.Hosts > lightest.Hosts+lightest.Hosts/5+hostSlack:
		excess = max(own.Hosts-all/(len(peers)+1), 0)
	}
	return min((excess+3)/4, maxMoves), !spare || !leading && now.After(b.closedUntil)
}
