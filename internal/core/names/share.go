package names

import (
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// An Asker is a VM, or with none its whole tenant.
type Asker struct {
	Tenant id.Tenant
	VM     id.VM
}

// shares divides something so that a tenant gets half of what the others leave, and a VM a third.
type shares struct {
	free int
	held map[Asker]int
}

func newShares(n int) shares { return shares{n, map[Asker]int{}} }

func (s *shares) hasRoom(a Asker) bool {
	return s.held[Asker{Tenant: a.Tenant}] < s.free && (a.VM == 0 || 2*s.held[a] < s.free)
}

func (s *shares) count(a Asker, by int) {
	s.held[a] += by
	if s.held[a] == 0 {
		delete(s.held, a)
	}
	if a.VM == 0 {
		s.free -= by
	} else {
		s.count(Asker{Tenant: a.Tenant}, by)
	}
}

// Places are shared, and given back. Any goroutine may use them.
type Places struct {
	mu sync.Mutex
	shares
}

// NewPlaces returns so many.
func NewPlaces(n int) *Places { return &Places{shares: newShares(n)} }

// Take reports false if the asker has its share.
func (p *Places) Take(a Asker) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	may := p.hasRoom(a)
	if may {
		p.count(a, +1)
	}
	return may
}

// Give returns one.
func (p *Places) Give(a Asker) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.count(a, -1)
}

// A Ration is work that is shared anew each second. Any goroutine may use it.
type Ration struct {
	// Each tenant gets Assured, even if the others have left nothing of PerSecond.
	PerSecond, Assured int

	mu   sync.Mutex
	ends time.Time
	shares
}

// Take returns zero, or if the asker has had its share, how long it must wait for the next.
func (r *Ration) Take(now time.Time, a Asker, work int) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !now.Before(r.ends) {
		r.ends, r.shares = now.Add(time.Second), newShares(r.PerSecond)
	}
	if !r.hasRoom(a) && r.held[Asker{Tenant: a.Tenant}] >= r.Assured {
		return r.ends.Sub(now)
	}
	r.count(a, work)
	return 0
}

// Charge follows a Take whose work has turned out to be more.
func (r *Ration) Charge(a Asker, work int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.count(a, work)
}
