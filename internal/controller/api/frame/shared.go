package frame

import (
	"sync"

	"github.com/palisade-cloud/palisade/internal/controller/api/share"
)

// Shared is memory from which many streams send. While any of them does, it is charged once, to the first.
type Shared struct {
	mu            sync.Mutex
	size, charged int
	senders       int
	payer         share.Holder
}

// Grow counts more bytes.
func (m *Shared) Grow(bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.size += bytes
}

// hold reports whether the payer's share has room. If so, the caller must release it.
func (m *Shared) hold(c *Caller) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.senders == 0 {
		m.payer = c.Payer
	}
	if more := min(m.size, MostCharged) - m.charged; more > 0 {
		if !c.Server.Memory.Take(m.payer, more) {
			return false
		}
		m.charged += more
	}
	m.senders++
	return true
}

func (m *Shared) release(s *Server) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.senders--; m.senders == 0 && m.charged > 0 {
		s.Memory.Return(m.payer, m.charged)
		m.charged = 0
	}
}
