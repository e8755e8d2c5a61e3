package fleet

import (
	"context"
	"net/netip"
	"sync"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// A rackSwitch carries datagrams between the stub hosts of one rack in memory. Nearly all of a round's datagrams
// pass between a relay and its rack, and the kernel's work on them would be most of a stub's cost.
type rackSwitch struct {
	worker *Worker
	wake   chan struct{}

	mu      sync.Mutex
	ports   map[netip.AddrPort]*switchPort
	waiting frames
}

type switchPort struct {
	host   record.Host
	handle func(from netip.AddrPort, datagram []byte)
}

// frames are datagrams that lie one after another in bytes.
type frames struct {
	list  []frame
	bytes []byte
}

type frame struct {
	from netip.AddrPort
	to   *switchPort
	size int
}

func newRackSwitch(w *Worker) *rackSwitch {
	s := &rackSwitch{worker: w, wake: make(chan struct{}, 1), ports: map[netip.AddrPort]*switchPort{}}
	go s.run(w.ctx)
	return s
}

// plug connects an agent's socket, until unplug is called.
func (s *rackSwitch) plug(addr netip.AddrPort, p *switchPort) (unplug func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ports[addr] = p
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.ports, addr)
	}
}

// carry reports false if the datagram must go through the kernel. That is so for any other rack, and for
// a host that is frozen or slow, which would hold up the others.
func (s *rackSwitch) carry(from, to netip.AddrPort, datagram []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.ports[to]
	if p == nil || s.heldUp(p) {
		return false
	}
	if len(s.waiting.list) == 0 {
		s.wake <- struct{}{}
	}
	s.waiting = frames{append(s.waiting.list, frame{from, p, len(datagram)}), append(s.waiting.bytes, datagram...)}
	return true
}

func (s *rackSwitch) heldUp(p *switchPort) bool {
	c := s.worker.board.Now().Hosts[p.host]
	return c.Frozen || c.Delay > 0
}

func (s *rackSwitch) run(ctx context.Context) {
	var batch frames
	for {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return
		}
		s.mu.Lock()
		batch, s.waiting = s.waiting, frames{batch.list[:0], batch.bytes[:0]}
		s.mu.Unlock()
		s.deliver(batch)
	}
}

// deliver loses the datagrams for a host whose fault began while they waited.
func (s *rackSwitch) deliver(batch frames) {
	s.worker.posting.RLock()
	defer s.worker.posting.RUnlock()
	for _, f := range batch.list {
		if !s.heldUp(f.to) {
			f.to.handle(f.from, batch.bytes[:f.size:f.size])
		}
		batch.bytes = batch.bytes[f.size:]
	}
}
